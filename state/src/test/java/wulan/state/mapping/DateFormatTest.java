package wulan.state.mapping;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.code_intelligence.jazzer.junit.FuzzTest;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.LongRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.runtime.Json;
import wulan.runtime.WulanException;

class DateFormatTest {
  private static final long NOW_MILLIS = Instant.parse("2025-06-18T20:30:15.250Z").toEpochMilli();

  @ParameterizedTest
  @CsvSource({
    "strict_date_optional_time||epoch_millis, 2025, 2025-01-01T00:00:00Z",
    "strict_date_optional_time||epoch_millis, 2025-06-01T08:30+0700, 2025-06-01T01:30:00Z",
    "strict_date_optional_time||epoch_millis, 1748766600000, 2025-06-01T08:30:00Z",
    "date_optional_time, 2025-6-1T8, 2025-06-01T08:00:00Z",
    "epoch_second, 1748766600.5, 2025-06-01T08:30:00.500Z",
    "basic_date_time, 20250601T083000.120+0700, 2025-06-01T01:30:00.120Z",
    "week_date, 2025-W01-1, 2024-12-30T00:00:00Z",
    "dd/MM/yyyy||yyyy-MM-dd HH:mm:ss, 2025-06-01 08:30:00, 2025-06-01T08:30:00Z",
    "yyyy-MM, 2025-06, 2025-06-01T00:00:00Z",
    "date_optional_time||yyyyMMdd, 20260301, 2026-03-01T00:00:00Z",
    "date_optional_time||basic_date_time_no_millis, 20260301T101500Z, 2026-03-01T10:15:00Z",
    "year||yyyyMM, 202603, 2026-03-01T00:00:00Z",
    "date_optional_time||epoch_second, 999999999, 2001-09-09T01:46:39Z",
    "strict_date_optional_time||epoch_millis, -86400000, 1969-12-31T00:00:00Z",
    "strict_date_optional_time, -123456-01-01, -123456-01-01T00:00:00Z",
    "strict_date_optional_time, 1920-01-01T00:00:00+07:07:12, 1919-12-31T16:52:48Z",
    "date_time_no_millis, 1920-01-01T00:00:00+07:07:12, 1919-12-31T16:52:48Z",
    "strictDateOptionalTime, 2026-03-01, 2026-03-01T00:00:00Z",
    "basicTTime, T101010.000Z, 1970-01-01T10:10:10Z",
    "epoch_micros, 1772323200123456, 2026-03-01T00:00:00.123Z",
    "epoch_micros, -1001, 1969-12-31T23:59:59.998Z",
    "weekyear_week, 2026-W9, 2026-02-23T00:00:00Z",
    "strict_weekyear, 2027, 2027-01-04T00:00:00Z"
  })
  void parsesFormats(String pattern, String text, Instant expected) {
    assertThat(DateFormat.compilePattern(pattern).parseMillis(text))
        .isEqualTo(expected.toEpochMilli());
  }

  @ParameterizedTest
  @CsvSource({
    "epoch_micros, Z, 2026-03-01T00:00:00.123Z, 1772323200123000",
    "weekyear_week, Z, 2026-03-01T00:00:00Z, 2026-W09",
    "date_time_no_millis, Asia/Jakarta, 1919-12-31T16:52:48Z, 1920-01-01T00:00:00+07:07:12"
  })
  void printsFormats(String pattern, ZoneId zone, Instant instant, String expected) {
    assertThat(DateFormat.compilePattern(pattern).formatMillis(instant.toEpochMilli(), zone))
        .isEqualTo(expected);
  }

  @Test
  void printsWithThePrintFormatOfAField() {
    DateFormat format =
        Mapping.EMPTY
            .mergePatch(
                Json.parseJson(
                    """
                    {"properties": {"d": {"type": "date", "format": "yyyy/MM/dd", "print_format": "dd.MM.yyyy"}}}"""))
            .getField("d")
            .getDateFormat(3);
    assertThat(format.formatMillis(format.parseMillis("2026/03/01"))).isEqualTo("01.03.2026");
  }

  @Test
  void parsesLocalizedMonthNames() {
    assertThat(DateFormat.compilePattern("d MMMM yyyy", "id_ID").parseMillis("17 Agustus 2025"))
        .isEqualTo(Instant.parse("2025-08-17T00:00:00Z").toEpochMilli());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "2025-02-30",
        "2025-02-30T00:00:00Z",
        "2025-6-1",
        "01/06/2025",
        "2025-06-01T08:30:61Z",
        "2025-06-01T08:30:0112"
      })
  void namesTheValueAndFormatOfAnInvalidDate(String text) {
    assertThatThrownBy(() -> DateFormat.DEFAULT.parseMillis(text))
        .hasMessageContaining("[" + text + "] with format [" + DateFormat.DEFAULT_PATTERN + "]");
  }

  @Property
  void agreesWithJavaTime(
      @ForAll @LongRange(min = -60_000_000_000L, max = 250_000_000_000L) long seconds,
      @ForAll @IntRange(max = 999_999_999) int nanos,
      @ForAll @IntRange(min = -1080, max = 1080) int offsetMinutes) {
    OffsetDateTime time =
        Instant.ofEpochSecond(seconds, nanos)
            .atOffset(ZoneOffset.ofTotalSeconds(offsetMinutes * 60));
    long millis = time.toInstant().toEpochMilli();
    assertThat(DateFormat.DEFAULT.parseMillis(DateTimeFormatter.ISO_OFFSET_DATE_TIME.format(time)))
        .isEqualTo(millis);
    assertThat(
            DateFormat.DEFAULT.parseMillis(
                DateFormat.DEFAULT.formatMillis(millis, time.getOffset())))
        .isEqualTo(millis);
  }

  @ParameterizedTest
  @CsvSource({
    "now-7d/d, Z, false, 2025-06-11T00:00:00Z",
    "now/d, Asia/Jakarta, false, 2025-06-18T17:00:00Z",
    "now/w, Z, true, 2025-06-22T23:59:59.999Z",
    "2025-01-31||+1M, Z, true, 2025-02-28T00:00:00Z",
    "2025-06-01, +07:00, true, 2025-06-01T16:59:59.999Z",
    "2025-06-01T08:30, Z, true, 2025-06-01T08:30:59.999Z"
  })
  void evaluatesDateMath(String text, ZoneId zone, boolean roundUp, Instant expected) {
    assertThat(DateMath.parseMillis(text, DateFormat.DEFAULT, NOW_MILLIS, zone, roundUp))
        .isEqualTo(expected.toEpochMilli());
  }

  static Stream<byte[]> listFuzzSeeds() {
    return Stream.of(
            "now-1d/d",
            "now+99999999999y",
            "now/2d",
            "pHH:pmss\n1",
            "2025-06-01T08:30:01.5+07:00||-1M/w",
            "-1.5||+",
            "yyyy-'W'ww[ HH]||epoch_second\n2025-W03 04",
            "basic_week_date_time\n2025W011T000000.0Z||/y")
        .map(text -> text.getBytes(UTF_8));
  }

  /** The input is an expression, optionally preceded by a line with a format. */
  @MethodSource("listFuzzSeeds")
  @FuzzTest
  void failsOnlyWithStatus400(byte[] input) {
    String[] lines = new String(input, UTF_8).split("\n", 2);
    try {
      DateFormat format =
          lines.length == 2 ? DateFormat.compilePattern(lines[0]) : DateFormat.DEFAULT;
      ZoneId zone = ZoneId.of("Europe/Berlin");
      format.formatMillis(
          DateMath.parseMillis(
              lines[lines.length - 1], format, NOW_MILLIS, zone, input.length % 2 == 0),
          zone);
    } catch (WulanException failure) {
      assertThat(failure.getFailure().status()).isEqualTo(400);
    }
  }
}
