package wulan.consensus;

import java.util.List;

/**
 * Where a voter stores its witness marks: on one of {@code witnesses}, or on all {@code
 * otherVoters}. Without witnesses no mark is stored, and none is trusted after a restart.
 */
record MarkTargets(List<Member> witnesses, List<Member> otherVoters) {
  static final MarkTargets NONE = new MarkTargets(List.of(), List.of());
}
