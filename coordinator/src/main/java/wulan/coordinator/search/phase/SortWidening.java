package wulan.coordinator.search.phase;

import java.util.List;
import org.jspecify.annotations.Nullable;
import wulan.api.aggregation.Aggregation;
import wulan.api.aggregation.AggregationType;
import wulan.api.search.HitsRequest;
import wulan.api.search.SearchBody;
import wulan.api.search.SortKey;
import wulan.coordinator.search.routing.SearchTargets;
import wulan.runtime.codec.Feature;
import wulan.state.mapping.FieldMapping;
import wulan.state.mapping.FieldType;
import wulan.state.mapping.Mapping;

/**
 * A document without a value sorts by the extreme of its index's type. That of a 32-bit integer is
 * an ordinary value in an index with a wider type, so a search of both converts all values to one
 * type.
 */
final class SortWidening {
  private SortWidening() {}

  static SearchBody widenKeys(SearchBody body, SearchTargets targets, int formatVersion) {
    return targets.indices().size() < 2
        ? body
        : body.withHits(widenKeys(body.hits(), targets, formatVersion))
            .withAggregations(widenKeys(body.aggregations(), targets, formatVersion));
  }

  private static List<Aggregation> widenKeys(
      List<Aggregation> aggregations, SearchTargets targets, int formatVersion) {
    return aggregations.stream()
        .map(
            aggregation ->
                new Aggregation(
                    aggregation.name(),
                    aggregation.type() instanceof AggregationType.TopHits(HitsRequest hits)
                        ? new AggregationType.TopHits(widenKeys(hits, targets, formatVersion))
                        : aggregation.type(),
                    widenKeys(aggregation.children(), targets, formatVersion),
                    aggregation.meta()))
        .toList();
  }

  private static HitsRequest widenKeys(HitsRequest hits, SearchTargets targets, int formatVersion) {
    return new HitsRequest(
        hits.from(),
        hits.size(),
        hits.sort().stream().map(key -> widenKey(key, targets, formatVersion)).toList(),
        hits.trackScores(),
        hits.fetch());
  }

  private static SortKey widenKey(SortKey key, SearchTargets targets, int formatVersion) {
    if (key instanceof SortKey.Nested nested) {
      return new SortKey.Nested(
          widenKey(nested.key(), targets, formatVersion), nested.path(), nested.filter());
    }
    if (!(key instanceof SortKey.Field field) || field.numericType() != null) {
      return key;
    }
    boolean hasIntegers = false;
    boolean hasLongs = false;
    boolean hasFloats = false;
    for (SearchTargets.Index index : targets.indices()) {
      FieldType type = findType(index.metadata().mapping(), field);
      if (type == null || !type.hasSortableLongs()) {
        return key;
      }
      boolean isLong = type == FieldType.LONG || type == FieldType.DATE;
      hasLongs |= isLong;
      hasFloats |= type.isFloatingPoint();
      hasIntegers |= !isLong && !type.isFloatingPoint();
    }
    // Neither type holds all longs and all floats.
    String numericType = !hasFloats ? "long" : hasLongs ? SortKey.Field.WIDENED_INTEGERS : "double";
    return !hasIntegers
            || !(hasLongs || hasFloats)
            || (hasLongs && hasFloats && !Feature.WIDENED_SORT_INTEGERS.isEnabled(formatVersion))
        ? key
        : new SortKey.Field(
            field.field(),
            field.descending(),
            field.mode(),
            field.missing(),
            field.unmappedType(),
            numericType);
  }

  private static @Nullable FieldType findType(Mapping mapping, SortKey.Field key) {
    FieldMapping field = ClientSortValues.findField(mapping, key.field());
    if (field != null) {
      return field.type();
    }
    return key.unmappedType() == null ? null : FieldType.findByName(key.unmappedType());
  }
}
