package wulan.api.aggregation;

import org.jspecify.annotations.Nullable;
import wulan.api.script.Script;
import wulan.runtime.codec.Since;

/**
 * The field that an aggregation reads.
 *
 * @param missing the value of a document that has none
 * @param format a date or decimal pattern for {@code key_as_string} and {@code value_as_string}
 * @param unmappedKind the {@code value_type}, which applies in an index that does not map the
 *     field, and to a script without a field
 * @param script computes the values from a document if {@code field} is empty, and otherwise from
 *     each value of the field
 */
public record ValueSource(
    String field,
    @Nullable Object missing,
    @Nullable String format,
    @Nullable String timeZone,
    ValueFormat.@Nullable Kind unmappedKind,
    @Nullable GeoFunction geoFunction,
    @Since(4) @Nullable Script script) {
  /** Creates the source of a field without options. */
  public ValueSource(String field) {
    this(field, null, null, null, null, null, null);
  }

  public ValueSource withGeoFunction(GeoFunction function) {
    return new ValueSource(field, missing, format, timeZone, unmappedKind, function, script);
  }
}
