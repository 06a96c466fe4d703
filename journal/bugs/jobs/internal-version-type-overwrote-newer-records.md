# The default reindex of the high-level client brought a sold listing back

**Found by** the test of clients on 0.4.0 (R72).

**How it showed.** A reindex through the high-level Java client, with no option set, replaced a newer tombstone of the destination.

**Cause.** That client always sends `"version_type": "internal"`, which meant "overwrite without comparing". The server cannot tell that default from a choice.

**Fix.** `ReindexHandler` reads `internal` as if the parameter were not set. The rules that overwrite stay for the jobs that a node of 0.4.0 has planned.

**Cost.** No request overwrites newer records any more. To go back to an older state, reindex it into a new index and move the alias.

**Tests.** `ReindexVersionTest.keepsANewerTombstoneIfTheVersionTypeIsInternal` and `keepsANewerDocumentAlsoIfTheVersionTypeIsInternal`.
