package wulan.engine.document;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.StringHelper;
import org.jspecify.annotations.Nullable;
import wulan.engine.analysis.ExpansionLimits;

/**
 * Estimates the heap that indexing one document takes, during one walk of its source. An upper
 * bound needs no analysis for most analyzers. A measurement analyzes all text and counts distinct
 * terms. Single use; see journal/decisions/document-cost.md.
 */
final class IndexingCost {
  /** Ends a walk whose cost has passed its maximum. */
  static final class ExceededException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private ExceededException() {
      super(null, null, false, false);
    }
  }

  /** The Lucene fields of one value or nested object, and their column entries. */
  static final int VALUE_BYTES = 256;

  /** The entry of one field for one Lucene document, with or without a value. */
  static final int CELL_BYTES = 14;

  /** One position in a posting list. */
  private static final int TOKEN_BYTES = 16;

  /** One entry of the term dictionary and its posting list, without the term's bytes. */
  private static final int DISTINCT_TERM_BYTES = 64;

  /** The doc value of one token of a {@code fielddata} field. */
  private static final int FIELDDATA_TOKEN_BYTES = 128;

  /** A character in UTF-8, with the spare capacity of the array that holds it. */
  private static final int CHARACTER_BYTES = 8;

  /** Takes 2 MB, and estimates up to 100 million distinct terms within 1%. */
  private static final int TERM_HASH_COUNT = 1 << 24;

  private final long maxBytes;
  private final boolean measuring;
  private final int maxFieldCount;
  private long byteCount;
  private int valueCount;
  private int nestedObjectCount;

  // Used only by a measurement.
  private final Set<SchemaField> fields;
  private final Map<String, Long> entryCountsByPath;
  private @Nullable FixedBitSet termHashes;
  private int setHashCount;
  private String sourcePath = "";
  private long pendingEntryCount;

  private IndexingCost(long maxBytes, boolean measuring, int maxFieldCount) {
    this.maxBytes = maxBytes;
    this.measuring = measuring;
    this.maxFieldCount = maxFieldCount;
    fields = measuring ? new HashSet<>() : Set.of();
    entryCountsByPath = measuring ? new HashMap<>() : Map.of();
  }

  /** {@code maxFieldCount} bounds the distinct fields that the document can have. */
  static IndexingCost createUpperBound(long maxBytes, int maxFieldCount) {
    return new IndexingCost(maxBytes, false, maxFieldCount);
  }

  static IndexingCost createMeasurement(long maxBytes) {
    return new IndexingCost(maxBytes, true, 0);
  }

  /** Returns the most bytes that one character of a value of {@code field} is expected to take. */
  static long estimateCharacterBytes(SchemaField field) {
    return field.isAnalyzed()
        ? (long) field.getIndexAnalyzer().expansionFactor()
            * (TOKEN_BYTES
                + DISTINCT_TERM_BYTES
                + CHARACTER_BYTES
                + (field.hasDocValues() ? FIELDDATA_TOKEN_BYTES : 0))
        : CHARACTER_BYTES;
  }

  /**
   * Attributes what follows to {@code field} of the source, also in its multi-fields and copies.
   */
  void startSourceField(SchemaField field) {
    if (measuring) {
      flushEntryCount();
      sourcePath = field.getPath();
    }
  }

  /** Adds a value, of which {@code characterCount} characters are kept as they are. */
  void addValue(SchemaField field, int characterCount) {
    if (measuring) {
      fields.add(field);
    }
    valueCount++;
    addEntry(VALUE_BYTES + (long) characterCount * (field.isAnalyzed() ? 1 : CHARACTER_BYTES));
  }

  void addNestedObject(SchemaField field) {
    startSourceField(field);
    nestedObjectCount++;
    addEntry(VALUE_BYTES);
  }

  /** Adds the tokens of {@code text} without analysis. Returns false if it must be analyzed. */
  boolean tryAddText(SchemaField field, String text) {
    if (measuring || !field.getIndexAnalyzer().knownIndexable().test(text)) {
      return false;
    }
    addEntry(text.length() * estimateCharacterBytes(field));
    return true;
  }

  /**
   * Runs {@code analysis}, and adds the characters that character filters add during it, because
   * one token can hold them all.
   */
  <T> T countCharFilterGrowth(Supplier<T> analysis) {
    return ExpansionLimits.observeGrowth(
        characterCount -> addEntry(characterCount * CHARACTER_BYTES), analysis);
  }

  void addToken(SchemaField field, BytesRef term) {
    double distinctTermCount = measuring ? countDistinctTerm(field, term) : 1;
    // A repeated term is not stored again, but its length bounds the time spent on hashing.
    addEntry(
        TOKEN_BYTES
            + term.length / 8
            + (long) (distinctTermCount * (DISTINCT_TERM_BYTES + 1.5 * term.length))
            + (field.hasDocValues() ? FIELDDATA_TOKEN_BYTES + 2L * term.length : 0));
  }

  long getBytes() {
    int fieldCount = measuring ? fields.size() : Math.min(valueCount, maxFieldCount);
    return byteCount + (long) nestedObjectCount * fieldCount * CELL_BYTES;
  }

  int getNestedObjectCount() {
    return nestedObjectCount;
  }

  /** Returns the measured count of values, tokens and nested objects of each source field. */
  Map<String, Long> getEntryCountsByPath() {
    flushEntryCount();
    return entryCountsByPath;
  }

  private void addEntry(long entryBytes) {
    byteCount += entryBytes;
    pendingEntryCount++;
    if (getBytes() > maxBytes) {
      throw new ExceededException();
    }
  }

  private void flushEntryCount() {
    if (pendingEntryCount > 0) {
      entryCountsByPath.merge(sourcePath, pendingEntryCount, Long::sum);
      pendingEntryCount = 0;
    }
  }

  /**
   * Returns by how much {@code term} raises the estimated count of distinct terms. A new hash also
   * stands for the new terms whose hashes have collided with earlier ones.
   */
  private double countDistinctTerm(SchemaField field, BytesRef term) {
    if (termHashes == null) {
      termHashes = new FixedBitSet(TERM_HASH_COUNT);
    }
    int seed = StringHelper.GOOD_FAST_HASH_SEED ^ field.getPath().hashCode();
    return termHashes.getAndSet(StringHelper.murmurhash3_x86_32(term, seed) & (TERM_HASH_COUNT - 1))
        ? 0
        : (double) TERM_HASH_COUNT / (TERM_HASH_COUNT - setHashCount++);
  }
}
