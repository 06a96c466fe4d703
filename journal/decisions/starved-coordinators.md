# Starved coordinators

## Problem

On 400 nodes, two machines that had lost half of their CPU time set the p99 to 8.3 s, as coordinators. With clients that followed `/_ready` it was 1.1 s ([the table](where-the-time-goes.md)).
`/_ready` failed only after the master's slow mark, whose threshold of 200 ms such hosts often did not reach: their loops were 20 to 60 ms late.

## Options

| option | verdict |
|---|---|
| A lower threshold for the slow mark | Tried before. A mark moves shards, and 50 ms raised the p99 ([exact-covers.md](exact-covers.md)). |
| `/_ready` from the node's own lag alone | An overloaded cluster would lose all nodes from its load balancer. Not built. |
| Close the clients' connections, or redirect them | A client with a list of nodes connects again, which costs the node more, and many follow no redirect. Not built. |
| Forward the HTTP request unparsed | It saves parsing and rendering too, and covers writes. But credentials, body budgets and cancellation would need a second path. Not built. |
| **Compare the lag with random other nodes, and delegate the parsed search** | Chosen. The searches of points in time already travel in that form. |

A delegated search costs the starved node one request and one response, whatever its fan-out and its number of rounds. The delegate avoids the starved node's shards as any coordinator does.
A single write already takes one request, so it gains nothing.

The comparison asks four new random nodes every 250 ms, and only while the node is late. A fixed set of delegates would converge to the few healthy nodes of a cluster that is late as a whole.
The finding lasts for 5 s, because a node without work is on time.

## Cost

- The request and the response are encoded once more.
- A search that takes over 1 s runs for that time on the delegate, and then again. That timeout needs no failure detector for the delegates.
- If a delegated search ends the delegate's process, the starved node repeats it, which a coordinator otherwise does not.

## Measured

One of three data nodes got a third of the searches, which asked about two nodes each. A temporary switch alternated delegation in the same processes, while the host stole 11 to 52% of the cores.
That node shared one core with six busy processes. Cells are its served searches a second; its refusals in 8 s; and its p50 and p99 in ms.

| offered to it | without delegation | with it |
|---|---|---|
| 150/s | 106; 360; 3,326; 7,926 | 155; 0; 472; 978 |
| 150/s | 156; 0; 2,512; 5,053 | 156; 0; 3,093; 5,270 |
| 300/s | 116; 1,448; 3,427; 6,940 | 151; 1,148; 4,618; 8,819 |
| 300/s | 42; 2,072; 3,045; 6,534 | 295; 0; 6,152; 8,924 |

So it served more, but was faster in only one pair. Those runs had a fixed timeout of 1 s for the delegate and for the comparison, which the node's own lag can exceed.
Both now allow for that lag; that was tested only in simulation. A node that cannot even parse and render its share needs clients that follow `/_ready`.

A node that was stopped for 40 of every 55 ms, at random, had CPU time to spare. Delegation then costs it a second wait: its p50 was 48 and 32 ms, against 19 and 17 for the old build, which was warmer.
`/_ready` failed about 2 s after the stops began, in both runs. No larger fan-out was measured.
