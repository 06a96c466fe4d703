# Metadata changes and the size of the state

## A retry must not undo a later change

The master client retries across elections, so a request can execute twice. The first plan was to make
each request idempotent: create by UUID, set a value, add an alias. Writing out the interleavings showed
that this is not enough for P3:

- Create commits, its reply is lost, another client deletes the index and is acknowledged, and the
  retry creates it again under the same UUID.
- `refresh_interval=5s` commits, `7s` is acknowledged, and the retry restores `5s`.
- An alias swap commits, and its retry answers 404 because the old alias is gone.

| option | why not, or cost |
|---|---|
| Condition each request on the state version | Shard changes advance it constantly, so requests would starve |
| A version for each index's metadata | Does not cover create after delete, or alias actions over wildcards |
| A list of deleted UUIDs | Covers only the first case |
| **The last 1,024 request IDs in the state** | About 9 bytes a delta and at most 7 KB a snapshot; survives elections |

Mapping merges only add, and deletes name a UUID, so those two need no ID. That keeps dynamic mapping
from flushing the list. The limit: a retry that arrives after 1,024 other metadata changes runs again.

## Analysis on an open index

Operations carry a mapping version but no settings version, so copies apply a settings change at
different sequence numbers. Changing an index-time analyzer would make their terms differ for good.
The master therefore refuses a change to any definition that a mapped field is indexed with, and allows
all others. That covers search-time synonyms without a version in the write path.

## Size

A reference-counted pool in the state makes equal mappings one instance. Scanning the other indices for
an equal mapping would have been shorter, but makes a delta's cost grow with the index count. A snapshot
lists each distinct mapping once. `ClusterStateTest` measures, with 403 nodes and a 50-field mapping:

| | 2,400 copies | 24,000 copies |
|---|---|---|
| snapshot | | 710,209 bytes |
| allocated to apply a one-shard delta | 1,352 bytes | 1,472 |
| allocated to apply a one-field mapping delta | 7,272 | 7,912 |

The first version of that test showed 1,400 against 4,175 bytes. It measured the large state before the
small one, while the JIT compiler was still removing allocations; alternating them removed the gap.

Random 48-bit node, boot and allocation IDs are most of the snapshot. Node ordinals would about halve
it, but it is under the 1 MB goal and is rarely sent. Settings are not shared, so 120 indices with the
same large synonym list store it 120 times, and a settings or alias delta carries the index's whole
definition.
