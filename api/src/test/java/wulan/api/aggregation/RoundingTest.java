package wulan.api.aggregation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RoundingTest {
  private static final long HOUR_MILLIS = 3_600_000;

  /** An hour starts when the local clock shows a full hour, or skips one. */
  @ParameterizedTest
  @CsvSource({
    "Australia/Lord_Howe, 2026-04-04T15:00:00Z",
    "Australia/Lord_Howe, 2026-10-03T15:30:00Z",
    "America/Caracas, 2007-12-09T07:00:00Z",
    "America/Caracas, 2016-05-01T07:00:00Z",
    "Asia/Kathmandu, 1985-12-31T18:30:00Z",
    "Pacific/Chatham, 2026-04-04T14:00:00Z",
    "Pacific/Chatham, 2026-09-26T14:00:00Z",
    "Europe/Berlin, 2026-10-25T01:00:00Z"
  })
  void hourlyBucketsFollowTheLocalClockAcrossItsChange(ZoneId zone, Instant transition) {
    assertThat(zone.getRules().nextTransition(transition.minusSeconds(1)).getInstant())
        .isEqualTo(transition);
    Rounding rounding = new Rounding.Date(null, HOUR_MILLIS, 0, zone.getId());
    double expectedKey = rounding.getKey((double) (transition.toEpochMilli() - 3 * HOUR_MILLIS));

    for (int minute = -179; minute <= 180; minute++) {
      Instant instant = transition.plus(minute, ChronoUnit.MINUTES);
      double millis = (double) instant.toEpochMilli();
      LocalDateTime time = LocalDateTime.ofInstant(instant, zone);
      LocalDateTime previousTime = LocalDateTime.ofInstant(instant.minusSeconds(60), zone);
      if (time.getMinute() == 0 || time.truncatedTo(ChronoUnit.HOURS).isAfter(previousTime)) {
        assertThat(rounding.getNextKey(expectedKey)).as("key after %s", time).isEqualTo(millis);
        expectedKey = millis;
      }
      assertThat(rounding.getKey(millis)).as("key of %s", time).isEqualTo(expectedKey);
    }
  }
}
