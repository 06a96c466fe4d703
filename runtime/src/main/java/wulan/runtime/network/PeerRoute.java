package wulan.runtime.network;

import org.jspecify.annotations.Nullable;
import wulan.runtime.Nanos;
import wulan.runtime.network.ProbeBudget.Purpose;

/**
 * Chooses between the direct link to one peer and a relay, from the answers to probes. It sends
 * nothing, and counts time in ticks of {@link Rpc}, which exclude this process's pauses.
 *
 * <p>The direct link is <em>stalled</em> from the moment that the peer answers through a relay
 * while a direct probe of an earlier tick is unanswered. A pause or an overload of the peer delays
 * both routes, so it causes no lasting stall. Messages take the relay during a stall, and while the
 * link is <em>lossy</em>: it has stalled repeatedly, as TCP does before each retransmission.
 */
final class PeerRoute {
  /** The value of a counter of silent ticks while no probe is unanswered. */
  private static final int ANSWERED = -1;

  /** The interval of the direct probes while calls to a responsive peer are overdue. */
  private static final int OVERDUE_PROBE_TICKS = 5;

  /** After an overdue answer, the direct link is probed in this many ticks, to find losses. */
  private static final int LOSS_CHECK_TICKS = 10;

  private static final int LOSS_CHECK_INTERVAL_TICKS = 50;

  /** The interval of the probes on a silent route, and of those that check a relay in use. */
  private static final int REPEAT_TICKS = 5;

  /** A stalled link that has been silent for this long has lost its calls. */
  private static final int BROKEN_TICKS = 5;

  /** After this long without an answer, any other relay that answers replaces the current one. */
  private static final int RELAY_REPLACEMENT_TICKS = 3;

  private static final int RELAY_EXPIRY_TICKS = 15;

  /** After a pause of the peer, its answers on both routes arrive within this time. */
  private static final long MIN_STALL_NANOS = Nanos.ofMillis(50);

  private static final int LOSSY_STALL_COUNT = 3;
  private static final int STALL_MEMORY_TICKS = 200;

  /** For this long after a late direct answer, the first probes through relays are omitted. */
  private static final int LATENESS_MEMORY_TICKS = 50;

  private static final int UNUSED_TICKS = 100;
  private static final int CANDIDATE_COUNT = 3;

  /**
   * The probes of one tick.
   *
   * @param first whether the direct probe is the first since a direct answer
   * @param relay the current relay if it is to be probed, or null
   * @param candidateCount how many further relays to try
   */
  record Probes(boolean direct, boolean first, @Nullable NodeAddress relay, int candidateCount) {
    boolean isEmpty() {
      return !direct && relay == null && candidateCount == 0;
    }
  }

  private long tick;
  private long useTick;
  private long nextOverdueProbeTick;
  private long directProbeTick = -UNUSED_TICKS;
  private long relayProbeTick = -UNUSED_TICKS;
  private long lossCheckTick = -LOSS_CHECK_INTERVAL_TICKS;
  private long latenessEndTick;
  private long stallTick;
  private long stallNanos;
  private boolean suspected;
  private boolean stalled;

  /** Whether the budget has refused a repetition, which stays due so that no route starves. */
  private boolean repetitionRefused;

  private int stallCount;
  private long stallMemoryEndTick;
  private @Nullable NodeAddress relay;

  /** The ticks since the first suspicion that no direct answer has followed. */
  private int suspectedTicks = ANSWERED;

  // The ticks since the first unanswered probe of each route.
  private int directSilentTicks = ANSWERED;
  private int relaySilentTicks = ANSWERED;

  /** Returns the relay that messages take now, or null for the direct link. */
  @Nullable NodeAddress getActiveRelay() {
    return stalled || (isLossy() && relaySilentTicks < RELAY_REPLACEMENT_TICKS) ? relay : null;
  }

  /** Returns whether the calls on the direct link may be reported as lost through the relay. */
  boolean isDirectLinkBroken() {
    return stalled && directSilentTicks >= BROKEN_TICKS && tick > stallTick + 1;
  }

  /** Returns whether this object can be discarded. */
  boolean isExpired() {
    return tick - useTick > UNUSED_TICKS
        || (!suspected
            && directSilentTicks == ANSWERED
            && stallCount == 0
            && tick >= Math.max(lossCheckTick + LOSS_CHECK_INTERVAL_TICKS, latenessEndTick));
  }

  void recordUse() {
    useTick = tick;
  }

  /** Records that an answer of the peer is overdue, or that its connection has failed. */
  void recordSuspicion() {
    recordUse();
    suspected = true;
    suspectedTicks = Math.max(0, suspectedTicks);
  }

  /**
   * Returns for how many ticks this route has needed its next probe. A late peer answers, which
   * restarts that time, so a broken link or a lost call soon has the highest value.
   *
   * @param callTicks the age of the oldest overdue call to the peer, or 0
   */
  long computeWaitTicks(long callTicks) {
    return directSilentTicks == ANSWERED
        ? Math.min(tick - directProbeTick, Math.max(suspectedTicks, callTicks))
        : Math.min(tick - relayProbeTick, Math.max(suspectedTicks, directSilentTicks));
  }

  void recordDirectAnswer(long nowNanos) {
    if (stalled && nowNanos - stallNanos >= MIN_STALL_NANOS) {
      stallCount++;
      stallMemoryEndTick = tick + STALL_MEMORY_TICKS;
      latenessEndTick = 0;
    } else if (!stalled && directSilentTicks > 0 && tick >= latenessEndTick) {
      latenessEndTick = tick + LATENESS_MEMORY_TICKS;
    }
    directSilentTicks = ANSWERED;
    suspectedTicks = ANSWERED;
    stalled = false;
  }

  void recordRelayedAnswer(NodeAddress answeringRelay, long nowNanos) {
    if (relay == null || relaySilentTicks >= RELAY_REPLACEMENT_TICKS) {
      relay = answeringRelay;
    }
    if (answeringRelay.equals(relay)) {
      relaySilentTicks = ANSWERED;
    }
    if (directSilentTicks > 0 && !stalled) {
      stalled = true;
      stallTick = tick;
      stallNanos = nowNanos;
    }
  }

  /** Advances one tick, and returns the probes that the caller must send now. */
  Probes countTick(ProbeBudget budget) {
    tick++;
    suspectedTicks += suspectedTicks == ANSWERED ? 0 : 1;
    directSilentTicks += directSilentTicks == ANSWERED ? 0 : 1;
    relaySilentTicks += relaySilentTicks == ANSWERED ? 0 : 1;
    if (relaySilentTicks > RELAY_EXPIRY_TICKS) {
      relay = null;
      relaySilentTicks = ANSWERED;
      stalled = false;
    }
    if (tick > stallMemoryEndTick) {
      stallCount = 0;
    }
    if (suspected && tick - lossCheckTick >= LOSS_CHECK_INTERVAL_TICKS) {
      lossCheckTick = tick;
    }
    boolean repeatsProbe = isRepetitionDue();
    boolean overdueProbeDue =
        (suspected || suspectedTicks != ANSWERED) && tick >= nextOverdueProbeTick;
    boolean startsProbe =
        directSilentTicks == ANSWERED
            && (stallCount > 0 || tick - lossCheckTick < LOSS_CHECK_TICKS || overdueProbeDue);
    boolean probesRelays = repeatsProbe || (isLossy() && tick % REPEAT_TICKS == 0);
    suspected = false;
    boolean refused =
        (startsProbe || probesRelays) && !budget.tryTakeToken(selectPurpose(overdueProbeDue));
    repetitionRefused = refused && repeatsProbe && directSilentTicks >= REPEAT_TICKS;
    if (refused) {
      return new Probes(false, false, null, 0);
    }
    if (startsProbe) {
      directSilentTicks = 0;
      directProbeTick = tick;
      nextOverdueProbeTick = tick + OVERDUE_PROBE_TICKS;
    }
    if (!probesRelays) {
      return new Probes(startsProbe, startsProbe, null, 0);
    }
    relayProbeTick = tick;
    // The first probe through a relay races the direct probe of the previous tick.
    boolean racing = directSilentTicks == 1;
    int candidateCount = racing ? 1 : CANDIDATE_COUNT;
    if (relay != null && relaySilentTicks == ANSWERED) {
      relaySilentTicks = 0;
      candidateCount = 0;
    }
    return new Probes(startsProbe || (repeatsProbe && !racing), startsProbe, relay, candidateCount);
  }

  private Purpose selectPurpose(boolean overdueProbeDue) {
    if (stalled || stallCount > 0) {
      return Purpose.STALL;
    } else if (directSilentTicks == ANSWERED) {
      return overdueProbeDue ? Purpose.OVERDUE : Purpose.LOSS_CHECK;
    }
    return directSilentTicks < REPEAT_TICKS ? Purpose.SHORT_SILENCE : Purpose.LONG_SILENCE;
  }

  /** Returns whether both routes are probed in this tick, because the direct one is silent. */
  private boolean isRepetitionDue() {
    if (directSilentTicks <= 0) {
      return false;
    } else if (directSilentTicks < REPEAT_TICKS) {
      return directSilentTicks % 2 == 1 && (stalled || stallCount > 0 || tick >= latenessEndTick);
    }
    return repetitionRefused
        || directSilentTicks % REPEAT_TICKS == 0
        || (stalled && tick == stallTick + 2);
  }

  private boolean isLossy() {
    return stallCount >= LOSSY_STALL_COUNT;
  }
}
