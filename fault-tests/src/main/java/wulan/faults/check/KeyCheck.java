package wulan.faults.check;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import wulan.faults.check.VersionChain.StateCondition;
import wulan.faults.check.Violation.Rule;
import wulan.faults.history.Call;
import wulan.faults.history.Document;
import wulan.faults.history.Event;
import wulan.faults.history.Event.Get;
import wulan.faults.history.Event.Outcome;
import wulan.faults.history.Event.Write;
import wulan.faults.history.Key;
import wulan.faults.history.Revision;

/**
 * Checks that the writes and gets of one key are linearizable, and that searches return it as P4
 * requires.
 *
 * <p>Given the order of the writes, a history is linearizable if no operation has a version below
 * that of an operation which ended before it started. An answer that names no version (not found,
 * conflict) is given the lowest version that explains it, which constrains later operations least.
 */
final class KeyCheck {
  /** The highest version known to be committed, and the event that showed it. */
  private record LowerBound(long version, Object source) {}

  private static final LowerBound INITIAL_BOUND = new LowerBound(0, "no earlier operation");

  private final Key key;
  private final List<Violation> violations;
  private final VersionChain chain;

  /** By end time; versions increase with time. */
  private final TreeMap<Long, LowerBound> committedBounds = new TreeMap<>();

  /** The same for acknowledged writes only, including no-ops, conflicts and 404s. */
  private final TreeMap<Long, LowerBound> acknowledgedBounds = new TreeMap<>();

  /**
   * Checks the writes and gets, adding to {@code violations}.
   *
   * @param operations the key's writes and gets, sorted by start time
   * @param searchHits the key's hits in searches and copy scans
   */
  KeyCheck(
      Key key, List<Event> operations, List<Observation> searchHits, List<Violation> violations) {
    this.key = key;
    this.violations = violations;
    List<Write> writes = new ArrayList<>();
    List<Observation> observations = new ArrayList<>(searchHits);
    for (Event operation : operations) {
      if (operation instanceof Write write) {
        writes.add(write);
      } else if (operation instanceof Get get && get.document() != null) {
        observations.add(new Observation(get.call(), get.document()));
      }
    }
    chain = new VersionChain(writes, observations, violations);
    // Searches return only committed writes, so a hit binds every later write and get.
    for (Observation hit : searchHits) {
      raiseBound(committedBounds, hit.call(), hit.document().revision().version(), hit);
    }
    for (Event operation : operations) {
      if (operation instanceof Write write) {
        checkWrite(write);
      } else if (operation instanceof Get get && get.succeeded()) {
        checkGet(get);
      }
    }
  }

  /**
   * Checks this key's hit, or its absence from a search that was reported as complete.
   *
   * @param refreshStartMicros the latest start of a refresh that succeeded before the search
   *     started
   */
  void checkSearch(Call call, long refreshStartMicros, @Nullable Document hit) {
    LowerBound committed = getBound(committedBounds, refreshStartMicros);
    LowerBound written = getBound(acknowledgedBounds, call.startMicros());
    LowerBound bound = written.version > committed.version ? written : committed;
    if (hit != null && hit.revision().version() < bound.version) {
      violations.add(
          Violation.createViolation(
              Rule.STALE_SEARCH,
              "a search missed a write (the last refresh started at " + refreshStartMicros + ")",
              bound.source,
              call,
              hit));
    } else if (hit == null
        && chain.findVersion(bound.version, call.endMicros(), (_, exists) -> !exists) < 0) {
      violations.add(
          Violation.createViolation(
              Rule.SILENTLY_PARTIAL_SEARCH,
              "a complete search lacks " + key + " (refresh started at " + refreshStartMicros + ")",
              bound.source,
              call));
    }
  }

  private void checkWrite(Write write) {
    Revision revision = chain.findRevision(write);
    if (revision != null) {
      LowerBound bound = getBound(committedBounds, write.call().startMicros());
      if (revision.version() <= bound.version) {
        violations.add(
            Violation.createViolation(
                Rule.LOST_WRITE,
                "a write has version "
                    + revision.version()
                    + " after version "
                    + bound.version
                    + " was committed",
                bound.source,
                write));
      }
      if (write.succeeded()) {
        raiseBound(committedBounds, write.call(), revision.version(), write);
        raiseBound(acknowledgedBounds, write.call(), revision.version(), write);
      }
    } else if (write.succeeded()) {
      assignVersion(
          write,
          Rule.WRONG_WRITE_RESULT,
          (version, exists) ->
              switch (write.kind()) {
                case INDEX, DELETE -> false;
                case CREATE -> exists;
                case UPDATE -> !exists && write.outcome() == Outcome.MISSING;
                case NO_OP_UPDATE ->
                    exists
                        ? write.outcome() == Outcome.UNCHANGED && version == write.expectedVersion()
                        : write.outcome() == Outcome.MISSING;
                case COMPARE_AND_SET -> version != write.expectedVersion();
                case PUBLISH, REPUBLISH -> version >= 1;
                case SELL -> version >= 2;
              });
    }
  }

  private void checkGet(Get get) {
    Document document = get.document();
    if (document == null) {
      assignVersion(get, Rule.STALE_GET, (_, exists) -> !exists);
      return;
    }
    LowerBound bound = getBound(committedBounds, get.call().startMicros());
    if (document.revision().version() < bound.version) {
      violations.add(
          Violation.createViolation(
              Rule.STALE_GET, "a get returned an older version", bound.source, get));
    }
    raiseBound(committedBounds, get.call(), document.revision().version(), get);
  }

  private void assignVersion(Event event, Rule rule, StateCondition condition) {
    LowerBound bound = getBound(committedBounds, event.call().startMicros());
    long version = chain.findVersion(bound.version, event.call().endMicros(), condition);
    if (version < 0) {
      violations.add(
          Violation.createViolation(
              rule,
              "no version from " + bound.version + " explains the answer",
              bound.source,
              event));
    } else {
      raiseBound(committedBounds, event.call(), version, event);
      if (event instanceof Write) {
        raiseBound(acknowledgedBounds, event.call(), version, event);
      }
    }
  }

  private static LowerBound getBound(NavigableMap<Long, LowerBound> bounds, long timeMicros) {
    Map.Entry<Long, LowerBound> entry = bounds.lowerEntry(timeMicros);
    return entry == null ? INITIAL_BOUND : entry.getValue();
  }

  private static void raiseBound(
      NavigableMap<Long, LowerBound> bounds, Call call, long version, Object source) {
    if (version <= getBound(bounds, call.endMicros() + 1).version) {
      return;
    }
    Iterator<LowerBound> later = bounds.tailMap(call.endMicros()).values().iterator();
    while (later.hasNext() && later.next().version <= version) {
      later.remove();
    }
    bounds.put(call.endMicros(), new LowerBound(version, source));
  }
}
