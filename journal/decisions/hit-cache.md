# A cache of hits instead of records

**Problem.** The fetch was a tenth of a search's CPU time at a fan-out of 10, and a sixth on a single node. The record cache was keyed by a segment's document, so a hit of the shared index first had to find
that document by its sequence number. That lookup took 5 µs, and reading the cached record under 2 µs. Each merge also emptied the cache for its documents, and each update filled it with a record that it then replaced.

| option | verdict |
|---|---|
| Store the shard's document ID in the shared index | A merge of the shard changes it. Not built. |
| Key the records by store and sequence number | A record refers to its large values, which a garbage collection moves. Not built. |
| **Key the finished content by store, sequence number and source filter** | Chosen. It also saves the filter, and covers documents whose large values are excluded. |

A store applies only committed operations, so a sequence number names one document for as long as the store is open. A reopened store gets a new ID.

**Cost.** Gets, updates, and hits with further fields such as highlights now always decompress their record, which takes about 4 µs. That was not measured end to end.

**Measured.** Ten nodes in one JVM with 1.7 million listings served 300 `production` searches a second, and the two caches alternated every 0.33 s, 45 times, after 12 s of filling each.
CPU time was 0.990 of the record cache's, with a standard error of 0.012, so the gain is not resolved; a search allocated 11 kB less. In profiles of separate runs the fetch fell from 614 to 470 µs, of which
the lookups fell from 201 to 87, and about 35 came from creating the fetcher without streams. About half of the hits were cached. A source filter, which gains most, was not measured.
