package wulan.engine.aggregation.terms;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongPredicate;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;
import wulan.api.aggregation.Aggregation;
import wulan.api.aggregation.AggregationResult;
import wulan.api.aggregation.AggregationType;
import wulan.api.aggregation.Bucket;
import wulan.api.aggregation.BucketComparators;
import wulan.api.aggregation.MetricOrder;
import wulan.engine.aggregation.AggregationContext;
import wulan.engine.aggregation.CollectorGroup;
import wulan.engine.aggregation.DeferredChildren;
import wulan.engine.aggregation.DocumentBatch;
import wulan.engine.aggregation.Segment;
import wulan.engine.aggregation.bucket.BucketCollector;
import wulan.engine.aggregation.bucket.BucketTable;
import wulan.engine.aggregation.metric.StatsCollector;
import wulan.engine.aggregation.source.ValueReader;
import wulan.engine.aggregation.terms.TermsSelection.Candidate;
import wulan.engine.column.SearchSegment;
import wulan.engine.document.SchemaField;
import wulan.engine.index.DocSet;
import wulan.state.mapping.FieldType;

/** Computes {@code terms}. */
public final class TermsCollector implements BucketCollector {
  /** A partition reads few documents at a time, because each can have thousands of values. */
  private static final int PARTITION_SLICE_SIZE = 16;

  /** What the result for one parent bucket contains. */
  private record Selection(TermsSelection buckets, @Nullable HashedCountsBuilder counts) {}

  public final Aggregation aggregation;
  private final AggregationContext context;
  private final TermPartition partition;
  private final AggregationType.Terms type;
  private final CollectorGroup children;
  private final DeferredChildren deferredChildren;
  private final ValueReader reader;
  private final BucketTable table;
  private final @Nullable LongPredicate filter;
  private final @Nullable MetricOrder metricOrder;

  /** The child of {@link #metricOrder}. It selects the buckets, so it cannot be deferred. */
  private final @Nullable StatsCollector orderStats;

  private final DocumentBatch slice = new DocumentBatch();
  private final DocumentBatch orderBatch = new DocumentBatch();

  private final int countSign;

  /** With {@code min_doc_count: 0}, every value of a live document, under parent 0. */
  private final @Nullable BucketTable allValues;

  private final @Nullable KeywordCounter counter;

  /** By parent, if the buckets had to be selected before their children were collected. */
  private final List<Selection> selections = new ArrayList<>(0);

  private @Nullable LongPredicate isRequired;
  private @Nullable Segment currentSegment;
  private int[] ordinals = {};

  public TermsCollector(
      AggregationContext context, Aggregation aggregation, CollectorGroup children) {
    this.context = context;
    this.children = children;
    type = (AggregationType.Terms) aggregation.type();
    this.aggregation = aggregation;
    partition = context.passes.getPartition(aggregation);
    reader = new ValueReader(context, type.source(), "terms", ValueReader.Usage.KEYS, partition);
    table = new BucketTable(context);
    filter = type.filter() == null ? null : new TermPredicate(type.filter(), reader);
    metricOrder = MetricOrder.findOrder(aggregation);
    countSign = TermsSelection.getCountSign(type);
    orderStats = metricOrder == null ? null : children.detachStats(metricOrder.childIndex());
    deferredChildren =
        new DeferredChildren(
            context, children, aggregation.children().size() > (orderStats == null ? 0 : 1));
    allValues = type.minDocCount() == 0 ? new BucketTable(context) : null;
    SchemaField field = reader.findPlainField();
    counter =
        field != null
                && field.getType() == FieldType.KEYWORD
                && children.isEmpty()
                && !partition.isPartial()
            ? new KeywordCounter(context, type, field, reader.getTermIds(), table)
            : null;
    context.passes.addCollector(this);
  }

  /**
   * Estimates by how many terms the collected ones exceed twice the returned ones. Returns 0 if
   * other requests hold most of the memory, because more passes would add to an overload.
   */
  public long estimateExcessTermCount() throws IOException {
    if (!context.hasLargeMemoryShare()) {
      return 0;
    }
    long termCount = Math.max(table.getSize(), allValues == null ? 0 : allValues.getSize());
    if (!partition.isPartial() && currentSegment != null) {
      termCount = Math.max(termCount, reader.countKnownTerms(currentSegment));
    }
    return termCount - 2L * type.nodeSize() * Math.max(1, table.getParentCount());
  }

  @Override
  public void beginSegment(Segment segment) throws IOException {
    currentSegment = segment;
    if (allValues != null) {
      reader.addLiveValues(segment, allValues);
    }
    reader.beginSegment(segment);
    deferredChildren.beginSegment(segment);
    if (orderStats != null) {
      orderStats.beginSegment(segment);
    }
  }

  @Override
  public void collectBatch(DocumentBatch batch) throws IOException {
    if (!partition.isPartial()) {
      collectDocuments(batch);
      return;
    }
    FixedBitSet rootDocs = requireNonNull(currentSegment).getSearchSegment().findRootDocs();
    for (int entry = 0, rootDoc = -1; entry < batch.size; entry++) {
      int doc = batch.docs[entry];
      if (doc > rootDoc) {
        rootDoc = rootDocs == null ? doc : rootDocs.nextSetBit(doc);
      }
      slice.addDocument(context, doc, batch.buckets[entry], batch.scores[entry]);
      if (entry == batch.size - 1
          || (slice.size >= PARTITION_SLICE_SIZE && batch.docs[entry + 1] > rootDoc)) {
        collectDocuments(slice);
        slice.size = 0;
      }
    }
  }

  private void collectDocuments(DocumentBatch batch) throws IOException {
    int valueCount = reader.readValues(batch);
    if (valueCount == batch.size && reader.isSingleValued()) {
      ordinals = context.growArray(ordinals, valueCount);
      table.addBatch(batch, reader.getValues(), ordinals);
      if (orderStats != null) {
        orderStats.collectBatch(batch.withBuckets(ordinals, table.getSize()));
      }
      if (!children.isEmpty()) {
        deferredChildren.addBatch(batch, ordinals, table.getSize());
      }
    } else {
      addValues(batch, valueCount);
    }
    deferredChildren.flushEntries(table.getSize(), (long) type.nodeSize() * batch.bucketCount);
  }

  private void addValues(DocumentBatch batch, int valueCount) throws IOException {
    long[] values = reader.getValues();
    int[] entries = reader.getEntries();
    for (int i = 0; i < valueCount; i++) {
      int entry = entries[i];
      if (i == 0 || entries[i - 1] != entry || values[i - 1] != values[i]) {
        int ordinal = table.addDocuments(batch.buckets[entry], values[i], 1);
        deferredChildren.addEntry(batch, entry, ordinal);
        if (orderStats != null) {
          orderBatch.addDocument(context, batch.docs[entry], ordinal, batch.scores[entry]);
        }
      }
    }
    if (orderStats != null && orderBatch.size > 0) {
      orderStats.collectBatch(orderBatch);
      orderBatch.size = 0;
    }
  }

  @Override
  public boolean collectSet(SearchSegment segment, DocSet docs, int matchCount) throws IOException {
    return counter != null && counter.countTerms(segment.getIndex(), docs, matchCount);
  }

  @Override
  public AggregationResult buildResult(int parent) throws IOException {
    if (deferredChildren.hasRecordedDocuments()) {
      for (int each = 0; each < table.getParentCount(); each++) {
        selections.add(selectBuckets(each));
        for (Candidate candidate : selections.getLast().buckets().listSelected()) {
          deferredChildren.selectBucket(candidate.ordinal());
        }
      }
      deferredChildren.replayDocuments();
    }
    Selection parentSelection =
        parent < selections.size() ? selections.get(parent) : selectBuckets(parent);
    TermsSelection selection = parentSelection.buckets();
    List<Candidate> selected = selection.listSelected();
    long countError = selection.getCountError();
    List<Bucket> buckets = new ArrayList<>(selected.size());
    for (Candidate candidate : selected) {
      buckets.add(
          context.createBucket(
              reader.toKey(candidate.value()),
              candidate.count(),
              countError,
              buildChildren(candidate.ordinal())));
    }
    // The merge of partitions can omit buckets although no partition does.
    if ((countError > 0 || (partition.isPartial() && !buckets.isEmpty()))
        && !type.requiredKeys().isEmpty()) {
      addAbsentKeys(buckets, countError);
    }
    List<Bucket> omittedCounts = new ArrayList<>();
    for (Candidate candidate : selection.listOmitted()) {
      omittedCounts.add(
          context.createBucket(reader.toKey(candidate.value()), candidate.count(), 0, List.of()));
    }
    return new AggregationResult.TermBuckets(
        reader.format,
        buckets,
        selection.getOtherDocCount()
            + (counter == null || parent != 0 ? 0 : counter.getSkippedDocCount()),
        countError,
        omittedCounts,
        selection.findOmission(),
        parentSelection.counts() == null ? null : parentSelection.counts().buildCounts());
  }

  private List<AggregationResult> buildChildren(int ordinal) throws IOException {
    List<AggregationResult> results = deferredChildren.buildResults(ordinal);
    if (metricOrder != null) {
      results.set(metricOrder.childIndex(), requireNonNull(orderStats).buildResult(ordinal));
    }
    return results;
  }

  /** A count of 0 tells the coordinator that this node's error does not apply to a required key. */
  private void addAbsentKeys(List<Bucket> buckets, long countError) throws IOException {
    Set<Object> absentKeys = new HashSet<>(type.requiredKeys());
    buckets.forEach(bucket -> absentKeys.remove(bucket.key()));
    List<AggregationResult> emptyChildren = buildChildren(EMPTY_BUCKET);
    for (Object key : absentKeys) {
      if (key.getClass() == buckets.getFirst().key().getClass()) {
        buckets.add(context.createBucket(key, 0, countError, emptyChildren));
      }
    }
    buckets.sort((left, right) -> BucketComparators.compareKeys(left.key(), right.key()));
  }

  private Selection selectBuckets(int parent) {
    if (isRequired == null && !type.requiredKeys().isEmpty()) {
      isRequired = reader.createKeyPredicate(type.requiredKeys());
    }
    Selection selection =
        new Selection(
            new TermsSelection(type, reader, !children.isEmpty()),
            type.countedPartition() == null
                ? null
                : new HashedCountsBuilder(context, type.countedPartition()));
    int[] countsById = counter == null || parent != 0 ? null : counter.findCountsById();
    if (countsById != null) {
      for (int id = 0; id < countsById.length; id++) {
        if (countsById[id] > 0) {
          offerBucket(selection, id, countsById[id], EMPTY_BUCKET);
        }
      }
      return selection;
    }
    table.visitOrdinals(
        parent,
        ordinal -> offerBucket(selection, table.getKey(ordinal), table.getCount(ordinal), ordinal));
    BucketTable values = allValues;
    if (values != null && parent != GAP_BUCKET) {
      values.visitOrdinals(
          0,
          ordinal -> {
            if (table.findOrdinal(parent, values.getKey(ordinal)) < 0) {
              offerBucket(selection, values.getKey(ordinal), 0, EMPTY_BUCKET);
            }
          });
    }
    return selection;
  }

  private void offerBucket(Selection selection, long value, long count, int ordinal) {
    context.cancellation.countSteps(1);
    if (filter != null && !filter.test(value)) {
      return;
    }
    if (selection.counts() != null) {
      selection.counts().addTerm(reader.toKey(value), count);
    }
    if (isRequired != null && isRequired.test(value)) {
      selection.buckets().requireCandidate(value, count, ordinal);
      return;
    }
    selection
        .buckets()
        .offerCandidate(
            value,
            count,
            ordinal,
            metricOrder == null
                ? (double) (countSign * count)
                : metricOrder.computeRank(requireNonNull(orderStats).buildResult(ordinal)));
  }
}
