# Statistics of live documents, corrected for each deletion

Scores use only live documents. A search intersected each scored term with the live documents of every segment, which was 12% of the time of `bin/bench-kernel`.
The lengths of deleted documents were restored from all postings of a field: 70 ms for `title` and `description` in each shard of 170,000 listings, paid by the first scored search after a start,
a recovery or a restore.

| option | result |
|---|---|
| A write corrects the count of each of its document's terms | Not built. A delete has no terms, so each copy would read and analyze the old source, also for the three quarters of writes that change no text. An open store would have to rebuild the counts, and each snapshot needs its own. |
| A forward index from documents to terms | Not built: it doubles the postings. |
| **A write only logs the deleted document, and a search corrects its own terms** | Chosen. It costs a write one array element. A term's count is kept with its position in the log, so any snapshot can tell whether the count applies to it. |

A count is one atomic long in a table whose keys never change, so there is no lock and no allocation. A slot that checks itself by an exclusive or of key and value would
allow eviction, but a torn read of such regular numbers could pass the check.

Each figure is thread CPU time for 10 shards, with the builds alternating in one process on a loaded machine, in three runs.

| build | keywords, µs | mix, µs | gain on the mix |
|---|---|---|---|
| before | 824, 821, 797 | 659, 633, 614 | |
| counts corrected from the log, and counted without a copy of the live documents | 739, 765, 695 | 614, 613, 570 | 1.06x |
| the totals of a tail's field also follow the log | 708, 745, 666 | 593, 593, 545 | 1.10x |

The upper bound, with stored counts and wrong scores, was 1.14x. What remains is 8% of the mix: a term that is searched rarely has too many new deletions to test, and is counted again.

From format version 4 on, a segment stores the lengths as a column, about one byte for each document of a text field. That does not change the steady state. It removes the restoration and its heap.
