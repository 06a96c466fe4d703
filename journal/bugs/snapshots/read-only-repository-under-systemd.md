# The systemd unit made the repository read-only

**Found by** a review of the documented installation.

**Cause.** The unit has `ProtectSystem=strict`, under which systemd.exec(5) requires `ReadWritePaths` for each writable path outside the state directory. It had none.

**Fix.** The unit lists the documented `/mnt/backups`, with the prefix that ignores a missing path, and the docs say to list any other.

**Cost.** An installed copy of the unit needs the same line.

**Test.** `SystemdUnitTest` compares the unit with the docs. Neither the bug nor the fix was run under systemd.
