# The mirror of the membership file lacked the processes of a rollback

- **Found by:** the author of the mirrors, by reading.
- **How it showed:** If `cluster/membership` was corrupt at the first start after a rollback to 0.4.0 and a second upgrade, the disk counted as old, and the node's sole copies were red.
- **Cause:** Release 0.4.0 does not write the mirror.
- **Fix:** It does write `cluster/wal-history`, which lists the same processes. A start adds those that follow the last known one, as crashed processes.
- **Cost:** The token of the last clean shutdown is lost in that case, so the copies need their witnesses or a second copy, as after a crash.
- **Test:** `MembershipFileTest.keepsRolledBackProcessesIfOneFileIsCorrupt`. It replaces an expected failure that modelled release 0.2.0, which wrote no such file, and to which no rollback is possible.
