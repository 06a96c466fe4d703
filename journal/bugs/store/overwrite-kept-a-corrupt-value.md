# An overwrite of a whole document kept a corrupt value

An independent test of the store corrupted an unindexed value, restarted the node, and sent the whole listing again. The write was
acknowledged, and the next get failed.

The primary logs a resent listing as a patch, and it verified only the indexed values among those that the patch omits. It now reads all
of them, and logs the write whole if one is corrupt or unreadable, or if the previous version is over four times as large.

The cost is one read and decompression of the stored values for each resent listing, on the primary. A replica still does not read the
values that it keeps; if one is corrupt there, the next read or the background pass rebuilds that copy.

`PatchTest.aResentListingIsLoggedWholeIfAStoredValueIsCorrupt` shows it.
