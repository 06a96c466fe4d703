# A large message on a slow link was reported as lost

An independent test of client histories found this, on a healthy link of 100 Mbit/s.

**How it showed.** A bulk request of 45 MB ended with unknown outcomes after 63 s, and the link had carried 698 MB.

**Cause.** While the message occupied the connection, its peer counted as silent. A probe through a third node overtook the message,
and the receiver reported the call as lost. Each retry ended in the same way.

**Fix.** A node ignores a relayed probe, and a relayed answer to one, while a message from the same peer has partly arrived and has
advanced in the last second. Any recent byte would not do: in a one-way partition, the other direction keeps delivering.

**Cost.** A partition that begins inside a message is noticed up to 1 s later.

**Test.** `TransportTest.callOnASlowConnectionIsNotReportedAsLost`.
