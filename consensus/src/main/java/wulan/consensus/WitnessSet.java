package wulan.consensus;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;

/** The nodes that hold a voter's marks, and how many of them must store each mark. */
record WitnessSet(List<Member> members, int writeQuorum) {
  private static final int MAX_SIZE = 9;

  /**
   * Selects up to nine candidates, evenly over the zones and hosts. The set is made smaller until a
   * write quorum survives the loss of any one zone or host, because that loss can also take a
   * master, and no entry could then be committed.
   */
  static WitnessSet selectWitnesses(List<WitnessCandidate> candidates) {
    List<WitnessCandidate> remaining = new ArrayList<>(candidates);
    List<WitnessCandidate> selected = new ArrayList<>();
    while (selected.size() < MAX_SIZE && !remaining.isEmpty()) {
      WitnessCandidate next =
          Collections.min(
              remaining,
              Comparator.<WitnessCandidate>comparingLong(
                      candidate -> countInDomain(selected, candidate, WitnessCandidate::zone))
                  .thenComparingLong(
                      candidate -> countInDomain(selected, candidate, WitnessCandidate::getHost))
                  .thenComparing(candidate -> candidate.member().id()));
      remaining.remove(next);
      selected.add(next);
    }
    while (selected.size() > 2
        && !(survivesDomainLoss(selected, WitnessCandidate::zone)
            && survivesDomainLoss(selected, WitnessCandidate::getHost))) {
      selected.removeLast();
    }
    return new WitnessSet(
        selected.stream().map(WitnessCandidate::member).toList(),
        computeWriteQuorum(selected.size()));
  }

  /** A read then tolerates one absent witness fewer than the result: a third, but never half. */
  private static int computeWriteQuorum(int size) {
    return Math.min(Math.ceilDiv(size, 3), (size - 1) / 2) + 1;
  }

  /** Witnesses that are all in one domain pass, because no selection could survive its loss. */
  private static boolean survivesDomainLoss(
      List<WitnessCandidate> witnesses, Function<WitnessCandidate, String> getDomain) {
    return witnesses.stream()
        .mapToLong(witness -> witnesses.size() - countInDomain(witnesses, witness, getDomain))
        .allMatch(
            survivorCount ->
                survivorCount == 0 || survivorCount >= computeWriteQuorum(witnesses.size()));
  }

  private static long countInDomain(
      List<WitnessCandidate> witnesses,
      WitnessCandidate candidate,
      Function<WitnessCandidate, String> getDomain) {
    return witnesses.stream().map(getDomain).filter(getDomain.apply(candidate)::equals).count();
  }
}
