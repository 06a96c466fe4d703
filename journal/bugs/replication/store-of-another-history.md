# A store of a discarded history was joined to the current WAL

**Finder.** An independent test of the storage.

**Symptom.** An operator saved a shard directory before `accept-data-loss`, and put it back later. That copy was promoted, and served a mixture
of both histories without the later sales.

**Cause.** The log and the commit were compared by sequence number alone.

**Fix.** Their terms are compared too. From format version 3 on, a summary names the term of the flush, for entries that are released.
Such a store is [refused](start-without-the-store.md) like an old one, or it discards the entries and leaves the in-sync set.

**Test.** `LostWalRecordsTest.commitOfAnotherHistoryIsNotJoinedToTheLog`.

**Cost.** One more number in each summary.
