package wulan.api.aggregation;

import org.jspecify.annotations.Nullable;

/**
 * The field that an aggregation reads.
 *
 * @param missing the value of a document that has none
 * @param format a date or decimal pattern for {@code key_as_string} and {@code value_as_string}
 * @param unmappedKind the {@code value_type}, which applies in an index that does not map the field
 */
public record ValueSource(
    String field,
    @Nullable Object missing,
    @Nullable String format,
    @Nullable String timeZone,
    ValueFormat.@Nullable Kind unmappedKind,
    @Nullable GeoFunction geoFunction) {
  public ValueSource withGeoFunction(GeoFunction function) {
    return new ValueSource(field, missing, format, timeZone, unmappedKind, function);
  }
}
