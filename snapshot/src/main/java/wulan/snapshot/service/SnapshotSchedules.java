package wulan.snapshot.service;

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
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import wulan.runtime.Ids;
import wulan.runtime.WulanException;
import wulan.snapshot.repository.SnapshotEntry;
import wulan.state.ClusterState;
import wulan.state.backup.BackupState;
import wulan.state.backup.SnapshotPolicy;

/** When a {@link SnapshotPolicy} takes a snapshot, and which of its snapshots expire. */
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
   * Returns when the last complete snapshot of {@code policy} becomes old: the second scheduled
   * time after its start, or after the policy's last start if no snapshot has completed.
   */
  public static long computeOverdueMillis(SnapshotPolicy policy) {
    return computeLaterStartMillis(
        policy,
        policy.lastSuccessMillis() > 0 ? policy.lastSuccessMillis() : policy.lastStartMillis(),
        2);
  }

  /**
   * Returns the {@code count}-th scheduled time after {@code millis}, or {@link Long#MAX_VALUE}.
   */
  public static long computeLaterStartMillis(SnapshotPolicy policy, long millis, int count) {
    long startMillis = millis;
    try {
      for (int index = 0; index < count; index++) {
        startMillis = computeNextStartMillis(policy.withLastStart(startMillis, null));
      }
      return startMillis;
    } catch (WulanException _) {
      return Long.MAX_VALUE; // As in isDue, the policy then starts no snapshot.
    }
  }

  /**
   * Returns those of {@code scheduled}, the snapshots of {@code policy}, that it no longer retains.
   * A snapshot without an index expires only others without one, so it never replaces a snapshot
   * that has data.
   */
  static List<SnapshotEntry> listExpired(
      ClusterState state, SnapshotPolicy policy, List<SnapshotEntry> scheduled) {
    Predicate<SnapshotEntry> hasIndex = entry -> !entry.indices().isEmpty();
    return Stream.concat(
            applyRetention(state, policy, scheduled.stream().filter(hasIndex).toList()).stream(),
            applyRetention(state, policy, scheduled).stream().filter(hasIndex.negate()))
        .toList();
  }

  /**
   * Returns those of {@code snapshots} that exceed the limits of {@code policy}. Only those before
   * the latest successful snapshot expire, so failures never replace the last good one. Their age
   * counts up to the start of the snapshot before that one, so one wrong clock reading expires
   * none.
   */
  private static List<SnapshotEntry> applyRetention(
      ClusterState state, SnapshotPolicy policy, List<SnapshotEntry> snapshots) {
    List<SnapshotEntry> latestFirst =
        snapshots.reversed().stream()
            .dropWhile(entry -> entry.getState() != SnapshotEntry.State.SUCCESS)
            .toList();
    long referenceMillis =
        latestFirst.stream().limit(2).mapToLong(SnapshotEntry::startMillis).min().orElse(0);
    List<SnapshotEntry> expired = new ArrayList<>();
    int newerCount = 0;
    for (SnapshotEntry entry : latestFirst) {
      if (entry.getState() == SnapshotEntry.State.IN_PROGRESS
          || BackupState.findRunningRestore(state, entry.runId()) != null) {
        continue;
      } else if (newerCount >= policy.maxCount()
          || (newerCount >= policy.minCount()
              && referenceMillis - entry.startMillis() > policy.maxAgeMillis())) {
        expired.add(entry);
      }
      newerCount += entry.getState() == SnapshotEntry.State.SUCCESS ? 1 : 0;
    }
    return expired;
  }

  private static ZonedDateTime toPolicyTime(SnapshotPolicy policy, long millis) {
    return Instant.ofEpochMilli(millis).atZone(ZoneId.of(policy.timeZone()));
  }
}
