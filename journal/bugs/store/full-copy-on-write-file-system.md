# A node could not restart on a full copy-on-write file system

**Found by** a review of the handling of full disks, and reproduced on a 600 MB Btrfs image.

**How it showed.** The node exited with "cannot open data directory: No space left on device", so no index could be deleted to free space.

**Cause.** A start and a deletion only overwrite blocks that were allocated in advance, but such a file system allocates new blocks for each overwrite.

**Fix.** On those file systems, `DiskReserve` keeps 64 files of random bytes, and deletes one when an overwrite or a change of a directory fails. A write that extends a file never gets that space on demand.
The first version retried only overwrites, and failed at a rename on Btrfs with mixed block groups.

**Cost.** 64 MiB for each node on those file systems, and nothing on others.

**What remains.** A program that takes each freed block exhausts any reserve: four restarts and a deletion used 61 MiB. `DiskKnownIssuesTest` shows that case. ZFS, bcachefs and APFS are untested.
A start without any write (R39) was not built. A process that joins without having stored its boot ID makes its own disk look old at the next start, so it would need a read-only role that the masters do not register.

**Test.** `DiskReserveTest`. On the full Btrfs image, a one-node cluster restarted four times, returned every document and deleted an index.
