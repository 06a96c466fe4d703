package wulan.engine.store.tail;

import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.FieldInfos;
import org.apache.lucene.index.IndexableField;
import org.apache.lucene.util.IORunnable;
import org.jspecify.annotations.Nullable;
import wulan.engine.index.FieldNumbers;
import wulan.engine.index.SegmentIndex;
import wulan.engine.vector.TailVectors;
import wulan.engine.vector.VectorField;
import wulan.runtime.Invariants;

/**
 * An append-only index on the heap that can be searched while it is written. It supports postings
 * with positions, norms, vectors, and numeric, sorted numeric and sorted set doc values.
 *
 * <p>A write only appends each value to the {@link FieldLog} of its field. A field is inverted when
 * a view first reads it, so one that no search reads is inverted once, by the flush, while its
 * arrays are in the processor's cache. See journal/decisions/lazy-inversion.md.
 *
 * <p>One thread at a time adds documents and creates views. Any thread uses a view. A thread takes
 * the monitor of a {@link TailField} before that of the index, and inverts without the latter.
 */
public final class TailIndex {
  /** The logs of a node's tails miss the processor's caches, so documents reach them in batches. */
  private static final int MAX_PENDING_DOC_COUNT = 64;

  private static final long MAX_PENDING_BYTES = 128 << 10;

  /** A flush inverts a field for this many documents at a time, which takes under a millisecond. */
  private static final int SLICE_DOC_COUNT = 128;

  /** What a field takes once it is read: its structures, their views and its FieldInfo. */
  private static final int FIELD_BYTES = 1200;

  /** The size of {@link #fieldHashes}. An index has at most 1,000 fields by default. */
  private static final int FIELD_HASH_BITS = 13;

  /**
   * The fields of the documents that have reached the logs.
   *
   * @param logs by field number
   * @param lastDoc the last document that has added a field, or a structure to a field
   */
  record Layout(FieldInfos infos, FieldNumbers numbers, List<FieldLog> logs, int lastDoc) {}

  // Only the thread that adds documents uses these.
  private final TailVectors vectors = new TailVectors();
  private int docCount;

  // Guarded by this object's monitor.
  private final Map<String, FieldLog> logsByName = new HashMap<>();
  private final List<FieldLog> logs = new ArrayList<>();
  private final List<AnalyzedDocument> pendingDocuments = new ArrayList<>();
  private int firstPendingDoc;
  private long pendingBytes;

  /** The hashes of the field names of all documents, which take few cache lines. */
  private final BitSet fieldHashes = new BitSet();

  /** The fields that the documents have, including the pending ones. */
  private int estimatedFieldCount;

  /** The arrays of the inverted values, and the estimate for the values in the logs. */
  private long valueBytes;

  /** The heap without the vectors, as the writer or the listener has last received it. */
  private long reportedBytes;

  private @Nullable Layout layout;

  private int lastLayoutDoc = -1;

  /** Stays true if an error has left the logs with a part of the pending documents. */
  private boolean logging;

  private volatile @Nullable LongConsumer growthListener;

  /** Analyzes {@code document}, and adds it with the next doc ID. */
  public void addDocument(Iterable<IndexableField> document, Analyzer analyzer) throws IOException {
    addDocument(AnalyzedDocument.analyzeDocument(document, analyzer));
  }

  /** Adds a document with the next doc ID. */
  public void addDocument(AnalyzedDocument document) {
    for (VectorField vector : document.getVectors()) {
      vectors.addVector(docCount, vector);
    }
    if (document.isLarge()) {
      invertValues(document, _ -> false);
    } else {
      addPendingDocument(document);
    }
    docCount++;
  }

  /** Adds the values of {@code document}, without its vectors, to the current document. */
  public void addValues(AnalyzedDocument document, Predicate<String> isOmittedField) {
    if (document.isLarge()) {
      invertValues(document, isOmittedField);
    } else {
      synchronized (this) {
        logPendingDocuments();
        logValues(docCount, document, isOmittedField);
      }
    }
  }

  /** Adds a value to the numeric doc values of the current document. */
  public synchronized void addNumber(String field, long value) {
    logPendingDocuments();
    AnalyzedDocument.Reader reader = AnalyzedDocument.encodeNumber(value);
    ValueKind kind = reader.readKind();
    valueBytes += prepareLog(null, field, docCount, kind).appendValue(docCount, kind, reader);
  }

  /** Ends the current document, which gets the next doc ID. */
  public void finishDocument() {
    docCount++;
  }

  /** For the thread that adds documents. */
  public int getDocCount() {
    return docCount;
  }

  /** Takes constant time, unless the index has vectors. */
  public SegmentIndex createView() {
    return new TailView(this, vectors.createViews(), docCount);
  }

  /**
   * Inverts all fields of {@code view} if it is one of a tail, so that a merge can read them at
   * once.
   *
   * @param abortCheck is called regularly and without a lock, and can block or throw
   */
  public static void invertFields(SegmentIndex view, IORunnable abortCheck) throws IOException {
    if (view instanceof TailView tail) {
      tail.getIndex().invertFields(view.getMaxDoc(), abortCheck);
    }
  }

  private void invertFields(int docLimit, IORunnable abortCheck) throws IOException {
    for (FieldLog log : getLayout().logs()) {
      for (int sliceEnd = 0; sliceEnd < docLimit; ) {
        sliceEnd = Math.min(docLimit, sliceEnd + SLICE_DOC_COUNT);
        synchronized (log.field) {
          invertLog(log, sliceEnd);
        }
        abortCheck.run();
      }
    }
    reportGrowth();
  }

  /**
   * Sets what receives each change of {@link #getMemoryBytes} that a view causes. It runs on the
   * reader's thread, and must not block.
   */
  public void setGrowthListener(LongConsumer listener) {
    if (growthListener != listener) {
      growthListener = listener;
    }
  }

  /**
   * Returns the heap that the index takes, with an estimate of what the inversion of its logs will
   * add. For the thread that adds documents.
   */
  public synchronized long getMemoryBytes() {
    takeGrowth();
    return vectors.getMemoryBytes() + reportedBytes;
  }

  private synchronized long takeGrowth() {
    long previousBytes = reportedBytes;
    reportedBytes =
        pendingBytes + valueBytes + (long) FIELD_BYTES * Math.max(estimatedFieldCount, logs.size());
    return reportedBytes - previousBytes;
  }

  private void reportGrowth() {
    LongConsumer listener = growthListener;
    long growthBytes = listener == null ? 0 : takeGrowth();
    if (listener != null && growthBytes != 0) {
      listener.accept(growthBytes);
    }
  }

  /** Returns the names of the fields that have values which are not inverted yet. */
  synchronized List<String> listUninvertedFields() {
    logPendingDocuments();
    return logs.stream().filter(log -> log.openEntries() != null).map(log -> log.name).toList();
  }

  /** Returns a layout that has the fields of every view. */
  Layout getLayout() {
    Layout latest = updateLayout();
    reportGrowth();
    return latest;
  }

  private synchronized Layout updateLayout() {
    logPendingDocuments();
    if (layout == null) {
      FieldInfos infos = createFieldInfos(Integer.MAX_VALUE);
      layout = new Layout(infos, FieldNumbers.getShared(infos), List.copyOf(logs), lastLayoutDoc);
    }
    return layout;
  }

  /** Returns the fields of the documents below {@code docLimit}. */
  FieldInfos getFieldInfos(int docLimit) {
    Layout latest = getLayout();
    return latest.lastDoc() < docLimit ? latest.infos() : createFieldInfos(docLimit);
  }

  /** Returns the field of {@code log} with the documents below {@code docLimit}. */
  TailField.View readField(FieldLog log, int docLimit) {
    TailField.View view;
    synchronized (log.field) {
      invertLog(log, docLimit);
      view = log.field.createView(docLimit);
    }
    reportGrowth();
    return view;
  }

  private synchronized FieldInfos createFieldInfos(int docLimit) {
    return new FieldInfos(
        logs.stream()
            .map(log -> log.createFieldInfo(docLimit))
            .filter(Objects::nonNull)
            .toArray(FieldInfo[]::new));
  }

  private synchronized void addPendingDocument(AnalyzedDocument document) {
    firstPendingDoc = docCount - pendingDocuments.size();
    pendingDocuments.add(document);
    pendingBytes += document.getMemoryBytes();
    countNewFields(document);
    if (logging
        || pendingDocuments.size() >= MAX_PENDING_DOC_COUNT
        || pendingBytes >= MAX_PENDING_BYTES) {
      logPendingDocuments();
    }
  }

  private void countNewFields(AnalyzedDocument document) {
    boolean hasNewField = false;
    for (int valueIndex = 0; valueIndex < document.getValueCount(); valueIndex++) {
      int hash = (document.getFieldName(valueIndex).hashCode() * 0x9E3779B9) >>> -FIELD_HASH_BITS;
      if (!fieldHashes.get(hash)) {
        fieldHashes.set(hash);
        hasNewField = true;
      }
    }
    if (hasNewField) {
      // Linear counting corrects for the names whose hashes have collided.
      double hashCount = 1 << FIELD_HASH_BITS;
      double unusedCount = Math.max(1, hashCount - fieldHashes.cardinality());
      estimatedFieldCount = (int) (hashCount * Math.log(hashCount / unusedCount));
    }
  }

  private void logPendingDocuments() {
    if (pendingDocuments.isEmpty()) {
      return;
    }
    Invariants.checkInvariant(!logging, "an error has interrupted the logging of a tail's values");
    logging = true;
    for (int index = 0; index < pendingDocuments.size(); index++) {
      logValues(firstPendingDoc + index, pendingDocuments.get(index), _ -> false);
    }
    pendingDocuments.clear();
    pendingBytes = 0;
    logging = false;
  }

  private void logValues(int doc, AnalyzedDocument document, Predicate<String> isOmittedField) {
    AnalyzedDocument.Reader reader = document.openReader();
    FieldLog log = logs.isEmpty() ? null : logs.getLast();
    for (int index = 0; index < document.getValueCount(); index++) {
      String name = document.getFieldName(index);
      ValueKind kind = reader.readKind();
      if (isOmittedField.test(name)) {
        reader.skipValue(kind, null);
      } else {
        log = prepareLog(log, name, doc, kind);
        valueBytes += log.appendValue(doc, kind, reader);
      }
    }
  }

  /** Returns the log of {@code name}, which follows that of {@code previous} in a document. */
  @SuppressWarnings("ReferenceEquality") // The schema has one string for each field.
  private FieldLog prepareLog(@Nullable FieldLog previous, String name, int doc, ValueKind kind) {
    FieldLog log = previous == null ? null : previous.successor;
    if (log == null || log.name != name) {
      log = logsByName.get(name);
      if (log == null) {
        log = new FieldLog(name, logs.size());
        logsByName.put(name, log);
        logs.add(log);
      }
      if (previous != null && previous.successor == null) {
        previous.successor = log;
      }
    }
    if (log.recordKind(doc, kind)) {
      layout = null;
      lastLayoutDoc = doc;
    }
    return log;
  }

  /**
   * Inverts a large document at once. Its terms refer to each other, and its inversion can take far
   * more heap than an estimate.
   */
  private void invertValues(AnalyzedDocument document, Predicate<String> isOmittedField) {
    AnalyzedDocument.Reader reader = document.openReader();
    for (int index = 0; index < document.getValueCount(); index++) {
      String name = document.getFieldName(index);
      ValueKind kind = reader.readKind();
      if (isOmittedField.test(name)) {
        reader.skipValue(kind, null);
        continue;
      }
      FieldLog log;
      synchronized (this) {
        logPendingDocuments();
        log = prepareLog(null, name, docCount, kind);
      }
      synchronized (log.field) {
        invertLog(log, docCount + 1);
        log.field.invertValue(docCount, kind, reader);
        synchronized (this) {
          valueBytes += log.field.measureGrowth();
        }
      }
    }
  }

  /** Inverts the entries below {@code docLimit}. The caller holds the monitor of the field. */
  private void invertLog(FieldLog log, int docLimit) {
    AnalyzedDocument.Reader entries;
    synchronized (this) {
      entries = log.openEntries();
    }
    if (entries == null) {
      return;
    }
    log.field.invertEntries(entries, docLimit);
    synchronized (this) {
      valueBytes += log.field.measureGrowth() - log.removeEntries(entries.getOffset());
    }
  }
}
