# A sole copy served from a disk that was rolled back

**Found by** a fault test of release 0.1.0, after which it was documented as a limit, and again by an independent test of delays.

**How it showed.** A shard's only in-sync copy restarted on a snapshot of its directory from the same boot. It was promoted, health was
yellow, and 200 of 300 acknowledged documents were gone. The same happened to the copy that `forget` left, without a confirmation.

**Cause.** Only heartbeats told the masters how far a WAL had got. Nothing outside the disk knew of the last second's writes, or of any
during a master outage.

**Fix.** While a primary is the only in-sync copy, witnesses take the place of the replica: the commit point waits until a majority of them
has fsynced the node's WAL position. A restarted sole copy is promoted only after a read quorum has answered, and a higher position makes its
disk old. A `forget` that ends a wait for a second copy or for witnesses needs `--accept-data-loss`.

| alternative | why not |
|---|---|
| positions on the masters | Healthy shards must take writes while all masters are down. |
| a position on any other node | A restart would have to hear from every node, so one dead node would keep the shard red. |
| a fixed set of witnesses | Two failures, however far apart, would stop the writes. The set is in the state, and is replaced as an in-sync set is. |
| delaying only the acknowledgement | A get or a search could return a write that the rollback then removes. |
| witnesses for every shard | Two in-sync copies are compared with each other already. |

The promotion still starts a new history, so a copy that returns with more operations keeps its files.

**What no design detects.** Take two runs that are equal until an image of the disk is taken. In the first the node crashes at once. In the
second it acknowledges a write that no other machine hears of, crashes, and restarts on the image. Every disk is then the same in both.
The first must recover without an operator, so the second does. The only remedy is to refuse the write, which is not possible in a cluster of one
machine or with no other node online, and which contradicts writes without masters if the cluster has one data node. If the witness that stored
the position is rolled back too, the disks are again equal, hence the assumption of one bad disk.

The removal of the last other copy needed a further fix; see `last-replica-dropped-without-evidence.md`.

**Cost.**

- A write to a shard with one in-sync copy takes one more round trip and a second fsync in series, as a write with one replica does.
  Shards with two in-sync copies pay nothing.
- If too few witnesses answer, such writes wait for their replacement: up to 1 s and one state change, or until a master returns.
- A crashed sole copy stays red until a read quorum of its witnesses runs, or an operator confirms.
- Format version 3 adds the witnesses to each node's entry, five messages, and the file `witness/wal-marks`. Until an upgrade is finalized, only
  the rule for `forget` applies.

**Tests.** In `OldDiskScenarioTest`: `onlyCopyRolledBackDuringAMasterOutageWaits`, `onlyCopyRolledBackWithinAHeartbeatWaits`,
`replacedWitnessesStillExposeAnOldDisk`, `onlyCopyRecoversFromAPowerLossOfAllNodesWithoutOneWitness`,
`onlyCopyWaitsForItsWitnessesUntilTheOperatorConfirms` and `forgetEndsTheWaitOnlyWithAConfirmation`. Random runs no longer exempt a shard
because its last in-sync disk was rolled back.
