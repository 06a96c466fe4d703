# A lossy link was marked late, or never (R32)

**Found by** `SlowNodeScenarioTest.nodeWithALossyLinkLosesItsCopies`, after other messages had shifted its random numbers. The mark took 26 s instead of about 20 s.

**Cause.** Since [a single delay no longer counts](short-link-delay-marked-a-host.md), two of three paths had to show a loss in both halves of their windows. Random gaps often ended the lateness, and timely periods are subtracted.

**Fix.** Once delays have been repeated on two paths, the link stays late while any path has had one in its last seven samples.

| messages delayed by 210 ms | mean time to the mark before | after | simulated seeds |
|---|---|---|---|
| 10% | 25.4 s | 23.0 s | 20 |
| 5% | 149 s | 44 s | 10 |

One timely sample does not separate two delays, because it can overtake the last late one. The figures are from before that condition.

Holding the lateness for a whole window was rejected: in a model of the rule, a fault of 12 s then caused a mark in 22% of the runs, against none.

**Cost.** A host whose network loses packets is marked sooner and at a lower rate of loss. The number of marks on noisy hosts was not measured.

**Left.** These remain open, each with a test that is expected to fail.

| case | why |
|---|---|
| A loss of 2% | A path has a loss every 10 s, so three paths cannot tell it from single delays. That needs many more pings, or the kernel's retransmission counters. |
| Two slow nodes of four, in one zone | A higher limit of marks would not suffice: a slow copy stays in sync until it is replaced, and its zone has no other node. |
| An even split without relays (R31) | Two unreachable peers would have to count as a fault. The reports do not say whether a relay works, so that would evict half of the nodes in the usual split, which the masters bridge. |
| A mirrored pair whose delayed messages are overtaken | One TCP connection does not reorder, so no rule was added for it. |

**Test.** `LinkProbeTest.linkThatLosesATwentiethOfItsPacketsIsMarked`.
