package wulan.consensus;

import java.util.List;
import java.util.Set;
import wulan.runtime.codec.Since;

/**
 * Where a voter stores its witness marks: on {@code writeQuorum} of the {@code witnesses}, or on
 * all {@code otherVoters}. Without witnesses no mark is stored, and none is trusted after a
 * restart.
 */
record MarkTargets(
    List<Member> witnesses,
    List<Member> otherVoters,
    @Since(value = 2, defaultValue = "1") int writeQuorum) {
  static final MarkTargets NONE = new MarkTargets(List.of(), List.of(), 1);

  /** Returns how many witnesses include a member of every write quorum. */
  int getReadQuorum() {
    return witnesses.size() - writeQuorum + 1;
  }

  /** Returns whether one of {@code holders} has each mark that was stored on these targets. */
  boolean isReadComplete(Set<Member> holders) {
    return witnesses.stream().filter(holders::contains).count() >= getReadQuorum()
        && otherVoters.stream().anyMatch(holders::contains);
  }
}
