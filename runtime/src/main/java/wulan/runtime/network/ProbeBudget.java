package wulan.runtime.network;

/**
 * Limits the probes of one lane for all peers together. When many peers are late, the cause is an
 * overload or a lost zone instead of their links, and a probe for each would multiply the node's
 * messages. Each purpose has its own token bucket, so that none starves another. See
 * journal/decisions/probe-budget.md.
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
  private static final Purpose[] PURPOSES = Purpose.values();

  /** By {@link Purpose#ordinal}. */
  private final int[] usedTokenCounts = new int[PURPOSES.length];

  void countTick() {
    for (Purpose purpose : PURPOSES) {
      usedTokenCounts[purpose.ordinal()] =
          Math.max(0, usedTokenCounts[purpose.ordinal()] - purpose.tokensPerTick);
    }
  }

  boolean tryTakeToken(Purpose purpose) {
    boolean available = usedTokenCounts[purpose.ordinal()] < MAX_TOKEN_COUNT;
    usedTokenCounts[purpose.ordinal()] += available ? 1 : 0;
    return available;
  }
}
