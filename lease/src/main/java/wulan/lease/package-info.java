/**
 * The state lease, which keeps a node that is cut off from serving an outdated state. The classes
 * are state machines without I/O: messages, states and times are their arguments.
 *
 * <p>A {@link wulan.lease.LeaseHolder} needs replies from more than half of one group. The {@link
 * wulan.lease.RevocationBarrier} needs reports from at least half of every group, and then waits
 * for one lease. Both sets have a common member, whose {@link wulan.lease.LeaseGrantor} makes the
 * holder apply the version. The rule numbers are those of {@code docs/internals/state-lease.md}.
 */
package wulan.lease;
