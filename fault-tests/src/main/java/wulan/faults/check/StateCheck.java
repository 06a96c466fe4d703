package wulan.faults.check;

import java.net.ConnectException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import wulan.faults.check.Violation.Rule;
import wulan.faults.history.Call;
import wulan.faults.history.Event;
import wulan.faults.history.Event.MetadataChange;
import wulan.faults.history.Event.MetadataRead;
import wulan.faults.history.Event.StatePoll;
import wulan.faults.history.History;

/** Checks the cluster state versions and the metadata of a history (P3). */
final class StateCheck {
  private StateCheck() {}

  /**
   * A node's order is checked within one process: after a failed connection it may have restarted.
   */
  static void checkVersions(History history, List<Violation> violations) {
    Map<String, StatePoll> lastByNode = new HashMap<>();
    Map<Long, StatePoll> firstByVersion = new LinkedHashMap<>();
    for (StatePoll poll : history.selectEvents(StatePoll.class)) {
      if (poll.call().status() <= Call.NO_RESPONSE) {
        lastByNode.remove(poll.call().node());
      } else if (poll.succeeded()) {
        StatePoll last = lastByNode.put(poll.call().node(), poll);
        if (last != null
            && poll.version() < last.version()
            && !wasDownBetween(history, last.call(), poll.call())) {
          violations.add(
              Violation.createViolation(
                  Rule.STATE_ORDER, "a node's state version decreased", last, poll));
        }
        if (poll.version() > 0) {
          StatePoll sameVersion = firstByVersion.computeIfAbsent(poll.version(), _ -> poll);
          StatePoll first = firstByVersion.values().iterator().next();
          if (!sameVersion.hash().equals(poll.hash())) {
            violations.add(
                Violation.createViolation(
                    Rule.STATE_HASH, "one version has two hashes", sameVersion, poll));
          } else if (!first.clusterUuid().equals(poll.clusterUuid())) {
            violations.add(
                Violation.createViolation(
                    Rule.STATE_HASH, "there are two cluster UUIDs", first, poll));
          }
        }
      }
    }
  }

  /** The workload never creates an index again once it has sent its deletion. */
  static void checkMetadata(History history, List<Violation> violations) {
    List<MetadataChange> changes = history.selectEvents(MetadataChange.class);
    Map<String, Long> deletionStarts =
        changes.stream()
            .filter(MetadataChange::deletion)
            .collect(
                Collectors.toMap(
                    MetadataChange::name, change -> change.call().startMicros(), Math::min));
    List<MetadataRead> reads =
        history.selectEvents(MetadataRead.class).stream().filter(MetadataRead::succeeded).toList();
    for (MetadataChange change : changes.stream().filter(MetadataChange::succeeded).toList()) {
      long lastEndMicros =
          change.deletion()
              ? Long.MAX_VALUE
              : deletionStarts.getOrDefault(change.name().split("/")[0], Long.MAX_VALUE);
      reads.stream()
          .filter(
              read ->
                  read.call().startMicros() > change.call().endMicros()
                      && read.call().endMicros() < lastEndMicros)
          .filter(read -> read.names().contains(change.name()) == change.deletion())
          .findFirst()
          .ifPresent(
              read ->
                  violations.add(
                      Violation.createViolation(
                          Rule.METADATA_UNDONE,
                          "a later read contradicts an acknowledged change",
                          change,
                          read)));
    }
  }

  /**
   * Returns whether the node has refused another connection between two answered calls. The client
   * repeats a GET whose idle connection was closed, so one slow poll can span a restart.
   */
  private static boolean wasDownBetween(History history, Call first, Call second) {
    return history.selectEvents(Event.class).stream()
        .map(Event::call)
        .anyMatch(
            call ->
                call.status() == Call.NOT_SENT
                    && call.error().contains(ConnectException.class.getName())
                    && call.node().equals(first.node())
                    && call.endMicros() >= first.startMicros()
                    && call.startMicros() <= second.endMicros());
  }
}
