package wulan.faults.check;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import wulan.faults.check.Violation.Rule;
import wulan.faults.history.Call;
import wulan.faults.history.Document;
import wulan.faults.history.Event.Outcome;
import wulan.faults.history.Event.Write;
import wulan.faults.history.Event.WriteKind;
import wulan.faults.history.Revision;

/**
 * The order of one key's writes. Every applied write increments {@code _version} by one and stores
 * a unique number, so responses determine the order and no search over permutations is needed. A
 * version that no response names is a gap, which only a write with an unknown outcome can explain.
 */
final class VersionChain {
  /** A condition on the state of the key. Version 0 is the state before the first write. */
  interface StateCondition {
    boolean matchesVersion(long version, boolean exists);
  }

  private record Entry(Write write, Revision revision) {}

  private final List<Violation> violations;
  private final Map<Long, Write> writesById = new LinkedHashMap<>();
  private final Map<Long, Revision> revisionsByWriteId = new HashMap<>();
  private final TreeMap<Long, Entry> entries = new TreeMap<>();
  private final List<Write> unobservedWrites;

  /** Builds the chain from the writes and the reads of one key, adding to {@code violations}. */
  VersionChain(List<Write> writes, List<Observation> observations, List<Violation> violations) {
    this.violations = violations;
    for (Write write : writes) {
      writesById.put(write.writeId(), write);
      if (write.revision() != null) {
        addEntry(
            write,
            write.revision(),
            write.kind() == WriteKind.REPUBLISH ? Rule.SOLD_LISTING_RETURNED : Rule.LOST_WRITE,
            write.call());
      }
    }
    observations.forEach(this::addObservation);
    unobservedWrites =
        writes.stream()
            .filter(
                write ->
                    write.outcome() == Outcome.UNKNOWN
                        && write.kind() != WriteKind.NO_OP_UPDATE
                        && !revisionsByWriteId.containsKey(write.writeId()))
            .toList();
    checkGaps();
    checkBulkOrder();
    checkRetryableItems(writes);
    entries.values().forEach(this::checkPrecondition);
    writes.forEach(this::checkTokenGeneration);
    observations.forEach(this::checkMergedContent);
  }

  /** Returns the revision that {@code write} is known to have produced. */
  @Nullable Revision findRevision(Write write) {
    return revisionsByWriteId.get(write.writeId());
  }

  /**
   * Returns the lowest version from {@code minVersion} that may satisfy {@code condition} and may
   * have existed by {@code endMicros}, or -1.
   */
  long findVersion(long minVersion, long endMicros, StateCondition condition) {
    long maxVersion = Math.max(minVersion, entries.isEmpty() ? 1 : entries.lastKey() + 1);
    for (long version = minVersion; version <= maxVersion; version++) {
      Entry entry = entries.get(version);
      if (entry != null && entry.write.call().startMicros() > endMicros) {
        break;
      }
      if (maySatisfy(version, endMicros, condition)) {
        return version;
      }
    }
    return -1;
  }

  private boolean maySatisfy(long version, long endMicros, StateCondition condition) {
    if (version == 0) {
      return condition.matchesVersion(0, false);
    }
    Entry entry = entries.get(version);
    return (entry == null ? unobservedWrites : List.of(entry.write))
        .stream()
            .anyMatch(
                write ->
                    write.call().startMicros() <= endMicros
                        && condition.matchesVersion(version, !write.kind().isDelete()));
  }

  private void addObservation(Observation observation) {
    Document document = observation.document();
    if (!document.intact()) {
      violations.add(
          Violation.createViolation(
              Rule.WRONG_CONTENT, "the source is not the one that was written", observation));
    }
    Write write = writesById.get(document.writeId());
    if (write == null || write.call().startMicros() > observation.call().endMicros()) {
      violations.add(
          Violation.createViolation(
              Rule.WRONG_CONTENT, "no such write had been sent", observation));
    } else if (write.revision() == null && write.outcome() != Outcome.UNKNOWN) {
      violations.add(
          Violation.createViolation(
              Rule.FAILED_WRITE_APPLIED,
              "a read returned a write that was reported as not applied",
              write,
              observation));
    } else {
      addEntry(write, document.revision(), Rule.DIRTY_READ, observation);
    }
  }

  private void addEntry(Write write, Revision revision, Rule collisionRule, Object source) {
    Revision knownRevision = revisionsByWriteId.putIfAbsent(write.writeId(), revision);
    if (knownRevision == null) {
      Entry other = entries.putIfAbsent(revision.version(), new Entry(write, revision));
      if (other != null) {
        violations.add(
            Violation.createViolation(
                collisionRule,
                "two writes have version " + revision.version(),
                other.write,
                write,
                source));
      }
    } else if (!knownRevision.canBeSameWrite(revision)) {
      violations.add(
          Violation.createViolation(
              Rule.REPEATED_WRITE,
              "one write has " + knownRevision + " and " + revision,
              write,
              source));
    }
  }

  private void checkGaps() {
    long knownCount = 0;
    for (Entry entry : entries.values()) {
      long gapCount = entry.revision.version() - ++knownCount;
      long endMicros =
          entry.write.revision() == null ? Long.MAX_VALUE : entry.write.call().endMicros();
      long candidateCount =
          gapCount == 0
              ? 0
              : unobservedWrites.stream()
                  .filter(write -> write.call().startMicros() <= endMicros)
                  .count();
      if (gapCount > candidateCount) {
        violations.add(
            Violation.createViolation(
                Rule.REPEATED_WRITE,
                gapCount
                    + " earlier versions belong to no known write, but only "
                    + candidateCount
                    + " writes have an unknown outcome: a write was repeated, or a failed one was applied",
                entry));
        return;
      }
    }
  }

  /** The items of one request share its node and times, and their write IDs ascend. */
  private void checkBulkOrder() {
    Map<Call, Write> lastWritesByRequest = new HashMap<>();
    for (Entry entry : entries.values()) {
      Write previous = lastWritesByRequest.put(entry.write.call().withStatus(200, ""), entry.write);
      if (previous != null && previous.writeId() > entry.write.writeId()) {
        violations.add(
            Violation.createViolation(
                Rule.BULK_ORDER, "a later item has a lower version", entry.write, previous));
      }
    }
  }

  private void checkRetryableItems(List<Write> writes) {
    Map<Call, List<Write>> appliedWritesByRequest =
        writes.stream()
            .filter(write -> write.revision() != null)
            .collect(Collectors.groupingBy(write -> write.call().withStatus(200, "")));
    for (Write retryable : writes.stream().filter(write -> write.call().isRetryable()).toList()) {
      Call request = retryable.call().withStatus(200, "");
      for (Write later : appliedWritesByRequest.getOrDefault(request, List.of())) {
        if (later.writeId() > retryable.writeId()) {
          violations.add(
              Violation.createViolation(
                  Rule.RETRY_UNDOES_WRITE,
                  "an item has a retryable status, but a later one succeeded",
                  retryable,
                  later));
        }
      }
    }
  }

  private void checkPrecondition(Entry entry) {
    Write write = entry.write;
    StateCondition condition =
        (version, exists) ->
            write.outcome() != (exists ? Outcome.APPLIED_TO_ABSENT : Outcome.APPLIED_TO_EXISTING)
                && switch (write.kind()) {
                  case INDEX, DELETE -> true;
                  case CREATE -> !exists;
                  case UPDATE -> exists;
                  case NO_OP_UPDATE -> false;
                  case COMPARE_AND_SET -> version == write.expectedVersion();
                  case PUBLISH, REPUBLISH -> version == 0;
                  case SELL -> version == 1;
                };
    long previousVersion = entry.revision.version() - 1;
    Entry previous = entries.get(previousVersion);
    // checkGaps reports a gap that no write explains.
    boolean unexplainedGap = previousVersion > 0 && previous == null && unobservedWrites.isEmpty();
    if (!unexplainedGap && !maySatisfy(previousVersion, Long.MAX_VALUE, condition)) {
      violations.add(
          Violation.createViolation(
              Rule.WRONG_WRITE_RESULT,
              "the previous version contradicts the write's condition or result",
              Objects.toString(previous, "no known write of version " + previousVersion),
              entry));
    }
  }

  /**
   * A live reindex keeps versions, so the version of an outdated token can still be current. Only a
   * response names the index that executed a write; a read can return a copy of it.
   */
  private void checkTokenGeneration(Write write) {
    Revision revision = write.revision();
    if (write.kind() == WriteKind.COMPARE_AND_SET
        && revision != null
        && revision.generation() != write.expectedGeneration()) {
      violations.add(
          Violation.createViolation(
              Rule.WRONG_WRITE_RESULT,
              "a compare-and-set succeeded with a token from another index",
              write));
    }
  }

  /** A partial update must keep the fields of the last whole document. */
  private void checkMergedContent(Observation observation) {
    Entry base = entries.get(observation.document().revision().version());
    if (base == null || base.write.writeId() != observation.document().writeId()) {
      return;
    }
    while (base != null && base.write.kind() == WriteKind.UPDATE) {
      base = entries.get(base.revision.version() - 1);
    }
    if (base != null && base.write.writeId() != observation.document().baseWriteId()) {
      violations.add(
          Violation.createViolation(
              Rule.WRONG_CONTENT,
              "baseWriteId is not that of the last whole document",
              base,
              observation));
    }
  }
}
