package wulan.engine.aggregation;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import wulan.api.aggregation.Aggregation;
import wulan.api.aggregation.AggregationResult;
import wulan.api.aggregation.AggregationType;
import wulan.api.aggregation.AggregationType.CompositeSource;
import wulan.api.aggregation.Bucket;
import wulan.api.aggregation.Rounding;
import wulan.api.aggregation.TermsRefinement;
import wulan.api.aggregation.ValueFormat;

/**
 * Computes {@code composite}. It keeps only the first {@code size} keys seen so far. A key that has
 * dropped out cannot return, so the counts of the remaining ones are complete.
 */
final class CompositeCollector implements BucketCollector {
  private final AggregationContext context;
  private final AggregationType.Composite type;
  private final CollectorGroup children;
  private final List<ValueReader> readers = new ArrayList<>();
  private final List<LongFunction<Object>> converters = new ArrayList<>();
  private final List<@Nullable Object> afterKey = new ArrayList<>();
  private final Map<Integer, NavigableMap<List<@Nullable Object>, Integer>> ordinalsByParent =
      new HashMap<>();
  private long[] counts = {};
  private int ordinalCount;

  CompositeCollector(
      AggregationContext context, AggregationType.Composite type, CollectorGroup children) {
    this.context = context;
    this.type = type;
    this.children = children;
    for (CompositeSource source : type.sources()) {
      ValueReader.Usage usage =
          switch (source.rounding()) {
            case null -> ValueReader.Usage.KEYS;
            case Rounding.Date _ -> ValueReader.Usage.DATES;
            case Rounding.Numeric _ -> ValueReader.Usage.NUMBERS;
          };
      readers.add(new ValueReader(context, source.source(), "composite", usage));
      converters.add(createConverter(source.rounding(), readers.getLast()));
      if (type.after() != null) {
        Object value = type.after().get(afterKey.size());
        afterKey.add(value == null ? null : parseAfterValue(source, readers.getLast(), value));
      }
    }
  }

  @Override
  public void beginSegment(Segment segment) throws IOException {
    readers.forEach(reader -> reader.beginSegment(segment));
    children.beginSegment(segment);
  }

  @Override
  public void collectBatch(DocumentBatch batch) throws IOException {
    int[] valueCounts = new int[readers.size()];
    int[] nextIndices = new int[readers.size()];
    for (int i = 0; i < valueCounts.length; i++) {
      valueCounts[i] = readers.get(i).readValues(batch);
    }
    for (int entry = 0; entry < batch.size; entry++) {
      List<Set<@Nullable Object>> valuesBySource = new ArrayList<>();
      long keyCount = 1;
      for (int i = 0; i < valueCounts.length; i++) {
        ValueReader reader = readers.get(i);
        Set<@Nullable Object> values = new HashSet<>(2);
        while (nextIndices[i] < valueCounts[i] && reader.entries[nextIndices[i]] == entry) {
          values.add(converters.get(i).apply(reader.values[nextIndices[i]++]));
        }
        if (values.isEmpty() && type.sources().get(i).missingBucket()) {
          values.add(null);
        }
        valuesBySource.add(values);
        keyCount *= values.size();
        if (keyCount > TermsRefinement.getMaxNodeSize()) {
          throw Aggregation.createTooManyBucketsFailure(keyCount);
        }
      }
      addKeys(batch, entry, valuesBySource, new ArrayList<>());
    }
    children.flushEntries();
  }

  @Override
  public AggregationResult buildResult(int parent) throws IOException {
    List<Bucket> buckets = new ArrayList<>();
    for (int ordinal : getOrdinals(parent).values()) {
      buckets.add(context.createBucket(0L, counts[ordinal], 0, children.buildResults(ordinal)));
    }
    return new AggregationResult.CompositeBuckets(
        readers.stream().map(reader -> reader.format).toList(),
        List.copyOf(getOrdinals(parent).keySet()),
        buckets);
  }

  /**
   * Adds a document to the bucket of each combination of its values that starts with {@code key}.
   */
  private void addKeys(
      DocumentBatch batch,
      int entry,
      List<Set<@Nullable Object>> valuesBySource,
      List<@Nullable Object> key) {
    if (key.size() < valuesBySource.size()) {
      for (Object value : valuesBySource.get(key.size())) {
        key.add(value);
        addKeys(batch, entry, valuesBySource, key);
        key.removeLast();
      }
      return;
    }
    NavigableMap<List<@Nullable Object>, Integer> ordinals = getOrdinals(batch.buckets[entry]);
    if ((!afterKey.isEmpty() && type.compareKeys(key, afterKey) <= 0)
        || (ordinals.size() == type.size() && type.compareKeys(key, ordinals.lastKey()) > 0)) {
      return;
    }
    Integer ordinal = ordinals.get(key);
    if (ordinal == null) {
      ordinal = ordinalCount++;
      counts = context.growArray(counts, ordinalCount);
      ordinals.put(new ArrayList<>(key), ordinal);
      if (ordinals.size() > type.size()) {
        ordinals.pollLastEntry();
      } else {
        context.reserveBytes(100 + 24L * key.size());
      }
    }
    counts[ordinal]++;
    children.addEntry(batch, entry, ordinal);
  }

  private NavigableMap<List<@Nullable Object>, Integer> getOrdinals(int parent) {
    return ordinalsByParent.computeIfAbsent(parent, _ -> new TreeMap<>(type::compareKeys));
  }

  private LongFunction<Object> createConverter(@Nullable Rounding rounding, ValueReader reader) {
    if (rounding == null) {
      return reader::toKey;
    }
    RoundingCache keys = new RoundingCache(context, rounding);
    return value -> keys.computeKey(reader.toDouble(value));
  }

  private static Object parseAfterValue(CompositeSource source, ValueReader reader, Object value) {
    if (reader.format.kind() == ValueFormat.Kind.DATE && value instanceof Number number) {
      // A response gives the key in the source's format if it has one, and else in milliseconds.
      return source.source().format() == null
          ? number
          : (Object) reader.parseNumber(Long.toString(number.longValue()), 0);
    }
    return source.rounding() == null
        ? reader.parseKey(value)
        : (Object) reader.parseNumber(value, 0);
  }
}
