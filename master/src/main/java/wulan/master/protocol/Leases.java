package wulan.master.protocol;

import wulan.runtime.Nanos;

/** The timing that masters and nodes must agree on. */
public final class Leases {
  public static final long HEARTBEAT_INTERVAL_NANOS = Nanos.ofMillis(400);

  /** How long a node serves clients after its state was last known to be current. */
  public static final long STATE_LEASE_NANOS = Nanos.ofSeconds(5);

  private Leases() {}
}
