# One budget for the route probes of all peers

**Problem.** [Relays](relayed-replication.md) probe each peer whose answer is 0.1 s late, ten times in a second, and then through three other nodes. That was designed and tested for one faulty link.
In an overload of a large cluster, every peer is late. I found this by multiplying those rates by 400, and confirmed it in simulation: one caller sent 200 calls a second to 400 peers in turn.

| probes that the caller sends each second | before | with the budget | then, time to find a broken link to another peer |
|---|---|---|---|
| every peer answers after 0.3 s | 794 | 61 | 4.8 s |
| every peer is paused | 1,596 | 22 | 0.6 s |

Each probe has a reply, and a relayed one takes four messages. So a late cluster sent at least four times its messages, which makes it later still. A cluster of 16 nodes cannot show that, because the probes grow with the peers.

| option | verdict |
|---|---|
| No probes while many peers are late | A lost call would wait for its timeout of a minute. |
| Advance only a few routes in each tick | All of a route's timeouts count ticks, so 400 routes would take minutes to expire after the overload. |
| One token bucket | The first probes of late peers would starve the repetitions that find a relay. |
| **A bucket for each purpose, served in the order of the last probe** | Chosen. The burst of 64 covers the failure of a machine, so a few faults are handled as before. |

A route without a token sends nothing in that tick. It must not count a probe as unanswered that it has not sent, or a relayed answer would be taken for a stall.

**Test.** `RpcTest.limitsTheProbesOfManyOverduePeersAndStillFindsABrokenLink`.

## A budget for each node was not enough

On 403 real nodes, seven machines had over half of their CPU time stolen, and their network dropped packets. The cluster stayed red after the traffic had stopped, and its data and search lanes still carried 15 MB/s, in 435,000 packets a second.
[The entry on that run](scale.md#the-first-run-collapsed) has the rest.

- Each of 400 nodes spent its 80 tokens a second for stalled links on the same few machines, and one token pays for up to 18 messages. That kept those machines congested, and so their links stalled.
- A relayed probe made its receiver suspect the sender, which counted as a use of that route. Two nodes with a lossy link therefore probed each other for ever.

`RpcTest.probesOfACongestedMachineAreBoundedForTheClusterAndEndWithTheCalls` has 200 nodes that call each other, of which 16 delay a fifth of their packets by 400 ms.

| | messages for 20,000 calls | messages in 5 s, 15 s after the last call |
|---|---|---|
| a budget for each node | 549,031 | 110,095 |
| the rates are divided by the node count above 16 peers | 59,563 | 11,106 |
| and only a relayed call, reply or replicated write starts a suspicion in return | 60,137 | 0 |

The price is that a node of a large cluster starts about one probe a second for overdue calls once its burst is spent. A budget at the receiver would need no node count, but the probes would still cross the congested link.

## A refused repetition stays due

A review found that a silent route repeated its probes only in every fifth tick, and dropped a repetition that the budget refused. With 400 peers a token arrives every 25 ticks,
so the routes of one phase took all tokens and the others none. `ProbeBudgetTest` shows that. The review also noted that `limitsTheProbesOfManyOverduePeersAndStillFindsABrokenLink` has three relay candidates,
and so the rates of a small cluster. At the rates of 400 nodes, with all 400 peers late, a broken link is found only after minutes.

## The longest silence goes first

The order of the last probe spent the tokens on peers that answer anyway, 400 of them before the broken one. But a late peer's replies are answers too, so its silence is bounded by its lateness, while that of a broken link grows.
Routes now get the tokens in the order of their silence, or of the age of their oldest call, since their last probe. Nodes that the master has marked offline come last. The rates are unchanged.

| 400 peers answer after | time to find a broken link to another peer |
|---|---|
| 0.3 s | 1.3 s |
| 1.5 s | 5.4 s |

Before, the second case and a lost call ran into the timeout of 60 s (`RpcTest.findsABrokenLinkWithinSecondsAmongHundredsOfLatePeers`). The test of the congested machine has 68,947 messages instead of 60,137, because a probe that the budget has refused now stays due.
Hundreds of peers that are silent and still online remain indistinguishable from broken links, for the 10 s until the master marks them.

**A probe that was never sent.** The router dropped a direct probe while the send queue was full, but the route counted it as unanswered, so the next relayed answer was a stall.
Not counting it would be wrong too, because a broken link also fills its queue. The first probe of a silence now joins the full queue (`RpcTest.fullSendQueueOfAnIntactLinkCausesNoRelay`).
