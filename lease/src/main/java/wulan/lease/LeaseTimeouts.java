package wulan.lease;

import wulan.runtime.Invariants;
import wulan.runtime.Nanos;

/**
 * The durations of the state lease. Safety depends only on {@link #LEASE_NANOS} and {@link
 * #REVOCATION_NANOS}, which all releases in one cluster must share.
 */
public final class LeaseTimeouts {
  /** A lease ends this long after the send time of the round that granted it. */
  public static final long LEASE_NANOS = Nanos.ofMillis(150);

  /** A bound on the duration of a lease by the clock of any other node. */
  public static final long REVOCATION_NANOS = Nanos.addClockDrift(LEASE_NANOS);

  /** The interval between a holder's rounds. */
  public static final long RENEWAL_INTERVAL_NANOS = Nanos.ofMillis(100);

  /** How long a round waits for the voters before it asks the witnesses. */
  public static final long FALLBACK_DELAY_NANOS = Nanos.ofMillis(25);

  /** After the voters have outrun a fallback, their lateness causes none for this long. */
  public static final long FALLBACK_SUSPENSION_NANOS = Nanos.ofSeconds(5);

  /** A holder asks the witnesses at least this often, so that a fallback needs no handshake. */
  public static final long WITNESS_KEEPALIVE_NANOS = Nanos.ofSeconds(5);

  /** Health and readiness report a missing lease only this long after its end. */
  public static final long HEALTH_GRACE_NANOS = Nanos.ofSeconds(5);

  static {
    Invariants.checkInvariant(
        RENEWAL_INTERVAL_NANOS + FALLBACK_DELAY_NANOS < LEASE_NANOS,
        "a fallback must start before the lease of the previous round ends");
  }

  private LeaseTimeouts() {}
}
