package wulan.runtime.network;

/**
 * Limits the probes of one lane for all peers together. When many peers are late, the cause is an
 * overload or a lost zone instead of their links, and a probe for each would multiply the node's
 * messages. Each purpose has its own token bucket, so that none starves another. See
 * journal/decisions/probe-budget.md.
 *
 * <p>All nodes probe the same congested machine, so the rates are a share of one rate for the
 * cluster.
 */
final class ProbeBudget {
  /** Why a route is probed. One token pays for all probes of one route in one tick. */
  enum Purpose {
    /** The direct probe of a peer with an overdue answer. */
    OVERDUE(3),
    /** The further direct probes of that peer, which look for packet loss. */
    LOSS_CHECK(1),
    /** The probes of both routes in the first ticks without a direct answer. */
    SHORT_SILENCE(1),
    /** Their later repetitions. */
    LONG_SILENCE(1),
    /** All probes of a link that is stalled or has recently been. */
    STALL(8);

    private final int tokensPerTick;

    Purpose(int tokensPerTick) {
      this.tokensPerTick = tokensPerTick;
    }
  }

  private static final int MAX_TOKEN_COUNT = 64;

  /** The burst of a large cluster, which still finds a relay for each node of one machine. */
  private static final int MIN_TOKEN_COUNT = 16;

  /** With more peers than this, the rates and the burst fall in proportion. */
  private static final double FULL_RATE_PEER_COUNT = 16;

  private static final Purpose[] PURPOSES = Purpose.values();

  /** By {@link Purpose#ordinal}. */
  private final double[] usedTokenCounts = new double[PURPOSES.length];

  private double maxTokenCount = MAX_TOKEN_COUNT;

  /** {@code peerCount} is the number of other nodes in the cluster. */
  void countTick(int peerCount) {
    double share = Math.min(1, FULL_RATE_PEER_COUNT / peerCount);
    maxTokenCount = Math.max(MIN_TOKEN_COUNT, share * MAX_TOKEN_COUNT);
    for (Purpose purpose : PURPOSES) {
      usedTokenCounts[purpose.ordinal()] =
          Math.max(0, usedTokenCounts[purpose.ordinal()] - share * purpose.tokensPerTick);
    }
  }

  boolean tryTakeToken(Purpose purpose) {
    boolean available = usedTokenCounts[purpose.ordinal()] < maxTokenCount;
    usedTokenCounts[purpose.ordinal()] += available ? 1 : 0;
    return available;
  }
}
