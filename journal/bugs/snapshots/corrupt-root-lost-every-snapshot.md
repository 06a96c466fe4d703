# One corrupt bit of a repository's root lost every snapshot

**Found by** an independent test of 0.4.0 (TO8).

**How it showed.** With one bit flipped in `root/value-TAG`, every restore was a 500, and nothing could repair the repository.

**Cause.** The root is the only list of the snapshots, and was stored once.

**Fix.** A file repository writes `mirror-TAG` beside each value, before the rename that makes both current. A second copy inside the value was rejected, because
earlier releases could not read it. A mirror as an ordinary blob would also cover an object store, but can be written only after the conditional write has returned its tag.

**Cost.** One more file and fsync for each write of a register. A root that an earlier release wrote last has no mirror, and neither has one in an object store.

**Tests.** `SharedRepositoryTest.restoresAndTakesSnapshotsWithOneCorruptFileOfTheRoot`.
