# A first registration without the mount started a repository on the local disk

**Found by** the records of 0.4.0 (R13), as a limit of [an earlier fix](first-snapshot-without-a-mount.md).

**How it showed.** A one-node cluster reported `SUCCESS`, and the snapshots vanished under the mount.

**Cause.** A bare mount point looks like a local directory.

**Fix.** Before it creates a register, `FileBlobStore` compares `/etc/fstab` and the mount units in `/etc/systemd/system` and `/run/systemd/system` with `/proc/self/mounts`, and fails if the declared file system is absent. Refusing every location on the file system of the data directory was rejected, because a single machine and every trial use one.

**Second fix.** No repository starts below `/mnt` or `/media` on the root file system. The Filesystem Hierarchy Standard reserves both for mount points, and the docs and the systemd unit use `/mnt/backups`.
The check compares devices, because `ReadWritePaths` of the unit makes the bare directory a bind mount, which the mount table lists (by systemd.exec(5); not run under systemd). A repository that exists there stays in use.

**What cannot be fixed.** Elsewhere, a mount that only a manual command or a script makes exists nowhere until it is made. Take two machines on which an operator has run `mkdir /srv/backups`, started one node with that `--repository-path`, and sent the same registration.
One operator wants a local directory, and the other has forgotten `mount`. Every file, table and request is equal, so each rule gives both the same answer:

| observation | why it does not decide |
|---|---|
| The directory is on the file system of the root or of the data. | So is every local repository of a machine with one disk, which 0.4.0 accepts and `bin/with-cluster` uses. |
| It is empty, and existed before the node. | `--repository-path` must exist in both cases. |
| A new setting that declares a local repository | Every program of 0.4.0 or OpenSearch that registers a local directory would fail. |

A second node tells the two apart, because the verification requires all nodes to read one root. Once the mount appears, every request fails for the missing root.

**Cost.** A few small files are read when a register is created; not measured. A new local repository cannot be below `/mnt` or `/media`.

**Tests.** `BlobStoreTest.startsNoRepositoryInABareMountPoint`, `startsNoRepositoryInTheBareMountPointOfASystemdUnit` and `startsNoRepositoryInADirectoryForMountPoints`. `startsNoRepositoryInAnUndeclaredMountPoint` is expected to fail.
