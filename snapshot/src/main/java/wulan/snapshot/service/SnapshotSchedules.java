package wulan.snapshot.service;

import static java.util.Objects.requireNonNull;

import com.cronutils.model.CronType;
import com.cronutils.model.definition.CronDefinitionBuilder;
import com.cronutils.model.time.ExecutionTime;
import com.cronutils.parser.CronParser;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import wulan.runtime.Ids;
import wulan.runtime.WulanException;
import wulan.snapshot.repository.SnapshotEntry;
import wulan.state.ClusterState;
import wulan.state.backup.BackupState;
import wulan.state.backup.SnapshotOwner;
import wulan.state.backup.SnapshotPolicy;

/** When a {@link SnapshotPolicy} takes a snapshot, and which of its snapshots it deletes. */
public final class SnapshotSchedules {
  private static final CronParser CRON_PARSER =
      new CronParser(CronDefinitionBuilder.instanceDefinitionFor(CronType.UNIX));

  /** The parser reads {@code SUN} as 7, but a range from it to another day must start at 0. */
  private static final Pattern SUNDAY_RANGE_START =
      Pattern.compile("\\bSUN-(?!SUN|7)", Pattern.CASE_INSENSITIVE);

  private static final DateTimeFormatter NAME_FORMAT =
      DateTimeFormatter.ofPattern("uuuu-MM-dd-HHmmss", Locale.ROOT);

  /** A last start that is this far in the future was recorded while the clock was wrong. */
  private static final long MAX_CLOCK_SKEW_MILLIS = 600_000;

  /**
   * Bounds what one cleanup deletes by age. A clock that stays ahead makes every snapshot look old.
   */
  private static final int MAX_AGED_COUNT = 2;

  private SnapshotSchedules() {}

  /** Returns the first scheduled time after the last start, or throws a 400 if there is none. */
  public static long computeNextStartMillis(SnapshotPolicy policy) {
    try {
      return ExecutionTime.forCron(
              CRON_PARSER.parse(SUNDAY_RANGE_START.matcher(policy.cron()).replaceAll("0-")))
          .nextExecution(toPolicyTime(policy, policy.lastStartMillis()))
          .orElseThrow(() -> new IllegalArgumentException("it matches no date"))
          .toInstant()
          .toEpochMilli();
    } catch (IllegalArgumentException | DateTimeException exception) {
      throw WulanException.createIllegalArgument(
          "invalid schedule [%s] in time zone [%s]: %s"
              .formatted(policy.cron(), policy.timeZone(), exception.getMessage()));
    }
  }

  static boolean isDue(SnapshotPolicy policy, long nowMillis) {
    try {
      return policy.lastStartMillis() > nowMillis + MAX_CLOCK_SKEW_MILLIS
          || computeNextStartMillis(policy) <= nowMillis;
    } catch (WulanException _) {
      return false; // This node's time zone database lacks the zone; reading the policy says so.
    }
  }

  static String formatSnapshotName(SnapshotPolicy policy, long nowMillis, long runId) {
    return policy.name()
        + "-"
        + NAME_FORMAT.format(Instant.ofEpochMilli(nowMillis).atZone(ZoneId.of("UTC")))
        + "-"
        + Ids.formatId(runId);
  }

  /**
   * Returns the snapshots that the policies of {@code state} no longer retain. A snapshot without
   * an index expires only others without one, so it never replaces a snapshot that has data.
   */
  static List<SnapshotEntry> listExpired(
      ClusterState state, String repository, List<SnapshotEntry> snapshots) {
    List<SnapshotEntry> expired = new ArrayList<>();
    for (SnapshotPolicy policy : state.backups().policies().values()) {
      if (!policy.spec().repository().equals(repository)) {
        continue;
      }
      Map<Boolean, List<SnapshotEntry>> entriesByStarted =
          snapshots.stream()
              .filter(
                  entry ->
                      entry.clusterUuid() == SnapshotOwner.getId(state)
                          && policy.name().equals(entry.policyName()))
              .collect(
                  Collectors.partitioningBy(
                      entry -> policy.hasStarted(entry.runId(), entry.startMillis())));
      List<SnapshotEntry> scheduled = requireNonNull(entriesByStarted.get(true));
      long lastRetainedSequence =
          findLastRetainedSequence(scheduled, requireNonNull(entriesByStarted.get(false)));
      Predicate<SnapshotEntry> isExclusive = entry -> entry.sequence() > lastRetainedSequence;
      Predicate<SnapshotEntry> hasIndex = entry -> !entry.indices().isEmpty();
      expired.addAll(
          applyRetention(state, policy, scheduled.stream().filter(hasIndex).toList(), isExclusive));
      expired.addAll(applyRetention(state, policy, scheduled, hasIndex.negate().and(isExclusive)));
    }
    return expired;
  }

  /**
   * Returns the sequence up to which no snapshot of {@code own} expires, or -1. A cluster on copied
   * data directories has started those of {@code foreign}, and also owns the ones before them. The
   * next one of {@code own} stays too, because that cluster finds the same boundary by it.
   */
  private static long findLastRetainedSequence(
      List<SnapshotEntry> own, List<SnapshotEntry> foreign) {
    if (foreign.isEmpty()) {
      return -1;
    }
    long forkSequence = foreign.getFirst().sequence();
    return own.stream()
        .mapToLong(SnapshotEntry::sequence)
        .filter(sequence -> sequence > forkSequence)
        .findFirst()
        .orElse(forkSequence);
  }

  /**
   * Returns those of {@code snapshots} that exceed the limits of {@code policy} and match {@code
   * isDeletable}. Only those before the latest successful snapshot expire, so failures never
   * replace the last good one. Their age counts up to the start of the snapshot before that one, so
   * one wrong clock reading expires none.
   */
  private static List<SnapshotEntry> applyRetention(
      ClusterState state,
      SnapshotPolicy policy,
      List<SnapshotEntry> snapshots,
      Predicate<SnapshotEntry> isDeletable) {
    List<SnapshotEntry> latestFirst =
        snapshots.reversed().stream()
            .dropWhile(entry -> entry.getState() != SnapshotEntry.State.SUCCESS)
            .toList();
    long referenceMillis =
        latestFirst.stream().limit(2).mapToLong(SnapshotEntry::startMillis).min().orElse(0);
    List<SnapshotEntry> surplus = new ArrayList<>();
    List<SnapshotEntry> aged = new ArrayList<>();
    int newerCount = 0;
    for (SnapshotEntry entry : latestFirst) {
      if (entry.getState() == SnapshotEntry.State.IN_PROGRESS
          || BackupState.findRunningRestore(state, entry.runId()) != null) {
        continue;
      } else if (newerCount >= policy.maxCount()) {
        surplus.add(entry);
      } else if (newerCount >= policy.minCount()
          && referenceMillis - entry.startMillis() > policy.maxAgeMillis()) {
        aged.add(entry);
      }
      newerCount += entry.getState() == SnapshotEntry.State.SUCCESS ? 1 : 0;
    }
    return Stream.concat(
            surplus.stream().filter(isDeletable),
            aged.reversed().stream().filter(isDeletable).limit(MAX_AGED_COUNT))
        .toList();
  }

  private static ZonedDateTime toPolicyTime(SnapshotPolicy policy, long millis) {
    return Instant.ofEpochMilli(millis).atZone(ZoneId.of(policy.timeZone()));
  }
}
