# A first registration without the mount started a repository on the local disk

**Found by** the records of 0.4.0 (R13), as a limit of [an earlier fix](first-snapshot-without-a-mount.md).

**How it showed.** A one-node cluster reported `SUCCESS`, and the snapshots vanished under the mount.

**Cause.** A bare mount point looks like a local directory.

**Fix.** Before it creates a register, `FileBlobStore` compares `/etc/fstab` and the mount units in `/etc/systemd/system` and `/run/systemd/system` with `/proc/self/mounts`, and fails if the declared file system is absent. Refusing every location on the file system of the data directory was rejected, because a single machine and every trial use one.

**What cannot be fixed.** A mount that only a manual command or a script makes exists nowhere until it is made. The directory, the mount tables and the request are then exactly those of a first repository on a local disk, which must succeed.
A second node tells the two apart, because the verification requires all nodes to read one root. Once the mount appears, every request fails for the missing root.

**Cost.** A few small files are read when a register is created; not measured.

**Tests.** `BlobStoreTest.startsNoRepositoryInABareMountPoint` and `startsNoRepositoryInTheBareMountPointOfASystemdUnit`. `startsNoRepositoryInAnUndeclaredMountPoint` is expected to fail.
