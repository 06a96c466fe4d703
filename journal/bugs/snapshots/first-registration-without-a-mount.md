# A first registration without the mount started a repository on the local disk

**Found by** the records of 0.4.0 (R13), as a limit of [an earlier fix](first-snapshot-without-a-mount.md).

**How it showed.** A one-node cluster reported `SUCCESS`, and the snapshots vanished under the mount.

**Cause.** A bare mount point looks like a local directory.

**Fix.** Before it creates a register, `FileBlobStore` compares `/etc/fstab` with `/proc/self/mounts`, and fails if the declared file system is absent. Refusing every location on the file system of the data directory was rejected, because a single machine and every trial use one.

**What remains.** A mount that only a systemd unit or a manual command makes is declared nowhere that the node reads.

**Cost.** Two small files are read when a register is created; not measured.

**Tests.** `BlobStoreTest.startsNoRepositoryInABareMountPoint`.
