package wulan.engine.store.shared;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.lang.ref.SoftReference;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import wulan.engine.index.Cancellation;
import wulan.engine.index.Column;
import wulan.engine.index.FieldTerms;
import wulan.engine.index.Postings;
import wulan.engine.index.SegmentIndex;
import wulan.engine.index.Workspace;
import wulan.runtime.memory.MemoryBudget;

/**
 * The statistics of each slot's live documents in one shared segment. A result is kept with its
 * position in the {@link DeletedDocs}, and is corrected for the deletions between that position and
 * the one of a later request. Thread-safe: results are immutable, and a lost race only repeats a
 * computation.
 */
final class SlotStatistics {
  /** Counting fewer postings costs about as much as the cache misses on the table. */
  private static final int MIN_CACHED_DOC_FREQ = 32;

  /**
   * A more frequent term keeps its totals, so that counting again reads only deleted documents'
   * slots.
   */
  private static final int MIN_TOTALS_DOC_FREQ = 256;

  /** Testing one deleted document costs as much as counting this many postings again. */
  private static final int POSTINGS_PER_TEST = 2;

  /** A smaller segment is soon merged, and its terms are cheap to count. */
  private static final int MIN_TRACKED_DOC_COUNT = 32_768;

  /** A term's counts are replaced after this many deletions, which bounds the garbage. */
  private static final int MIN_REPLACEMENT_DISTANCE = 8;

  /**
   * The counts of all cached terms take about this much for each document, and at most twice that.
   */
  private static final int CACHE_BYTES_PER_DOC = 4;

  private static final int ENTRY_OVERHEAD_BYTES = 64;
  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

  /** {@code totalsBySlot} includes the deleted documents; it is null for a rare term. */
  private record TermCounts(
      long termId, int position, int[] countsBySlot, int @Nullable [] totalsBySlot) {}

  /** {@code values} is as in {@link #addFieldTotals}, for the documents below {@code maxDoc}. */
  private record FieldTotals(int maxDoc, int position, long[] values) {}

  private final DeletedDocs deletedDocs;
  private final Map<String, FieldTotals> totalsByField = new ConcurrentHashMap<>();

  /** A term is in one of two adjacent elements. Created on first use. */
  private volatile @Nullable AtomicReferenceArray<@Nullable TermCounts> termTable;

  /** The garbage collector can discard it, after which its terms are counted like the others. */
  private volatile SoftReference<@Nullable LiveTermCounts> trackedTerms = new SoftReference<>(null);

  SlotStatistics(DeletedDocs deletedDocs) {
    this.deletedDocs = deletedDocs;
  }

  /** Builds the {@link LiveTermCounts} of a large file, if they fit in {@code memory}. */
  void trackTerms(SharedSegment.Content content, MemoryBudget.Reservation memory)
      throws IOException {
    if (content.index().getMaxDoc() >= MIN_TRACKED_DOC_COUNT) {
      trackedTerms = new SoftReference<>(LiveTermCounts.countTerms(content, memory));
    }
  }

  /**
   * Does the counting that the first searches of {@code view} would: the totals of the text fields,
   * and in a large file the tracked terms and the more frequent ones.
   */
  void prepareCounts(SharedView view) throws IOException {
    Cancellation cancellation = Cancellation.getCurrent();
    LiveTermCounts tracked = trackedTerms.get();
    while (tracked != null && !tracked.applyDeletions(view)) {
      cancellation.checkNow();
    }
    SegmentIndex index = view.getContent().index();
    int[] counts = new int[SharedFields.SLOT_COUNT];
    int minDocFreq = view.getMaxDoc() / LiveTermCounts.MIN_DOCS_PER_POSTING;
    for (FieldInfo info : index.getFieldInfos()) {
      if (info.hasNorms() && index.findTerms(info.name) instanceof FieldTerms terms) {
        addFieldTotals(view, info.name, new long[2 * SharedFields.SLOT_COUNT]);
        if (tracked != null) {
          terms.visitPrefix(
              new BytesRef(),
              postings -> {
                if (postings.getDocFreq() >= minDocFreq) {
                  addDocFreqs(view, postings, counts);
                }
                cancellation.countSteps(postings.getDocFreq());
              });
        }
      }
    }
  }

  /** See {@link SharedView#addDocFreqs}. */
  void addDocFreqs(SharedView view, Postings postings, int[] counts) {
    if (postings.getDocFreq() < MIN_CACHED_DOC_FREQ
        || postings.getTermId() == Postings.NO_TERM_ID) {
      countPostings(view, postings, counts, null);
      return;
    }
    LiveTermCounts tracked = trackedTerms.get();
    if (tracked != null && tracked.tryAddDocFreqs(view, postings.getTermId(), counts)) {
      return;
    }
    AtomicReferenceArray<@Nullable TermCounts> table = getTermTable(view);
    long termId = postings.getTermId();
    int index = selectElement(table, termId);
    TermCounts cached = table.get(index);
    int position = view.getDeletions().position();
    boolean isCached = cached != null && cached.termId == termId;
    int distance = isCached ? position - requireNonNull(cached).position : Integer.MAX_VALUE;
    int[] totals = isCached ? requireNonNull(cached).totalsBySlot : null;
    int[] liveCounts;
    if (Math.abs(distance) <= postings.getDocFreq() / POSTINGS_PER_TEST) {
      liveCounts = correctCounts(view, postings, requireNonNull(cached));
    } else if (totals != null) {
      liveCounts = totals.clone();
      subtractDeleted(view, postings, liveCounts);
    } else {
      liveCounts = new int[view.getContent().slotSet().length()];
      totals = postings.getDocFreq() < MIN_TOTALS_DOC_FREQ ? null : new int[liveCounts.length];
      countPostings(view, postings, liveCounts, totals);
    }
    if (distance >= MIN_REPLACEMENT_DISTANCE) {
      table.setRelease(index, new TermCounts(termId, position, liveCounts, totals));
    }
    for (int slot = 0; slot < liveCounts.length; slot++) {
      counts[slot] += liveCounts[slot];
    }
  }

  private AtomicReferenceArray<@Nullable TermCounts> getTermTable(SharedView view) {
    AtomicReferenceArray<@Nullable TermCounts> table = termTable;
    if (table == null) {
      long entryBytes =
          ENTRY_OVERHEAD_BYTES + (long) Integer.BYTES * view.getContent().slotSet().length();
      int length = (int) ((long) CACHE_BYTES_PER_DOC * view.getMaxDoc() / entryBytes);
      table = new AtomicReferenceArray<>(Math.max(16, length) & -2);
      termTable = table;
    }
    return table;
  }

  /** Returns the element that has {@code termId}, or else an empty one, or else the older one. */
  private static int selectElement(AtomicReferenceArray<@Nullable TermCounts> table, long termId) {
    int index = (int) Math.unsignedMultiplyHigh(termId * HASH_MULTIPLIER, table.length());
    TermCounts first = table.get(index);
    if (first == null || first.termId == termId) {
      return index;
    }
    TermCounts second = table.get(index ^ 1);
    return second == null || second.termId == termId || second.position <= first.position
        ? index ^ 1
        : index;
  }

  private int[] correctCounts(SharedView view, Postings postings, TermCounts cached) {
    int position = view.getDeletions().position();
    int[] counts = cached.countsBySlot;
    int[] log = deletedDocs.getLog();
    int end = Math.max(position, cached.position);
    Workspace.Batch batch = Workspace.getCurrent().acquireBatch();
    int[] docs = batch.integers;
    for (int next = Math.min(position, cached.position); next < end; next += docs.length) {
      int length = Math.min(docs.length, end - next);
      System.arraycopy(log, next, docs, 0, length);
      int count = postings.selectMembers(docs, length);
      if (count > 0) {
        counts = counts == cached.countsBySlot ? counts.clone() : counts;
        Arrays.sort(docs, 0, count);
        view.getSlots().readValues(docs, count, batch.words);
      }
      for (int i = 0; i < count; i++) {
        counts[(int) batch.words[i]] += position > cached.position ? -1 : 1;
      }
    }
    Workspace.getCurrent().returnBatch(batch);
    return counts;
  }

  private static void subtractDeleted(SharedView view, Postings postings, int[] counts) {
    Workspace.Batch batch = Workspace.getCurrent().acquireBatch();
    DeletedDocs.View deletions = view.getDeletions();
    int[] docs = batch.integers;
    int[] deleted = batch.indexes;
    for (int doc = 0; doc <= postings.getLastDoc(); ) {
      int count = postings.readDocs(doc, docs);
      deletions.markDeleted(docs, count, deleted);
      int deletedCount = 0;
      for (int i = 0; i < count; i++) {
        int increment = deleted[i];
        deleted[deletedCount] = docs[i];
        deletedCount += increment;
      }
      view.getSlots().readValues(deleted, deletedCount, batch.words);
      for (int i = 0; i < deletedCount; i++) {
        counts[(int) batch.words[i]]--;
      }
      doc = docs[count - 1] + 1;
    }
    Workspace.getCurrent().returnBatch(batch);
  }

  /** Adds the live documents to {@code counts}, and all to {@code totals}. */
  private static void countPostings(
      SharedView view, Postings postings, int[] counts, int @Nullable [] totals) {
    Workspace.Batch batch = Workspace.getCurrent().acquireBatch();
    DeletedDocs.View deletions = view.getDeletions();
    int[] docs = batch.integers;
    long[] slots = batch.words;
    for (int doc = 0; doc <= postings.getLastDoc(); ) {
      int count = postings.readDocs(doc, docs);
      view.getSlots().readValues(docs, count, slots);
      deletions.markDeleted(docs, count, batch.indexes);
      for (int i = 0; i < count; i++) {
        counts[(int) slots[i]] += 1 - batch.indexes[i];
      }
      for (int i = 0; totals != null && i < count; i++) {
        totals[(int) slots[i]]++;
      }
      doc = docs[count - 1] + 1;
    }
    Workspace.getCurrent().returnBatch(batch);
  }

  /**
   * Adds to {@code totals[2 * slot]} the slot's live documents with a token in {@code field}, and
   * to the next element the number of their tokens.
   */
  void addFieldTotals(SharedView view, String field, long[] totals) throws IOException {
    if (!(view.getContent().index().findTerms(field) instanceof FieldTerms terms)) {
      return;
    }
    int position = view.getDeletions().position();
    FieldTotals known = totalsByField.get(field);
    if (known == null || known.maxDoc != view.getMaxDoc() || known.position != position) {
      // An older view of a tail lacks the lengths of the later documents.
      boolean isOlder = known != null && known.maxDoc > view.getMaxDoc();
      known =
          correctTotals(
              view,
              requireNonNull(terms.findLengths()),
              known == null || isOlder ? new FieldTotals(0, 0, new long[0]) : known);
      if (!isOlder) {
        totalsByField.put(field, known);
      }
    }
    for (int i = 0; i < known.values.length; i++) {
      totals[i] += known.values[i];
    }
  }

  private FieldTotals correctTotals(SharedView view, Column lengths, FieldTotals known) {
    int position = view.getDeletions().position();
    long[] values = Arrays.copyOf(known.values, 2 * view.getContent().slotSet().length());
    for (int doc = lengths.findNextDoc(known.maxDoc);
        doc < view.getMaxDoc();
        doc = lengths.findNextDoc(doc + 1)) {
      addLength(view, lengths, doc, 1, values);
    }
    int[] log = deletedDocs.getLog();
    int end = Math.max(position, known.position);
    for (int next = Math.min(position, known.position); next < end; next++) {
      addLength(view, lengths, log[next], position > known.position ? -1 : 1, values);
    }
    return new FieldTotals(view.getMaxDoc(), position, values);
  }

  private static void addLength(
      SharedView view, Column lengths, int doc, long sign, long[] values) {
    int valueIndex = lengths.findValueIndex(doc);
    long length = valueIndex == Column.NO_VALUE ? 0 : lengths.getValue(valueIndex);
    int slot = (int) view.getSlots().readValue(doc);
    values[2 * slot] += sign * Long.signum(length);
    values[2 * slot + 1] += sign * length;
  }
}
