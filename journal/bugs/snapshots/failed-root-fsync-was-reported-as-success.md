# A snapshot was successful after a failed fsync of its root

**Found by** an independent test of 0.4.0 (R106).

**How it showed.** After a power loss of the repository, a snapshot that had been `SUCCESS` was `FAILED`.

**Cause.** The rename was visible although its fsync had failed, so the retry found its change and wrote nothing.

**Fix.** An update that finds nothing to change writes the root of a file repository again if the replaced value is still there, which a write deletes only after its last fsync. A second fsync would not do, because it can succeed without writing. No state is kept, so this also holds when another master retries. A new directory whose fsync fails is removed.

**Cost.** One listing for each update without a change. A first version always wrote the root again, which added writes to every snapshot.

**Tests.** `SharedRepositoryTest.writesTheRootAgainWhenARetryFindsAChangeThatIsNotDurable`.
