package wulan.engine.aggregation.bucket;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import wulan.api.aggregation.Aggregation;
import wulan.api.aggregation.AggregationResult;
import wulan.api.aggregation.AggregationType;
import wulan.api.aggregation.Bucket;
import wulan.api.aggregation.ResultSizes;
import wulan.api.aggregation.TermsRefinement;
import wulan.engine.aggregation.AggregationContext;
import wulan.engine.aggregation.CollectorGroup;
import wulan.engine.aggregation.DocumentBatch;
import wulan.engine.aggregation.Segment;
import wulan.engine.column.SearchSegment;
import wulan.engine.index.DocSet;

/**
 * Computes {@code composite}. It keeps only the first {@code size} keys seen so far. A key that has
 * dropped out cannot return, so the counts of the remaining ones are complete.
 */
public final class CompositeCollector implements BucketCollector {
  /** The decisions on combinations of values are forgotten when they are this many. */
  private static final int MAX_COMBINATION_COUNT = 1 << 16;

  private static final int REJECTED = -1;

  private final AggregationContext context;
  private final AggregationType.Composite type;
  private final CollectorGroup children;
  private final CompositeValues[] sources;
  private final List<@Nullable Object> afterKey = new ArrayList<>();
  private final Map<Integer, NavigableMap<List<@Nullable Object>, Integer>> ordinalsByParent =
      new HashMap<>();
  private long[] counts = {};
  private int ordinalCount;

  /** A trie of the combinations that have been seen. Its roots are keyed by parent bucket. */
  private final BucketTable combinations;

  /** By the ordinal of a whole combination, its bucket's ordinal + 1, or {@link #REJECTED}. */
  private int[] decisions = {};

  /** Passes sets to {@link #collectBatch}. */
  private final DocumentBatch setBatch = new DocumentBatch();

  public CompositeCollector(
      AggregationContext context, AggregationType.Composite type, CollectorGroup children) {
    this.context = context;
    this.type = type;
    this.children = children;
    combinations = new BucketTable(context);
    sources = new CompositeValues[type.sources().size()];
    for (int i = 0; i < sources.length; i++) {
      sources[i] = new CompositeValues(context, type.sources().get(i));
      if (type.after() != null) {
        Object value = type.after().get(i);
        afterKey.add(value == null ? null : sources[i].parseAfterValue(value));
      }
    }
  }

  @Override
  public void beginSegment(Segment segment) throws IOException {
    for (CompositeValues source : sources) {
      source.reader.beginSegment(segment);
    }
    children.beginSegment(segment);
  }

  /** Filters the matches by the range that the first source's value must be in. */
  @Override
  public boolean collectSet(SearchSegment segment, DocSet docs, int matchCount) throws IOException {
    NavigableMap<List<@Nullable Object>, Integer> ordinals = getOrdinals(0);
    setBatch.passFilteredSet(
        context,
        docs,
        ordinals.size() == type.size(),
        window ->
            sources[0].retainBetween(
                segment.getIndex(),
                window,
                afterKey.isEmpty() ? null : afterKey.getFirst(),
                ordinals.size() < type.size() ? null : ordinals.lastKey().getFirst()),
        this);
    return true;
  }

  @Override
  public void collectBatch(DocumentBatch batch) throws IOException {
    for (CompositeValues source : sources) {
      source.readBatch(batch);
    }
    for (int entry = 0; entry < batch.size; entry++) {
      long keyCount = 1;
      for (CompositeValues source : sources) {
        keyCount *= source.selectEntry(entry);
        if (keyCount > TermsRefinement.getMaxNodeSize()) {
          throw Aggregation.createTooManyBucketsFailure(keyCount);
        }
      }
      if (combinations.getSize() > MAX_COMBINATION_COUNT) {
        combinations.clearBuckets();
        Arrays.fill(decisions, 0);
      }
      if (keyCount > 0) {
        addCombinations(batch, entry, 0, combinations.addDocuments(0, batch.buckets[entry], 0));
      }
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
        Arrays.stream(sources).map(source -> source.reader.format).toList(),
        List.copyOf(getOrdinals(parent).keySet()),
        buckets);
  }

  /**
   * Adds a document to the bucket of each combination of its values that extends {@code prefix},
   * the node of the trie for the first {@code depth} sources.
   */
  private void addCombinations(DocumentBatch batch, int entry, int depth, int prefix) {
    if (depth < sources.length) {
      CompositeValues source = sources[depth];
      for (boolean has = source.selectFirstValue(); has; has = source.selectNextValue()) {
        int parent = 2 * prefix + (source.isMissing() ? 2 : 1);
        addCombinations(
            batch, entry, depth + 1, combinations.addDocuments(parent, source.getValue(), 0));
      }
      return;
    }
    decisions = context.growArray(decisions, prefix + 1L);
    if (decisions[prefix] == 0) {
      decisions[prefix] = decideSelectedKey(batch.buckets[entry]);
    }
    if (decisions[prefix] != REJECTED) {
      counts[decisions[prefix] - 1]++;
      children.addEntry(batch, entry, decisions[prefix] - 1);
    }
  }

  private int decideSelectedKey(int parent) {
    List<@Nullable Object> key = new ArrayList<>(sources.length);
    for (CompositeValues source : sources) {
      key.add(source.getKey());
    }
    NavigableMap<List<@Nullable Object>, Integer> ordinals = getOrdinals(parent);
    if ((!afterKey.isEmpty() && type.compareKeys(key, afterKey) <= 0)
        || (ordinals.size() == type.size() && type.compareKeys(key, ordinals.lastKey()) > 0)) {
      return REJECTED;
    }
    Integer ordinal = ordinals.get(key);
    if (ordinal == null) {
      ordinal = ordinalCount++;
      counts = context.growArray(counts, ordinalCount);
      ordinals.put(key, ordinal);
      context.reserveBytes(estimateKeyBytes(key));
      if (ordinals.size() > type.size()) {
        context.reserveBytes(-estimateKeyBytes(ordinals.pollLastEntry().getKey()));
      }
    }
    return ordinal + 1;
  }

  private static long estimateKeyBytes(List<@Nullable Object> key) {
    return 100 + key.stream().mapToLong(ResultSizes::estimateKeyBytes).sum();
  }

  private NavigableMap<List<@Nullable Object>, Integer> getOrdinals(int parent) {
    return ordinalsByParent.computeIfAbsent(parent, _ -> new TreeMap<>(type::compareKeys));
  }
}
