# Slow copies

**Problem.** Release 0.4.0 removed a copy from the in-sync set as soon as its node was marked as slow. On 400 nodes, both single failures of one run then made a shard red.
With two disks, a write either waits for the slow copy or is on one disk, so no rule gives both low latency and redundancy.

| option | one slow and one failed node | writes wait for the slow node |
|---|---|---|
| Remove at the mark (0.4.0) | red, and writes are lost with the disk | until the mark |
| Keep until replaced | safe | until the replacement is in sync, by any amount |
| **Keep until replaced, and treat a lag of 5 s as a failure** | safe | until the replacement is in sync, by at most 5 s |
| A log-only copy on a third node | safe | until the mark; needs a new kind of copy, and was not built |

A bounded model of the chosen rule passed with 414,556 states. The simulator then showed what the model left out:

- **The rebuild started 15 s after the mark, or after the index's own delay.** With the copy in sync, that is time in which writes wait: six scenario tests that expect recovery within 30 s failed.
  An active copy on a slow node is now rebuilt after 5 s, and those tests pass with their limits unchanged.
  I first ignored a delay that the index sets. But such an index has said that its rebuilds are costly, so its delay counts, up to 60 s.
  The 5 s let a briefly isolated node lose its copies first, so that it catches up instead of being rebuilt.
- **Slow nodes got early offline marks,** because they now have active copies. A pause of 0.6 s would have undone the rule, so they are exempt.
  Their primaries ping them continuously instead, and remove a copy that is silent and whose node has not answered for 0.8 s, unless it answered late within the last 5 s.
- **`PeerProber` counted the time between two pings as silence.** A replica with fsyncs of 0.6 s was pinged that rarely, so a pause of 0.3 s made it unreachable. At most one ping interval counts now.
- **A copy that is being replaced does not count** among the two others. Otherwise the move of a primary would remove the slow copy, and then retire its own source.

**Later,** the rebuild was [delayed while slowness moves between hosts](noisy-hosts.md).

**Cost.** The writes and gets of a shard wait for its slow copy from the mark until the replacement is in sync, which is 5 s plus the time of the rebuild.

One client wrote to a shard of 1,000 documents with one replica, on four data nodes. Every fsync of the replica's node then took 300 ms. The releases ran alternately, three times each, on a machine with a load average of 100 to 300.

| | 0.4.0 | this rule |
|---|---|---|
| median write without the fault | 18, 20, 27 ms | 10, 23, 24 ms |
| time until the mark, in which both wait | 18, 26, 22 s | 23, 24, 30 s |
| writes of at least 290 ms after the mark | none | 17, 17, 18, with medians of 329, 346 and 333 ms |
| end of the last of those, after the mark | | 6.3, 6.5, 6.7 s |
| writes that were acknowledged on one copy | 458 of 929, 525 of 881, 419 of 716 | none of 781, 785 and 706 |

A copy of 25 GB takes minutes, so its shard waits for the whole mark. That, and the effect on 400 nodes, were not measured.
