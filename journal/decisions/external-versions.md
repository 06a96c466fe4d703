# External versions and the age of tombstones

## Problem

A document had one version number. A partial update or a delete by query incremented it, so the feed's
next event carried a number that was already used, got a 409, and was discarded as stale: a sold listing
stayed active. Tombstones expired by the primary's wall clock. A jump of 8 days for 7 seconds dropped
all of them, and 100 of 100 late events recreated sold listings.

## Versions

| option | verdict |
|---|---|
| An unversioned write keeps `_version` | Rejected: two contents would share a version, and clients and the history checker order writes by it. |
| Only a delete by query keeps it | Rejected: `_update` consumes events in the same way. |
| Store the last external version beside `_version` | Chosen. It costs one variable-length number in each operation. |

A bounded model found three details. A record of format 1 must count its `_version` as external, or
late events win over migrated listings. A versioned update cannot be a no-op: if "active" at 7 writes
nothing, a late "sold" at 6 wins. And an accepted event sets `_version` to at least `_version + 1`, or
`_version` falls after several unversioned writes.

One of our own tests depended on the old rule. It resolved an unknown outcome with `external_gte` and
expected `_version` to stay. It now reads the document and uses a compare-and-set.

## Time

| option | verdict |
|---|---|
| The wall clock, never decreasing | Rejected: one jump forward expires everything for good. |
| The wall clock, with a bound on each step | Rejected: an idle shard cannot tell a jump from a long pause. |
| Each copy's own running time | Rejected: a replica that has run longer than a restarted primary expires new tombstones at a failover. |
| The last stamp in the log, plus the primary's monotonic time since its promotion | Chosen. |

The chosen clock loses the time between a shard's last write and a failover, which only prolongs
tombstones. Periodic empty operations would bound that loss, but 12,000 idle shards would then write
to their logs without end.

Merges used to be the only reader of `index.gc_deletes`, so lowering it needed a write and a force
merge. The version check now ignores an expired tombstone itself, and a merge only frees its space.
