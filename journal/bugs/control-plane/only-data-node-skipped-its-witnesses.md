# A cluster's only data node skipped its witnesses (R5, R109)

**Found by** an independent test. The node took writes while its masters were down, and returned on an old disk. Health was green with 10 of 60 documents.
That also happened while one of three masters had stored every mark, because a restart reads two.

**Cause.** `WalMarkWriter` left the failing witnesses of an only data node out of the write quorum, so that it took writes without masters.

**Fix.** It needs a majority like every other sole copy. A sole master that had recorded its clean shutdown was also replaced by an empty set of witnesses, with the same effect, so the elected master now stays a candidate.

**Cost.** With dedicated masters, the only data node takes no writes while most of them are down. Searches and gets continue.

**Test.** `OnlyDataNodeScenarioTest`. The simulator no longer exempts such clusters from its checks.
