# Telling a torn tail from corruption in the WAL

**Problem.** After power loss, the last group may be partly written, and dropping it is right. A bad
group earlier in the log held acknowledged writes, and dropping it silently breaks P1.

**Options considered.**

1. "A bad record followed by a valid group is corruption", alone. It misfires in two ways. If several
   groups share one fsync, the later one can survive while the earlier is torn. And after a restart, the
   old torn tail is followed by the new run's valid groups.
2. Overwrite the torn tail on restart. A second power loss can then mix blocks of the old and the new
   group at the same position, all with valid record checksums.
3. Chosen: one group for each fsync, a fresh segment for each run, and in each group header the end
   position of its predecessor. Replay scans every 4 KiB boundary for valid groups; one whose
   predecessor ends beyond the last intact group proves a loss and gives its exact range. A missing
   segment file is found by the same rule.

The fresh segment is created at the first append and not at startup. Otherwise a node with a truncated
log that restarted twice would report a position beyond what the masters have on record.

On startup the last group is written again and synced. After a kill it may be only in the page cache,
and after a failed fsync Linux marks its pages clean, so a bare fsync would do nothing.

**Limit.** Corruption of the very last group looks like a torn tail. The WAL position that masters keep
from heartbeats catches that, unless the group is newer than the last recorded heartbeat.

`WriteAheadLogTest` cuts the power at a random disk operation, five times in each of 300 seeds.

## Bytes that reach the device

`write_bytes` in `/proc/PID/io` charged a small write 200 KB to 1.5 MB, which suggested that each append writes a whole folio of the preallocated
segment. It does not. These are KB for each of 500 synced overwrites of 4 KiB, on ext4 over a loop device of its own (Linux 7.3), from `/sys/block/DEVICE/stat`:

| preallocated with writes of | `write_bytes` | the device |
|---|---|---|
| 4 KiB | 4.1 | 4.1 |
| 64 KiB | 64 | 4.1 |
| 256 KiB, as the WAL does | 217 | 4.1 |
| 1 MiB | 239 | 4.1 |

The kernel charges a whole folio when it becomes dirty, and writes only its dirty blocks. So the WAL is unchanged. Other file systems were not measured.
