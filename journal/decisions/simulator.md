# The simulator: how it checks, what it found, and what it can miss

## Checking linearizability without a search

The options were a general search over orders, as in Knossos or Porcupine, or taking the order from the system. Stores
receive only committed operations, so the sequence that they apply is an order of all writes, and the simulator
checks that every store applies the same one. Each write carries a unique routing value, deletes included, which ties
it to its operation. What remains is one greedy pass for each document: a call takes the earliest position that
explains its result and is not before any call that ended earlier. I did not build the search. Writes with unknown
outcomes (5% of all items) are what makes it exponential, and here they cost nothing.

A seed runs about 27,000 events and 290 write items. It took 54 ms of one thread's wall time (100,000 seeds in 542 s on
10 threads, at a load average of up to 100 on 32 cores), and 43 ms on a quieter machine. The aim was 50 ms. The
profile is flat, with the event queue first at 7%.

## End-to-end checks were not enough

The first version checked only what clients saw. It met the worst bug below once in 2,500 seeds, because the early
commit needed a second failover to become a loss. Checking at each commit that every in-sync copy has the operation on
disk finds the same bug at seed 21. That check now catches 8 of the disabled rules.

Three rules survived 1,000 seeds at first: the old-disk check, the wait for all restarted copies, and the detection of
WAL corruption. With an intact copy online, none of them matters. Half of the destructions now also stop the peers,
for up to 50 s, so that the damaged disk returns first. An ignored fsync failure survived too, until that fault was
followed by a power loss and each restart was checked for lost synced records.

A wrong guess: I expected late repetitions to be harmless, because requests carry IDs. They caused two findings.

## Bugs found

| bug | frequency in seeds | fix |
|---|---|---|
| A new primary committed its whole tail, and took a lease, before it knew its replicas. A second failover lost the operations. The `baseline` tag has this bug. | 1 in 2,500 | Nothing counts as confirmed before the first routing. |
| A repeated write was refused (429, or a timeout) while the other delivery was executed, so an applied write was reported as failed. | 1 in 2,000 | A fix in the write pipeline left the next variant open. `Rpc` now handles a call once. |
| A get through a lagging node answered 404 for an acknowledged write to a new index. | 1 in 1,000 | Third attempt: see `write-retries.md`. |
| A write with `refresh` whose response was lost hung for 5 minutes past its timeout. | 1 in 9 | The extra wait is 30 s. |
| One master wiped and another restarted: no master, for good. | 1 in 100 | Holders that are provably gone are skipped. |
| The same, with a witness whose marks were corrupt. | 1 in 3,000 | That witness is skipped too. |
| A repaired voter numbered its records below its own old marks. | 1 in 6,000, then 1 in 16,000 | It reads the marks; then, for holders that are down, numbers follow the term and the last index. |
| Two of three masters hold data, and one of them fails: the other could store no mark, so no election ended. | 1 in 100 | If only masters hold data, all are witnesses. |
| An idle shard stayed yellow: its file copy waited for the term, and the term for a request. | 1 in 500 | A pending file copy counts as a held-up request. |
| A last copy with a corrupt store got a new term each second, and `accept_data_loss` did not help. | 1 in 300, then 1 in 3,200 | The copy is inactive, and the override discards the store. |
| A corrupt WAL record that was read at run time made a last copy fail in a loop, or pinned the WAL. | 3 in 100,000 | It marks the log as damaged. |
| A new empty copy counted as damaged because of an older corruption. | 2 in 100,000 | `CorruptRangeFile`. |
| A committed write with `refresh` kept its bytes in the write budget while it waited out old leases, so a green shard answered 429. | 1 in 20,000 | Its sources are released at the commit. |

Two failures were errors of the simulator. It checked the history while a delayed write was still in the network, and
now waits for all messages. And it blamed a whole batch for removing an intact last copy, when one change had dropped
a failed copy and a later one had found the remaining copy on an old disk; it now checks each change. The second
correction narrows a check, so a model that did not write it reviewed it. It found the correction right, because a batch
boundary is arbitrary, but weaker than necessary: any remaining in-sync entry satisfied it, even an offline one. A
scratch change that drops the only intact copy in that case passed 1,500 seeds. The check now requires an intact or
active copy after each change, and catches that scratch change at seed 1,459.

## Disabled rules

Each rule was disabled alone, in a scratch change on commit 79bd63c, and seeds ran from 0 until one failed.

| disabled rule | first failing seed | caught by |
|---|---|---|
| fsync of the WAL | 3 | synced records lost at a restart |
| stop after a failed fsync | 4 | synced records lost at a restart |
| a replica acknowledges only after its fsync | 2 | durability at commit |
| a replica refuses other terms | 164 | liveness: a shard stays yellow |
| a replica truncates to match the primary | 3 | an invariant of the product |
| a new primary waits for its routing | 21 | durability at commit |
| a requested copy counts at once | 3 | durability at commit |
| the in-sync epoch | 8,596 (on b65b3a3; none of 6,000 on 79bd63c) | durability at commit |
| read barrier of a get | 15 | stale get |
| a get waits for the commit point | 0 | durability at commit |
| barrier of an answer that writes nothing | 15 | linearizability |
| expiry of read leases | 2 | stale search |
| a lease's minimum sequence number | 706 | stale search |
| a refresh waits for old leases | 2 | stale search |
| request deduplication | 0 | write applied twice |
| a call is handled once | 807 | failed write applied |
| copies on old disks leave the in-sync set | 270 | durability at commit |
| the master waits for all restarted copies | 299 | durability at commit |
| detection of WAL corruption | 1,259 | durability at commit |
| admission of restarted voters | 701 | a node halts on lost committed state |
| witness marks | 1,550 | an invariant of the product: conflict with a committed entry |
| a vote needs a log at least as new | 2 | two states with one version |
| a follower acknowledges only durable entries | 158 | two states with one version |
| expiry of the state lease | 2 | acknowledged change missing |
| a witness poll needs a majority | 2 | acknowledged change missing |
| an acknowledgement waits one lease | 2 | acknowledged change missing |
| that wait, shortened from 5.6 s to 4 s | 449 | acknowledged change missing |
| writes wait for a new index's acknowledgement | 1,006 | acknowledged document missing |

Two more changes survived 1,000 seeds on an earlier commit, and I believe that they break nothing. Without the
master's term check, the epoch still refuses a stale primary, because a promotion increments it. And retrying after a
failed fsync writes the whole group again, which makes its pages dirty again.

The weak point is the epoch. It matters only if an addition arrives after its own timeout and after a later removal,
and the master drops repeats of a recent request. The build's seeds will usually miss it; the scripted
`delayedAdditionFailsAfterLaterEpoch` covers it.

## What is exempt

In 100,000 seeds, 3.7% of the shards lost every intact in-sync copy, on purpose: those must stay unavailable or answer
correctly. 1.7% reached the limit of a rollback without evidence, and were not checked. The exemption is
conservative: a rollback counts as detectable only if a later boot was registered, or the masters had 2 s without
faults to store a later WAL position.

## Seed 81244: the probes began before the workload had ended

On e899f91d, a probe of the green cluster got a 429, because one shard had 11,700 of its 12,000 bytes in flight. My first guess was a leak, and my second a burst of delayed messages. It was neither.
The network had repeated a write with `refresh=wait_for` many times. Each repetition held 300 bytes for each item while it waited for a refresh, and they were answered at 69 s, shortly before their timeout. The refusal is what the budget is for.
The probes now begin once no write is in flight. A leak still fails that wait, and the check after the probes.

Seeds 36,001 to at least 87,634 ran on e899f91d for the first time, and three failed: this one, and 59469 and 87634, in which a corrupt copy could not be replaced under an idle primary. Both of those pass with that fix alone.

Seeds 1 to 100,000 pass on bbc1474d, whose node and simulator code is that of release 0.4.0: 7.6 billion events in 2,007 s.

## Seed 9134: the last write had an unknown outcome

On 9ebff40b, a document of the jobs' index seemed to have version 6 after at least 7 writes. It had version 8. The check reads the last version from one more write, and the first attempt of that write failed on its connection.
The retry met the simulator's tiny request table, and got the unknown outcome that the guarantees allow. The check now writes once more in that case.
