# Write blocks and required copies

## Problem

Only the coordinating node checked a write block, once. A write that was queued or delayed was applied
after the block had been acknowledged, so a copy of the blocked index lacked up to 55,000 of 80,000
acknowledged writes, without any fault. `wait_for_active_shards` had the same shape: it was checked
before the write, and `all` was answered with one copy.

## Blocks

| option | verdict |
|---|---|
| Wait for every coordinating node's writes in flight | Rejected: a delayed message outlives its sender. |
| A block as an operation in each shard's log | Rejected: a second source of truth beside the cluster state, and a new record type. |
| The primary checks the state when it assigns sequence numbers, and the request waits until each primary has committed its log | Chosen. |

The drain needs no read barrier. A primary that has applied the block is either current, or was
replaced in a later state, whose primary has applied the block too.

A batch is resolved off the loop, so the block can arrive meanwhile. Letting the drain wait for that
batch would make it depend on the write pool. The batch is discarded instead, and its requests are
refused like later ones.

A retry looks up its request ID before it is refused. Otherwise a write that the previous primary had
committed would be reported as a 403, which promises that nothing was written.

The drain is in a wrapper of the master client, not in the handlers, so that `_block`, `_settings`,
`_close` and the simulator cannot differ.

## Required copies

The primary counts the in-sync copies before it executes a request and again as it answers. If a copy
is lost in between, it waits for one until the timeout, and does not fail at once: a paused replica is
usually back within seconds, and the only other honest answer is an unknown outcome. No-ops and
conflicts wait too. Otherwise a client that repeats the write takes them as its confirmation.
