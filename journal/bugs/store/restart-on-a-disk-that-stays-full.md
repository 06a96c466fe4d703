# A node could not restart on a disk that stayed full

An independent test of the store let another program take every freed block of an ext4 disk. A data node failed at its third or fourth restart. An earlier
review had noted that a master could not restart on a full disk at all, so a one-node cluster could not start in order to delete an index.

A start replaces two small files, whose next versions were allocated in advance. The rename freed the old version, and the other program took that block before
the node could reserve it again. The Raft log, which a start rewrites, had no reserve.

`Disk.exchangeFiles` now links the old file before the rename, and makes it the next temporary file, so no block is ever freed. The Raft log and its temporary
file are padded with zeros to twice the log's size plus 64 KiB, which earlier releases read as the end of the log.

The cost is up to four times the largest size of the Raft log on disk, and zeroing one of the files at each rewrite. A master still stops if its log outgrows the
reserve on a full disk. On a copy-on-write file system an overwrite needs new blocks, so no reserve helps there.

`RecordFileTest` and `RaftDiskTest.soleVoterRestartsAndCommitsOnADiskThatStaysFull` show it.
