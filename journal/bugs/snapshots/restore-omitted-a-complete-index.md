# A restore silently omitted a complete index

**Found by** an independent test of [the recognition of half-filled destinations](snapshot-of-a-half-filled-destination.md), which caused it. Several live reindexes started in parallel, and one swapped during a later snapshot. A restore of everything was a 200, but lacked up to 4 of the 10 other destinations.

**Cause.** An index counted as the destination of that swap if it had the swap's first primary term, which is the master's time in milliseconds. We took equal times for rare, but the master starts parallel jobs in one batch.

**Fix.** From format version 5, a destination keeps the version of its swap in the phase `FILLED`, and the snapshot states that its metadata has such outcomes. No term is compared then.
In an earlier snapshot, a matching term fails the restore with both remedies, and never omits the index.

**Cost.** One enum constant, and one flag in each index record of a snapshot. Such a restore of an earlier snapshot needs `partial` or an exclusion.

**Tests.** `IncompleteDestinationsTest`.
