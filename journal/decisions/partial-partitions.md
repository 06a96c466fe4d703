# One-way and partial partitions

All three findings cost availability, not correctness. They came from histories of real processes, in
tests that require progress *during* the partition. The simulator's seeds were passing at the time.

## A primary that cannot receive removed its healthy replicas

With everything *to* one data node blocked, writes stayed down for the 180 s of the test. The master's log
had the order: at 2.7 s the primary asked to remove its silent replicas, and at 3.1 s the master marked
that primary offline for not hearing replies. It was then the last in-sync copy.

- **Shorten the master's timeout below the primary's.** Rejected: two timers would race, and the master's
  grows under load.
- **Report first, remove later.** Chosen. The primary reports a replica that has been silent for 1.6 s, and
  removes it 1.2 s after the master's *answer*. A node that cannot receive never gets that answer. The delay
  also lets the master fail a node that is in several unreachable pairs before it has removed anything.

The first version reported at 2.5 s, and broke the existing test that a broken pair costs under 3 s. The
report moved earlier instead. The cost is that a data loop which stalls for 1.6 s, not 2.5 s, while its
heartbeats go on can be counted in unreachable pairs.

## A coordinator that cannot reach a healthy primary waited for the whole timeout

A data node was cut off from the three others, but not from the masters. I expected the master to fail it
for being in several pairs. It was in one: placement had put all its copies beside those of one peer, and
only replication reports pairs. So it stayed primary, and the other nodes' writes waited for 30 s each.

- **Let coordinators report pairs too.** Rejected: it does nothing for a single broken pair, where the
  replica's node cannot reach the primary and neither is at fault. It also turns overload into evictions.
- **Relay through a third node.** Chosen. `Rpc` probes the destination of a call that is 0.5 to 1 s old.
  After 1.5 s more of silence it probes through three other nodes, and uses the first that gets an answer,
  until a direct probe is answered again. Any direct reply ends the suspicion, so a node that is merely
  slow is not relayed to.

## A reply that is lost without a disconnect

On separate machines, 830 writes of one run reached the client's timeout, some of them after a one-way
partition. A reply can be lost while the caller's connection stays open, because two nodes that connect
at the same time each send on their own connection.

- **Report the closing of the accepted connection too.** Written, then dropped: it misses a reply that was
  queued on a connection that never opened.
- **Send again after a timeout.** Rejected before (`write-retries.md`): it adds load in overload.
- **Ask the receiver.** Chosen. The probe lists the overdue calls, and the receiver names those that it is
  not handling. They fail as disconnected, and the usual retry applies once. A healthy call costs one hash
  set insertion and removal; I did not measure that.

My first draft failed all direct calls as soon as a relay was found. That is unsafe: the first attempt could
leave a socket buffer after its retry had expired from the request table, and apply twice. Now a call fails
only when the receiver says that it is lost, and the receiver then refuses it for good.
