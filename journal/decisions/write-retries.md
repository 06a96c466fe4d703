# Retrying writes and gets at the coordinator

## Problem

A frozen primary neither answers nor closes its connection. Waiting for the call's timeout would cost
the client's whole `timeout`, and the target for the longest write wait is 3 s.

## Options

These were decided by reasoning and by scripted tests, not by measurement.

- **A short timeout for each attempt.** Rejected: under overload it sends every slow bulk request again
  and adds to the load. The cost is that a response which is lost without a disconnect is noticed only
  at the deadline. (Probes later removed that cost: `partial-partitions.md`.)
- **A state listener for each request.** It costs a registration on the single-document path.
- **One listener for the node**, which walks the requests in flight on each new state. Chosen. A shard
  whose primary term changed is sent again at once. Its call is cancelled only when no other shard of
  that call still waits for it, and a late outcome for that shard is ignored.

Once an attempt may have been executed, every later refusal, a 429 included, is reported as an unknown
outcome: a client must be able to trust that a 4xx wrote nothing.

## A get on a node that does not know the index yet

Waiting until an auto-created index is acknowledged by all nodes protects only the request that created
it. A concurrent write through a node that has applied the index can be acknowledged earlier, and a get
through a lagging node would then answer 404. The first fix made a get of a missing index catch up with
the master, and use its own state if no master answered within 1 s. The simulator showed that this still
returned 404 on a partitioned node (about 1 seed in 1,000), and searches and deletes had no such step.
So the writer waits instead (`NewIndexGate`). Waiting at most one state lease was the next wrong guess:
an index that only a minority has applied does not end the majority's leases. Now each node asks the
master for the acknowledgement as soon as it sees a new index, and writes to that index wait for it.

## Items that wrote nothing

A retry finds the items that wrote in the log, and executes the others again. It cannot do so for an
item that a later write of its document has followed, so that item got a 503. Clients send such items
again: a no-op "active" then undid the later "sold", in 5 of 5 kills under load.

- **Report it as a no-op.** Rejected: it may have been a conflict or a 400, and a failed compare-and-set
  would read as a success.
- **Give the later items a 503 too.** Rejected: a repeated compare-and-set conflicts, while the repeated
  no-op before it writes.
- **Log every such item as an operation.** Rejected: no-ops are common, and would cost an fsync each.
- **Store its result in the entry of the later write.** Chosen. The result is needed exactly if that
  entry survives, and a request without such items pays one byte for each entry.

## Updates that exceed the memory

A bulk of 1,000 price updates to documents of 100 KB is small, but rewrites 100 MB. An idle node with a
1 GB heap executed 537 and rejected 463, in 0.3 to 0.4 s. The primary now ends a batch after 4 MB of
stored sources and queues the rest of the request behind the others. It executes all 1,000, in 3.7 to
6.0 s on a machine with a load average of 38 (three runs each); that time includes waiting for the store
to index the earlier parts. With the store that patches documents, it takes 0.7 to 0.9 s.
A request is therefore no longer resolved at one position of the log, which
nothing had promised.
