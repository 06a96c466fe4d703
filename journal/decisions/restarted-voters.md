# Restarted voters: old disks, empty disks and witness marks

## Problem

Raft assumes that a voter keeps its promises. A master restored from a backup has forgotten votes and entries,
and with one lagging voter it forms a quorum that undoes acknowledged changes. A restarted process cannot tell
whether its disk is such a backup. Yet two of three masters must be able to restart into a quorum.

## What the design proposed, and what was built

| design | built | why |
|---|---|---|
| Three ways back: catch up from a leader confirmed without this voter, poll all voters, or witness marks | Only the last two | With three voters the first needs both other voters, so the poll covers it. With five it is unsafe on paper: the lost vote can belong to a candidate outside the leader's quorum. |
| A mark is `(term, last index)` | The sequence number of the log record, at least a number made of the term and the last index | The last index falls on truncation, and a change of witnesses changes neither value. |
| The witness set is the live data nodes in the log | It is stored in the log file, and the first record after a change is marked on the *previous* set | An old copy of the file knows only the old set, so the first later mark must be found there. |
| The cluster UUID derives from the initial node IDs | Only the Raft group ID does; the first leader draws the UUID | A sole master that lost only its log would recreate the same UUID, and restarted data nodes would accept an empty state. |

Rejected: three fixed witnesses with majority reads and writes. A restart would need two data nodes instead of all,
but two dead data nodes and one dead master would stop every commit. Writing to any one and reading all keeps commits
available, and costs only in the rare restart with another master still down.

## What failed

The first randomized run (300 seeds of kills, power loss, pauses, partitions, old and empty disks) found no safety
violation, and 17 seeds that never recovered.

1. **A vote floor instead of copying the log.** To avoid a transfer, a polled voter only remembered the newest log
   position, and voted for no log older than that. But the position can be an uncommitted entry on the leader alone.
   When that leader then returned with an old disk, every voter waited for an entry that existed nowhere. The voter
   now copies the newest log, as the design said, and the floor is gone from the election code.
2. **A wiped voter that restarted before it was added** waited for its own predecessor. It now skips a voter at its
   own address.
3. **A sole master stopped itself** (1 of 100 cluster seeds): a late witness returned a mark that the running process
   had just stored. Marks now carry the boot ID.
4. **Stop all, replace one disk, start all** waited for ever for the wiped node, as a voter and as a witness. The
   whole-cluster simulator hit it in about 1% of its seeds. A node whose address answers with another ID is now
   skipped, if every surviving holder has answered and none has a later mark. An old disk on one master with an empty
   disk on another still waits, for `wulan admin force-master`.
5. **A repaired voter numbered its records below its own old marks** (1 of 6,000 whole-cluster seeds), because a
   corrupt file names no witnesses to read. Its next restart then looked like an old disk. A restarted voter now reads
   the mark of every holder that it learns of later, and continues past it.

After fixes 1 to 3, 1,500 Raft seeds and 1,500 control-plane seeds passed; after the fourth, 1,000 Raft seeds.

## Cost

A commit waits for the voter's fsync, a round trip and the witness's fsync. The witness first replaced its file by a
rename (two fsyncs); it now appends (one). That gain was not measured by itself.

## The tests can fail

Each rule was disabled in a scratch change.

| disabled | named tests that fail | random seeds that fail, of 300 |
|---|---|---|
| admission after a restart | 5 | 40 |
| storing marks | 4 | 18 |
| the log comparison in a vote | 2 | 107 |
| fsync before a follower's reply counts | 0 | 9 |
| committing only through a current-term entry | 1 | 0 |

## Quorums of witnesses

Writing to any one data node and reading all of them failed in a fixed schedule: all nodes were killed, two of three
masters and three of four data nodes came back with intact disks, and no master was elected in 120 s. At 400 nodes, a power
failure that costs one master will probably cost a data node too. The rejection of fixed witnesses above was too quick: the
set follows the online nodes, so only nodes that fail *together with* a master can stop commits.

| option | restart with one master away | commits with one zone and its master lost |
|---|---|---|
| write to 1, read all (0.1.0) | needs every data node | continue |
| majority of 4 witnesses | needs 2 of 4 | stop if the lost zone had two witnesses |
| **write to f+1, read n-f, with f = min(ceil(n/3), floor((n-1)/2))** | tolerates f absent witnesses | continue |

Spreading evenly is not enough when the zones are uneven: with 20 nodes in one zone and 1 in another, nine witnesses are
eight and one. The set is therefore shrunk until a write quorum survives the loss of any zone or host.

A mark goes to all witnesses at once. Choosing a quorum and trying others after a timeout needed more state, and nine
small fsyncs a commit are cheap beside the data nodes' own.

A model of the protocol found one more hole, which `WitnessQuorumTest` reproduces. A voter that was repaired from an old
disk has also lost the marks that it held for the others, and a second old disk then looked current. The repaired voter now
stores the other voters' sequence numbers as their marks before it is admitted.

## Small witness sets

Seed 18730 of 30,000 found a stall at 6c09c5d, which the rule of 0.1.0 allows too. Three nodes had both roles.
One was wrongly marked offline for 4 ms, which left a second voter with the third node as its only witness, and the third node then lost
power before the set had grown again. The first record after a change must be marked on the previous set, so nothing committed while that
node stayed away. Keeping offline nodes in a small set would avoid this, but a voter could then not restart while another is down.

| when an offline node leaves the set | outcome |
|---|---|
| at once | the stall above |
| after some seconds | Rejected on paper: for that long after a real failure, a second voter cannot restart. |
| once it does not answer the voter's ping, or after 5 s | 1 of 3,000 seeds stalled, after a wrong eviction of 10 s. |
| **once it does not answer the voter's ping** | Chosen. A killed node leaves after one refused connection. |

Seed 28545 was a fault of the check. Its trace shows a graceful stop whose kill came 1.6 s after the faults had ended, when the
check had already powered off another of the three nodes. The check now waits for such kills. Two of three masters that fail
within the detector's timeout still need both to return, because the last marks of the one can be on the other alone.

## Marks on a full disk

A mark was appended to a growing file, so two full data nodes and one dead master stopped every commit, including the deletion
that would have freed the space. The file and its next version are now allocated at startup, 16 KB each.
