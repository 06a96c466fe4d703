# The rebalancer moved the shard that a fault test moves

`FileCopyFaultTest` failed once on a starved machine, because its first move was refused with "the copy is not started, or is already
relocating". The master's log showed a rebalancing move of that shard. The test turned rebalancing
off only after it had loaded the shard, so the refusal was right and the set-up was wrong. It now does that before it creates the index.
No assertion, limit or workload changed.
