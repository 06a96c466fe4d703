# A search directly after a restore missed shards

**Found by** an independent test of the master. After a restore with `wait_for_completion`, up to 13 of 120 counts through another node were partial or a 503.

**Cause.** The response waited only until its own node had applied the state that gave the shards their primaries.

**Fix.** It also waits for the acknowledgement of that state version, as a metadata change does, for at most 30 s.

**Cost.** One more round trip to the master, and the rest of a state lease if a node has just failed.

**Test.** `RestoreResultTest.servesARestoredIndexOnEveryNodeAfterTheResponse`. It depends on a race: without the fix, it failed in two of three runs.
