# A searched shared index took its disk past the high watermark

- **Found by:** the author of the [fix for the flood stage](shared-index-crossed-the-flood-stage.md), by reading.
- **How it showed:** Only in a test. The master would move copies away from a node because of derived files.
- **Cause:** Only a speculative index observed a watermark below the flood stage.
- **Fix:** A shared file is written only if 64 MB stay free below the high watermark, and the largest index is dropped with less than 32 MB. Neither applies to a disk that is past the watermark without the shared files, because a drop then prevents no move and only slows searches.
- **Cost:** A node whose stores end within the size of its shared files of the high watermark searches without them. Not measured.
- **Test:** `SharedIndexTest.takesNoDiskPastTheHighWatermark`.
