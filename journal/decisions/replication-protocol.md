# The replication protocol: where it differs from the starting design

These decisions came from reasoning about the fault model and from simulation, not from benchmarks.

## Matching logs in one message

Raft finds the common prefix by rejected appends. Here the primary's probe carries its whole term
history (one pair for each term that wrote). The copy computes the match point itself, truncates, fsyncs
and answers. That is idempotent, so a repeated or reordered probe is harmless, and later appends need
only be contiguous. The same history is the metadata of each store commit.

## Retries without a cached commit point

The design has a retry carry a commit point known before the first attempt. With 400 coordinators and
5 writes a second for each shard, a coordinator last heard of a shard 80 s ago on average, so most
failovers would have ended in unknown outcomes, or needed tables of several minutes.

Chosen: a retry first carries no commit point. The primary answers with the start of its request table
and that operation's age. If the coordinator's first attempt is younger (with 12% for drift), it resends
with that point. It costs one round trip in a failover, and no cache. It uses the same clock assumption
as leases, with a margin of tens of seconds against a few.

The log alone cannot stop a delayed first attempt from creating a document after the retry answered
409. So attempts are numbered, and a primary remembers the last 1,024 requests that it answered without
writing every item.

## Leases renewed always, in node-wide rounds

The state lease has since replaced these read leases. See [search-visibility.md](search-visibility.md).

On-demand leases cost nothing when idle, but the copy that searches do not prefer would have none
when its primary freezes, and a hedged search would wait for the whole failover. All primaries of a node
therefore start a round at the same tick every 2 s: three frames for each pair of nodes. A replica then
always has at least 2.4 s left, against 1.5 s of failure detection. With a frozen node, search p99
stayed at 15 ms.

## The master does not remove the failed primary

Removing it in the promotion would save one round trip to the master. But if both nodes have just died,
the one that the master noticed first would become useless although it has every write. The new primary
removes it when a request is held up. The whole failover after `kill -9` takes 141 ms.

## Hand-over is a promotion

Promotion is safe at any moment, so relocation needs no state of its own. The primary drains first only
to spare writes in flight a retry, and resumes after 1 s if the master does not answer.

## Progress as plain data

`ReplicationGroup`, `InSyncTracker` and `ReplicaStream` were one object in three files, and assigned each
other's fields that decide durability. `ReplicaProgress` now holds those fields. Its membership is one of four
states instead of a flag, an epoch and a look at the routing, and each transition checks its precondition. The
simulator's trace hash of 200 seeds was the same before and after, and 10,000 seeds passed before the checks
could stop a node.

## Wrong guesses

- **A failed last copy** first stayed the active primary and got a new term at each reopening. With a
  corrupt store that looped forever while health was green. Now its in-sync boot ID is negated, which
  makes it look restarted: it is red until it reports an open store.
- **A new primary's first fsync callback ran inline**, in the constructor, before the routing was known.
  With no other copies known, it committed its whole tail. The module's random test had passed 150 seeds;
  the whole-cluster simulator lost a write in 1 seed of 2,500, after a second failover.
- **"Remove only when a request is held up"** left an idle shard yellow forever when its new primary
  waited for an absent copy and a third one waited for files. A pending file copy now counts as a request.
