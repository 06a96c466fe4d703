# `drain` returned before the files were deleted

**Found by** an independent test of the control plane. A node that was stopped right after its drain refused to start without the
data role.

**Cause.** The command read only the routing table, and a node deletes its files after it has compared them with the primary.

**Fix.** `GET /_cluster/drain/{node}` has `stored_copies`, and the command waits until it is 0. It counts retained files too, but
not those that a node keeps indefinitely, of a dangling index or of a shard that lacks a copy.

**Cost.** A drain takes a few seconds longer, and waits for an operator's decision on retained files.

**Tests.** `DrainCommandTest`.
`AdminCommandTest` also checks that the directory of shards is empty when the command returns.
