# `force-master` of 0.2.0 chooses a lower term after one of this release

**Found by** an independent test of the fix in `equal-terms-after-two-rollbacks.md`, which caused it.

**Symptom.** An unfinalized cluster recovered from a backup of its master, took a write, was rolled back to 0.2.0, and recovered from the same
backup again. Both data nodes exited with status 70. A third recovery, on this release, returned every document.

**Cause.** This release takes the new term from the clock in milliseconds, and 0.2.0 in seconds.

**Open.** The second term is chosen by 0.2.0, which cannot be changed.

| alternative | why not |
|---|---|
| count in seconds until finalization | A finalized cluster that has recovered once would stop in the same way after a recovery from a backup of format 2, and no release could end that. |
| undo the fix | Equal terms can merge two histories without an error, which is worse than a stop that has a remedy. |

`docs/guide/upgrading.md` gives the remedy. No test shows the bug, because it needs the programs of 0.2.0.
