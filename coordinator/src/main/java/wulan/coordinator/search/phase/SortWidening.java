package wulan.coordinator.search.phase;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import wulan.api.aggregation.Aggregation;
import wulan.api.aggregation.AggregationType;
import wulan.api.page.Composition;
import wulan.api.page.PageCursor;
import wulan.api.page.Promotion;
import wulan.api.search.Hit;
import wulan.api.search.HitComparator;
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
 * an ordinary value in an index with a wider type, so a search of both converts the integers to
 * longs. A position from a search of other indices can have either extreme.
 */
final class SortWidening {
  /** How a sort key treats the 32-bit integers of the searched indices. */
  enum IntegerWidth {
    /** No index has such integers, or the key converts them itself. */
    NONE,
    NARROW,
    WIDENED
  }

  private SortWidening() {}

  /** Release 0.4.0 widens no key, and all pages of one result list need the same order. */
  static boolean isEnabled(SearchBody body, int formatVersion) {
    PageCursor cursor = body.composition() == null ? null : body.composition().cursor();
    return Feature.WIDENED_SORT_INTEGERS.isEnabled(formatVersion)
        && (cursor == null || !cursor.isFromEarlierFormat());
  }

  static SearchBody widenKeys(SearchBody body, SearchTargets targets, int formatVersion) {
    List<SearchTargets.Index> indices = targets.indices();
    if (indices.size() < 2 || !isEnabled(body, formatVersion)) {
      return body;
    }
    SearchBody widened =
        body.withHits(widenKeys(body.hits(), indices))
            .withAggregations(widenAggregations(body.aggregations(), indices));
    Composition composition = body.composition();
    if (composition == null) {
      return widened;
    }
    Promotion promotion = composition.promotion();
    if (promotion != null) {
      composition =
          composition.withPromotion(
              new Promotion(
                  promotion.query(),
                  widenKeys(promotion.sort(), indices),
                  promotion.positions(),
                  promotion.period()));
    }
    PageCursor cursor = composition.cursor();
    if (cursor != null) {
      composition = composition.withCursor(widenCursor(cursor, body.hits().sort(), indices));
    }
    return widened.withComposition(composition);
  }

  /** Returns the 32-bit sort value of a missing value, or null if {@code key} has a substitute. */
  static @Nullable Long findMissingInteger(SortKey key) {
    Long missingLong = HitComparator.findMissingLong(key);
    if (missingLong == null) {
      return null;
    }
    return (long) (missingLong > 0 ? Integer.MAX_VALUE : Integer.MIN_VALUE);
  }

  static IntegerWidth computeWidth(SortKey key, List<SearchTargets.Index> indices) {
    if (key instanceof SortKey.Nested nested) {
      return computeWidth(nested.key(), indices);
    }
    if (!(key instanceof SortKey.Field field)
        || field.numericType() != null
        || field.mode() == SortKey.Mode.SUM) {
      return IntegerWidth.NONE;
    }
    boolean hasIntegers = false;
    boolean hasWiderTypes = false;
    for (SearchTargets.Index index : indices) {
      FieldType type = findType(index.metadata().mapping(), field);
      // An index without the field fails, and a partial result has the hits of the others.
      if (type == null) {
        continue;
      } else if (!type.hasSortableLongs()) {
        return IntegerWidth.NONE;
      }
      boolean isWider = type == FieldType.LONG || type == FieldType.DATE || type.isFloatingPoint();
      hasWiderTypes |= isWider;
      hasIntegers |= !isWider;
    }
    if (!hasIntegers) {
      return IntegerWidth.NONE;
    }
    return hasWiderTypes ? IntegerWidth.WIDENED : IntegerWidth.NARROW;
  }

  /** Converts a missing integer in the position if only an index that is new to it is wider. */
  private static PageCursor widenCursor(
      PageCursor cursor, List<SortKey> sort, List<SearchTargets.Index> indices) {
    PageCursor.Origin origin = cursor.origin();
    Hit last = cursor.organic().lastHit();
    if (origin == null
        || last == null
        || last.sortValues().size() != sort.size()
        || origin.indexHashes().size() == indices.size()) {
      return cursor;
    }
    List<SearchTargets.Index> earlierIndices =
        indices.stream().filter(index -> origin.containsIndex(index.metadata().uuid())).toList();
    List<@Nullable Object> values = new ArrayList<>(last.sortValues());
    for (int i = 0; i < values.size(); i++) {
      SortKey key = sort.get(i);
      if (values.get(i) instanceof Long value
          && value.equals(findMissingInteger(key))
          && computeWidth(key, earlierIndices) == IntegerWidth.NARROW
          && computeWidth(key, indices) == IntegerWidth.WIDENED) {
        values.set(i, HitComparator.findMissingLong(key));
      }
    }
    return new PageCursor(
        cursor.offset(),
        new PageCursor.Position(
            last.withSortValues(values), cursor.organic().depth(), cursor.organic().tiedHits()),
        cursor.promoted(),
        origin);
  }

  private static List<Aggregation> widenAggregations(
      List<Aggregation> aggregations, List<SearchTargets.Index> indices) {
    return aggregations.stream()
        .map(
            aggregation ->
                new Aggregation(
                    aggregation.name(),
                    aggregation.type() instanceof AggregationType.TopHits(HitsRequest hits)
                        ? new AggregationType.TopHits(widenKeys(hits, indices))
                        : aggregation.type(),
                    widenAggregations(aggregation.children(), indices),
                    aggregation.meta()))
        .toList();
  }

  private static HitsRequest widenKeys(HitsRequest hits, List<SearchTargets.Index> indices) {
    return new HitsRequest(
        hits.from(),
        hits.size(),
        widenKeys(hits.sort(), indices),
        hits.trackScores(),
        hits.fetch());
  }

  private static List<SortKey> widenKeys(List<SortKey> sort, List<SearchTargets.Index> indices) {
    return sort.stream()
        .map(key -> computeWidth(key, indices) == IntegerWidth.WIDENED ? widenKey(key) : key)
        .toList();
  }

  private static SortKey widenKey(SortKey key) {
    return switch (key) {
      case SortKey.Nested nested ->
          new SortKey.Nested(widenKey(nested.key()), nested.path(), nested.filter());
      case SortKey.Field field ->
          new SortKey.Field(
              field.field(),
              field.descending(),
              field.mode(),
              field.missing(),
              field.unmappedType(),
              SortKey.Field.WIDENED_INTEGERS);
      default -> key;
    };
  }

  private static @Nullable FieldType findType(Mapping mapping, SortKey.Field key) {
    FieldMapping field = ClientSortValues.findField(mapping, key.field());
    if (field != null) {
      return field.type();
    }
    return key.unmappedType() == null ? null : FieldType.findByName(key.unmappedType());
  }
}
