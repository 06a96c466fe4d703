package wulan.rest.cat;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import wulan.rest.admin.AdminContext;
import wulan.rest.admin.CopyStatsTable;
import wulan.rest.admin.CopyView;
import wulan.rest.http.RestRequest;
import wulan.runtime.Callback;

/** Cell values and columns that several tables share. */
final class CatValues {
  private static final DateTimeFormatter CLOCK_TIME =
      DateTimeFormatter.ofPattern("HH:mm:ss").withZone(ZoneOffset.UTC);
  private static final DateTimeFormatter DATE_TIME =
      DateTimeFormatter.ofPattern("uuuu-MM-dd'T'HH:mm:ss.SSS'Z'").withZone(ZoneOffset.UTC);

  private CatValues() {}

  /** Returns null for a null {@code source}, and else the result of {@code getter}. */
  static <S> @Nullable Object mapNullable(
      @Nullable S source, Function<S, @Nullable Object> getter) {
    return source == null ? null : getter.apply(source);
  }

  static BigDecimal computePercent(long part, long whole, int decimalCount) {
    return BigDecimal.valueOf(whole <= 0 ? 0 : 100.0 * part / whole)
        .setScale(decimalCount, RoundingMode.HALF_UP);
  }

  static String formatDateTime(long epochMillis) {
    return DATE_TIME.format(Instant.ofEpochMilli(epochMillis));
  }

  /**
   * Returns {@code columns} behind the two columns of the request time, unless {@code ts=false}.
   */
  static <R> List<CatColumn<R>> prependTimeColumns(
      AdminContext context, RestRequest request, List<CatColumn<R>> columns) {
    Instant now = Instant.ofEpochMilli(context.getScheduler().getWallMillis());
    List<CatColumn<R>> allColumns = new ArrayList<>();
    if (request.getBoolean("ts", true)) {
      allColumns.add(
          CatColumn.createColumn(
              "epoch,t,time", "seconds since 1970-01-01", _ -> now.getEpochSecond()));
      allColumns.add(
          CatColumn.createColumn(
              "timestamp,ts,hms,hhmmss", "time of day in UTC", _ -> CLOCK_TIME.format(now)));
    }
    allColumns.addAll(columns);
    return allColumns;
  }

  /** Passes on {@code buildRows} of the statistics of {@code copies}, fetched if {@code needed}. */
  static <R> void loadWithCopyStats(
      AdminContext context,
      List<CopyView> copies,
      boolean needed,
      Function<CopyStatsTable, List<R>> buildRows,
      Callback<List<R>> callback) {
    CopyStatsTable.fetchStats(
        context,
        needed ? copies : List.of(),
        callback.onResult(stats -> callback.onSuccess(buildRows.apply(stats))));
  }
}
