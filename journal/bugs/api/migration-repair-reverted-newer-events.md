# The migration's repair reverted newer events of a feed

**Found by** the test of the fixes of 0.5.0 (UM1).

**How it showed.** With a lagging sink of the source, `compare_indices.py --repair` restored a sold listing and an old price, and its next run exited with 0.

**Cause.** The script took each difference that lasted 2 s for a fault of the destination, and overrode any version by compare-and-set. That is right only if the source gets every write first.

**Fix.** The repair writes and deletes with `external_gte`, at version 0 or the source's, so a higher version or tombstone refuses it and the script exits with 1. The compare-and-set needs `--overwrite`.

**Cost.** A migration that writes to OpenSearch first needs that option. With two sinks, a destination that is wrong at a feed's version is repaired only during a pause of the writes.

**Tests.** `test_repair_keeps_events_that_the_source_has_not_received` in `client-tests/test_migration.py`, which also covers the comparison without `--repair` again.
