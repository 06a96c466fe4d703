package wulan.faults.check;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import wulan.faults.check.Violation.Rule;
import wulan.faults.history.Event;
import wulan.faults.history.Event.MetadataChange;
import wulan.faults.history.Event.Recovery;
import wulan.faults.history.History;

/** Checks a recorded history against the promises of docs/guarantees.md. */
public final class HistoryChecker {
  private static final Set<Integer> OVERLOAD_AND_OUTAGE_STATUSES = Set.of(429, 503, 504);

  private HistoryChecker() {}

  /** Checks a whole recording, which must have a successful event of every type. */
  public static List<Violation> findViolations(History history) {
    List<Violation> violations = findContradictions(history);
    long loadEndMicros =
        history.selectEvents(Recovery.class).stream()
            .mapToLong(recovery -> recovery.call().startMicros())
            .min()
            .orElse(Long.MAX_VALUE);
    for (Class<?> type : Event.class.getPermittedSubclasses()) {
      // The final searches do not show that any search was served under the load.
      History candidates =
          type == Event.Search.class
              ? history.sliceHistory(Long.MIN_VALUE, loadEndMicros)
              : history;
      if (candidates.events().stream()
          .noneMatch(event -> type.isInstance(event) && event.succeeded())) {
        violations.add(
            Violation.createViolation(
                Rule.INCOMPLETE_HISTORY, "no " + type.getSimpleName() + " succeeded"));
      }
    }
    for (Event.SearchKind kind : history.findMissingSearchKinds()) {
      violations.add(
          Violation.createViolation(
              Rule.INCOMPLETE_HISTORY,
              "no search of the kind " + kind + " succeeded with several hits"));
    }
    return violations;
  }

  static List<Violation> findContradictions(History history) {
    List<Violation> violations = new ArrayList<>();
    new DocumentCheck(history, violations).checkDocuments();
    StateCheck.checkVersions(history, violations);
    StateCheck.checkMetadata(history, violations);
    for (Event event : history.events()) {
      if (event instanceof Recovery recovery && !recovery.succeeded()) {
        violations.add(Violation.createViolation(Rule.NO_RECOVERY, recovery.problem()));
      } else if (isUnexpectedError(event)) {
        violations.add(
            Violation.createViolation(
                Rule.UNEXPECTED_ERROR,
                "a valid request received status " + event.call().status(),
                event));
      }
    }
    return violations;
  }

  /** A repeated metadata change may find that an earlier attempt took effect, which is a 4xx. */
  private static boolean isUnexpectedError(Event event) {
    int status = event.call().status();
    // Only a compare-and-set token from before a live reindex fails, instead of being a conflict.
    boolean outdatedToken =
        event.call().isVersionConflict()
            && event instanceof Event.Write write
            && write.kind() == Event.WriteKind.COMPARE_AND_SET;
    return !event.succeeded()
        && !outdatedToken
        && status >= (event instanceof MetadataChange ? 500 : 400)
        && !OVERLOAD_AND_OUTAGE_STATUSES.contains(status);
  }
}
