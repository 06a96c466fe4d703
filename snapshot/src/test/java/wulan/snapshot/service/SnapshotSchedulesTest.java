package wulan.snapshot.service;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.StringJoiner;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import wulan.runtime.Json;
import wulan.state.backup.SnapshotPolicy;
import wulan.state.backup.SnapshotSpec;

class SnapshotSchedulesTest {
  private static final long SATURDAY_NOON_MILLIS =
      Instant.parse("2026-01-31T12:00:00Z").toEpochMilli();

  @ParameterizedTest
  @CsvSource({
    "SUN-SAT, 1 2 3 4 5 6 7 8",
    "sun-tue, 1 2 3 8 9 10 15 16",
    "'FRI,SUN-1', 1 2 6 8 9 13 15 16",
    "SUN-SAT/3, 1 4 7 8 11 14 15 18",
    "SUN-SUN, 1 8 15 22 1 8 15 22",
    "SUN-7, 1 8 15 22 1 8 15 22",
    "SAT-SUN, 1 7 8 14 15 21 22 28"
  })
  void schedulesEachDayOfARange(String daysOfWeek, String expectedDaysOfMonth) {
    StringJoiner daysOfMonth = new StringJoiner(" ");
    long startMillis = SATURDAY_NOON_MILLIS;
    for (int count = 0; count < 8; count++) {
      startMillis = SnapshotSchedules.computeNextStartMillis(createPolicy(daysOfWeek, startMillis));
      daysOfMonth.add(
          Integer.toString(
              Instant.ofEpochMilli(startMillis).atZone(ZoneOffset.UTC).getDayOfMonth()));
    }

    assertThat(daysOfMonth).hasToString(expectedDaysOfMonth);
  }

  private static SnapshotPolicy createPolicy(String daysOfWeek, long lastStartMillis) {
    SnapshotSpec spec =
        new SnapshotSpec("backups", List.of(), false, false, true, Json.createObject());
    return new SnapshotPolicy(
        "daily",
        "",
        spec,
        "0 3 * * " + daysOfWeek,
        "UTC",
        1,
        1,
        Long.MAX_VALUE,
        lastStartMillis,
        null);
  }
}
