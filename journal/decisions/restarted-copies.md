# Restarted copies, restored masters and retained files

## Problem

Release 0.1.0 promoted a restarted copy after 30 s without its peers. The masters learn WAL positions from heartbeats, so a
disk that was imaged while no master ran did not look old. In a fault test on real processes, such a disk was promoted, 768 of
768 acknowledged writes were lost, and the intact copy was deleted when it returned. Restoring all master disks likewise made
the data nodes delete every newer index.

## Promotion

| rule | outcome |
|---|---|
| promote after a timeout | Loses writes, as above. A longer timeout only changes the schedule that loses them. |
| trust a flag that says "clean shutdown" | Accepts an image from before the shutdown. |
| trust a token of any boot | Accepts a cold backup after later writes. |
| store each commit point on a third node before the acknowledgement | Safe and automatic, but adds a round trip and an fsync to every write. Built later for sole copies only; see `sole-copy-on-a-rolled-back-disk.md`. |
| **two reports, or the token of the boot in the in-sync entry, or an operator** | Chosen. It costs nothing while writing. |

The price is availability: if both copies crash and only one returns, the shard is red until `forget`. `OldDiskScenarioTest` has
the counterexamples to the first three rules.

The token is compared when a process joins, and the result is stored in its `NodeInfo` for each boot that an in-sync entry names.
The alternative was to key the masters' table of WAL positions by boot. That table is outside the Raft log and can lose updates,
and every node needs the result to explain a wait.

Judging each entry's boot instead of the last registered one is weaker in one case: an image from the middle of boot 1, restored
after boot 2 has joined. Release 0.1.0 noticed the missing boot 2. So a join now raises the recorded position of boot 1 to the
exact end that the disk reports, which exposes the image again.

**A failed store as the second report.** The first version waited for any failed store with a longer log, since a full disk can
hide the only complete copy. The simulator found a shard that then waited for ever (1 of 300 seeds): the old primary had an
unacknowledged operation and a corrupt store. Nodes now report corruption separately, and it counts as the shard's one bad disk.

**An old disk as the second report.** Its log can be longer than the intact one, by an operation that was never acknowledged. So
the logs are not compared. The other copy is promoted in a new history, which keeps the old disk's files if they have more.

## Which files an operator gives up

`accept_data_loss` used to let every copy of an earlier term be replaced, also on a node that returned later with all the writes.
The permission now names the processes that were online, whose files `allocation/explain` showed. It ends with the process,
because the next one can have another disk.

## Restored masters

A version number does not identify a history: restored masters reach the lost number again within seconds, and they can reuse
Raft terms. The hash of a version would, but masters keep only the latest. So each leadership has a random ID, and the state
lists the last version of each.

- **Where to check.** Checking at the join leaves running nodes to stop at the first hash mismatch, which ends all service. The
  master checks each heartbeat instead and ignores the node, which keeps serving on witness polls.
- **A wrong guess.** A node can be ahead of the master's control loop, so the first version admitted any position of the state's
  latest leadership. Until a restored master has committed its own ID, that is the leadership of the backup, and a node joined in
  those milliseconds. `JoinRefusalTest` found it. The exception now applies only to the master's own leadership.
- **Writing the position before applying a state** would close the window of 200 ms in which a crash forgets it. It would also add
  two fsyncs to every failover, and keep a node with a full disk from applying the deletion that frees it. The files are safe
  without it, because they are deleted only on evidence.
- **The way out** is `force-master`, which already meant "accept that committed versions are lost". It raises every primary term to
  at least the current epoch second. A fixed increment would repeat terms after a second restore of the same backup.
