package wulan.coordinator.search.phase;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import wulan.api.search.Hit;
import wulan.api.search.HitComparator;
import wulan.api.search.HitContent;
import wulan.api.search.SearchAfter;
import wulan.api.search.SearchResponse;
import wulan.api.search.SortKey;
import wulan.coordinator.search.SearchRequest;
import wulan.coordinator.search.phase.SortWidening.IntegerWidth;
import wulan.coordinator.search.routing.SearchTargets;
import wulan.runtime.Callback;
import wulan.runtime.Json;
import wulan.state.mapping.FieldMapping;
import wulan.state.mapping.FieldType;
import wulan.state.mapping.Mapping;

/**
 * Converts between the sort values of hits and those that a client sees, so that a value which
 * returns in {@code search_after} names the same position.
 *
 * @param hasMixedTypes whether a sort field has different numeric types in the searched indices.
 *     The float 4.9 and the double 4.9 differ, so floats are then shown with all their digits
 * @param seqNoBits the bits of the sequence number in a client's {@code _shard_doc}, which stays
 *     below 2^53 for clients whose numbers are doubles
 * @param widenedKeyIndices the keys that {@link SortWidening} widens. The extreme integer stands
 *     for a missing value there, as in a search of only integers, so an equal value is shown as a
 *     string
 * @param narrowKeyIndices the keys that have only 32-bit integers
 */
public record ClientSortValues(
    List<SortKey> sort,
    boolean hasMixedTypes,
    int seqNoBits,
    Set<Integer> widenedKeyIndices,
    Set<Integer> narrowKeyIndices) {
  private static final int DOUBLE_PRECISION_BITS = 53;
  private static final int HIT_SEQ_NO_BITS = SortKey.ShardDoc.SEQ_NO_BITS;

  public static ClientSortValues createConverter(
      SearchTargets targets, SearchRequest request, int formatVersion) {
    List<SortKey> sort = request.body().hits().sort();
    boolean hasMixedTypes = false;
    int seqNoBits = HIT_SEQ_NO_BITS;
    for (SortKey key : sort) {
      hasMixedTypes |= targets.indices().size() > 1 && countNumericTypes(targets, key) > 1;
      if (key instanceof SortKey.ShardDoc && !targets.shards().isEmpty()) {
        int ordinalBits =
            Integer.SIZE - Integer.numberOfLeadingZeros(targets.shards().getLast().getOrdinal());
        seqNoBits = Math.min(HIT_SEQ_NO_BITS, DOUBLE_PRECISION_BITS - ordinalBits);
      }
    }
    boolean convertsWidths =
        (targets.indices().size() > 1 || request.body().searchAfter() != null)
            && SortWidening.isEnabled(request.body(), formatVersion);
    return new ClientSortValues(
        sort,
        hasMixedTypes,
        seqNoBits,
        convertsWidths ? findKeyIndices(sort, targets, IntegerWidth.WIDENED) : Set.of(),
        convertsWidths ? findKeyIndices(sort, targets, IntegerWidth.NARROW) : Set.of());
  }

  private static Set<Integer> findKeyIndices(
      List<SortKey> sort, SearchTargets targets, IntegerWidth width) {
    return IntStream.range(0, sort.size())
        .filter(
            i ->
                HitComparator.findMissingLong(sort.get(i)) != null
                    && SortWidening.computeWidth(sort.get(i), targets.indices()) == width)
        .boxed()
        .collect(Collectors.toUnmodifiableSet());
  }

  private static boolean equalsAsDouble(@Nullable Object value, @Nullable Long extreme) {
    return value instanceof Number number
        && extreme != null
        && number.doubleValue() == extreme.doubleValue();
  }

  /** Returns whether a client could mistake {@code value} for a missing integer. */
  private boolean equalsMissingInteger(int keyIndex, @Nullable Object value) {
    return widenedKeyIndices.contains(keyIndex)
        && equalsAsDouble(value, SortWidening.findMissingInteger(sort.get(keyIndex)));
  }

  private static long countNumericTypes(SearchTargets targets, SortKey key) {
    if (key instanceof SortKey.Nested nested) {
      return countNumericTypes(targets, nested.key());
    }
    return key instanceof SortKey.Field field && field.numericType() == null
        ? targets.indices().stream()
            .map(index -> findValueType(index.metadata().mapping(), field.field()))
            .filter(Objects::nonNull)
            .distinct()
            .count()
        : 0;
  }

  /** Returns the field at {@code path}, or the target of an alias. */
  static @Nullable FieldMapping findField(Mapping mapping, @Nullable String path) {
    FieldMapping field = path == null ? null : mapping.getField(path);
    return field != null && field.type() == FieldType.ALIAS
        ? findField(mapping, field.findString("path"))
        : field;
  }

  /** Returns a name of the set of numbers that a field holds, or null if it is no number. */
  private static @Nullable String findValueType(Mapping mapping, String path) {
    FieldMapping field = findField(mapping, path);
    if (field == null) {
      return null;
    }
    FieldType type = field.type();
    if (type.isFloatingPoint()) {
      return type.getTypeName() + "/" + field.findParameter("scaling_factor");
    }
    return type.hasSortableLongs() ? FieldType.LONG.getTypeName() : null;
  }

  /** Returns {@code request} with its {@code search_after} in the terms of hits. */
  public SearchRequest convertRequest(SearchRequest request) {
    SearchAfter after = request.body().searchAfter();
    if (after == null || (isIdentity() && narrowKeyIndices.isEmpty())) {
      return request;
    }
    List<@Nullable Object> values = new ArrayList<>(after.sortValues());
    for (int i = 0; i < values.size(); i++) {
      Long missingLong = hasMixedTypes ? HitComparator.findMissingLong(sort.get(i)) : null;
      if (sort.get(i) instanceof SortKey.ShardDoc
          && String.valueOf(values.get(i)).matches("\\d{1,16}")) {
        long value = Long.parseLong(String.valueOf(values.get(i)));
        values.set(i, shiftOrdinal(value, seqNoBits, HIT_SEQ_NO_BITS));
      } else if (equalsMissingInteger(i, values.get(i))) {
        values.set(i, HitComparator.findMissingLong(sort.get(i)));
      } else if (narrowKeyIndices.contains(i)
          && equalsAsDouble(values.get(i), HitComparator.findMissingLong(sort.get(i)))) {
        values.set(i, SortWidening.findMissingInteger(sort.get(i)));
      } else if (missingLong != null
          && values.get(i) instanceof Double value
          && value.doubleValue() == missingLong.doubleValue()) {
        values.set(i, missingLong); // A client whose numbers are doubles has rounded it.
      }
    }
    return request.withBody(
        request
            .body()
            .withSearchAfter(
                hasMixedTypes && after.allowsRounding()
                    ? SearchAfter.ofExactValues(values)
                    : after.withValues(values)));
  }

  /** Returns a callback that passes responses with the client's values to {@code callback}. */
  public Callback<SearchResponse> convertResponses(Callback<SearchResponse> callback) {
    return isIdentity()
        ? callback
        : callback.onResult(
            response ->
                callback.onSuccess(
                    response.withHits(
                        response.hits().hits().stream().map(this::convertHit).toList())));
  }

  private boolean isIdentity() {
    return !hasMixedTypes && seqNoBits == HIT_SEQ_NO_BITS && widenedKeyIndices.isEmpty();
  }

  private Hit convertHit(Hit hit) {
    List<@Nullable Object> values = new ArrayList<>(hit.sortValues());
    for (int i = 0; i < values.size(); i++) {
      if (sort.get(i) instanceof SortKey.ShardDoc && values.get(i) instanceof Long value) {
        values.set(i, shiftOrdinal(value, HIT_SEQ_NO_BITS, seqNoBits));
      } else if (equalsMissingInteger(i, values.get(i))) {
        values.set(i, String.valueOf(SortWidening.findMissingInteger(sort.get(i))));
      } else if (hasMixedTypes
          && !(sort.get(i) instanceof SortKey.Score)
          && values.get(i) instanceof Float value) {
        values.set(i, value.doubleValue());
      }
    }
    return replaceFormattedNumbers(hit.withSortValues(values));
  }

  /** A hit that is also sorted by an IP address has all its sort values in its content. */
  private Hit replaceFormattedNumbers(Hit hit) {
    HitContent content = hit.content();
    JsonNode extras = content == null ? null : content.extras();
    if (content == null || extras == null || !extras.has("sort")) {
      return hit;
    }
    ObjectNode newExtras = extras.deepCopy();
    ArrayNode formattedValues = newExtras.withArrayProperty("sort");
    for (int i = 0; i < formattedValues.size(); i++) {
      if (hit.sortValues().get(i) instanceof Number || widenedKeyIndices.contains(i)) {
        formattedValues.set(i, Json.MAPPER.<JsonNode>valueToTree(hit.sortValues().get(i)));
      }
    }
    return hit.withContent(content.withExtras(newExtras));
  }

  private static long shiftOrdinal(long shardDoc, int oldSeqNoBits, int newSeqNoBits) {
    return ((shardDoc >>> oldSeqNoBits) << newSeqNoBits) + (shardDoc & ((1L << oldSeqNoBits) - 1));
  }
}
