# Snapshots without an index expired those with data

**Found by** an independent stress test. After the index of a policy for `listings*` had been deleted, the policy's next two snapshots were
empty and successful, and `max_count: 2` deleted every snapshot that had the index.

**Cause.** The retention counted every successful snapshot.

**Fix.** The limits of count and age apply to the snapshots with an index as if the others did not exist. A snapshot without an index
expires by the same limits, counting all snapshots, so they do not accumulate.

Keeping the last snapshot of every deleted index was rejected. Each live reindex and each rotated index would then keep a whole copy
for ever, whatever the policy's limits say.

**Cost.** A policy whose indices are all gone keeps up to twice `max_count` snapshots.

**Test.** `SnapshotScenarioTest.expiresNoSnapshotOfAnIndexBySnapshotsWithoutOne`, by count and by age.
