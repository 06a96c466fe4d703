package wulan.engine.aggregation;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import wulan.api.aggregation.AggregationResult;
import wulan.api.aggregation.AggregationType;
import wulan.api.aggregation.Bucket;
import wulan.api.aggregation.BucketComparators;
import wulan.api.aggregation.BucketOrder;
import wulan.api.aggregation.TermsRefinement;
import wulan.engine.column.SearchSegment;
import wulan.engine.document.SchemaField;
import wulan.engine.index.DocSet;
import wulan.state.mapping.FieldType;

/** Computes {@code terms}. */
final class TermsCollector implements BucketCollector {
  private final AggregationContext context;
  private final AggregationType.Terms type;
  private final CollectorGroup children;
  private final ValueReader reader;
  private final BucketTable table;
  private final @Nullable LongPredicate filter;

  /** With {@code min_doc_count: 0}, every value of the field, under parent 0. */
  private final @Nullable BucketTable allValues;

  private final @Nullable KeywordCounter counter;

  private record Candidate(Object key, long count, int ordinal) {}

  TermsCollector(AggregationContext context, AggregationType.Terms type, CollectorGroup children) {
    this.context = context;
    this.type = type;
    this.children = children;
    reader = new ValueReader(context, type.source(), "terms", ValueReader.Usage.KEYS);
    table = new BucketTable(context);
    filter = type.filter() == null ? null : new TermPredicate(type.filter(), reader);
    allValues = type.minDocCount() == 0 ? new BucketTable(context) : null;
    SchemaField field = reader.findPlainField();
    boolean onlyCounts =
        field != null && field.getType() == FieldType.KEYWORD && children.isEmpty();
    counter =
        onlyCounts ? new KeywordCounter(requireNonNull(field).getPath(), this::addCount) : null;
  }

  @Override
  public void beginSegment(Segment segment) throws IOException {
    BucketTable values = allValues;
    if (values != null) {
      reader.visitAllValues(segment, value -> values.addDocuments(0, value, 0));
    }
    reader.beginSegment(segment);
    children.beginSegment(segment);
  }

  @Override
  public void collectBatch(DocumentBatch batch) throws IOException {
    int valueCount = reader.readValues(batch);
    for (int i = 0; i < valueCount; i++) {
      int entry = reader.entries[i];
      long value = reader.values[i];
      boolean isRepeated = i > 0 && reader.entries[i - 1] == entry && reader.values[i - 1] == value;
      if (!isRepeated && (filter == null || filter.test(value))) {
        children.addEntry(batch, entry, table.addDocuments(batch.buckets[entry], value, 1));
      }
    }
    children.flushEntries();
  }

  @Override
  public boolean collectSet(SearchSegment segment, DocSet docs, int matchCount) throws IOException {
    return counter != null && counter.countTerms(segment, docs);
  }

  private void addCount(String term, long docCount) {
    long value = reader.internString(term);
    if (filter == null || filter.test(value)) {
      table.addDocuments(0, value, docCount);
    }
  }

  @Override
  public AggregationResult buildResult(int parent) throws IOException {
    if (counter != null) {
      counter.flushCounts();
    }
    Selection selection = new Selection();
    for (int ordinal : table.listOrdinals(parent)) {
      selection.offerCandidate(
          new Candidate(reader.toKey(table.getKey(ordinal)), table.getCount(ordinal), ordinal));
    }
    if (allValues != null && parent != GAP_BUCKET) {
      for (int ordinal : allValues.listOrdinals(0)) {
        long value = allValues.getKey(ordinal);
        if (!table.containsBucket(parent, value) && (filter == null || filter.test(value))) {
          selection.offerCandidate(new Candidate(reader.toKey(value), 0, EMPTY_BUCKET));
        }
      }
    }
    return selection.buildResult();
  }

  /** Keeps the best {@code nodeSize} candidates and the required ones. */
  private final class Selection {
    private final List<Candidate> selected = new ArrayList<>();
    private @Nullable PriorityQueue<Candidate> worstFirst;
    private final Map<Object, Candidate> required = new HashMap<>();
    private final List<Bucket> omittedCounts = new ArrayList<>();
    private long otherDocCount;
    private long countError;

    void offerCandidate(Candidate candidate) {
      if (type.requiredKeys().contains(candidate.key())) {
        required.put(candidate.key(), candidate);
      } else if (selected.size() < type.nodeSize()) {
        selected.add(candidate);
      } else {
        if (worstFirst == null) {
          worstFirst = new PriorityQueue<>(selected.size() + 1, createComparator().reversed());
          worstFirst.addAll(selected);
        }
        Candidate omitted = candidate;
        if (requireNonNull(worstFirst.comparator()).compare(candidate, worstFirst.element()) > 0) {
          omitted = worstFirst.remove();
          worstFirst.add(candidate);
        }
        otherDocCount += omitted.count();
        if (type.minDocCount() > 1 && omittedCounts.size() <= TermsRefinement.getMaxNodeSize()) {
          omittedCounts.add(context.createBucket(omitted.key(), omitted.count(), 0, List.of()));
        }
        if (!TermsRefinement.isOrderedByKey(type)) {
          countError =
              Math.max(
                  countError,
                  Math.max(omitted.count(), TermsRefinement.isOrderedByCount(type) ? 0 : 1));
        }
      }
    }

    AggregationResult buildResult() throws IOException {
      List<Candidate> candidates = new ArrayList<>(worstFirst == null ? selected : worstFirst);
      candidates.addAll(required.values());
      if (countError > 0) {
        // A count of 0 tells the coordinator that this node's error does not apply to the key.
        for (Object key : type.requiredKeys()) {
          if (!required.containsKey(key)
              && key.getClass() == candidates.getFirst().key().getClass()) {
            candidates.add(new Candidate(key, 0, EMPTY_BUCKET));
          }
        }
      }
      candidates.sort((left, right) -> BucketComparators.compareKeys(left.key(), right.key()));
      List<Bucket> buckets = new ArrayList<>(candidates.size());
      for (Candidate candidate : candidates) {
        buckets.add(
            context.createBucket(
                candidate.key(),
                candidate.count(),
                countError,
                children.buildResults(candidate.ordinal())));
      }
      if (omittedCounts.size() > TermsRefinement.getMaxNodeSize()) {
        omittedCounts.clear();
      }
      omittedCounts.sort((left, right) -> BucketComparators.compareKeys(left.key(), right.key()));
      return new AggregationResult.TermBuckets(
          reader.format, buckets, otherDocCount, countError, omittedCounts);
    }

    private Comparator<Candidate> createComparator() {
      Comparator<Candidate> byKey =
          (left, right) -> BucketComparators.compareKeys(left.key(), right.key());
      BucketOrder first = type.order().getFirst();
      if (first.path().equals(BucketOrder.KEY)) {
        return first.ascending() ? byKey : byKey.reversed();
      }
      return Comparator.comparingLong((Candidate candidate) -> -candidate.count())
          .thenComparing(type.order().getLast().ascending() ? byKey : byKey.reversed());
    }
  }
}
