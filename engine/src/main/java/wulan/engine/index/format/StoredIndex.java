package wulan.engine.index.format;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.FieldInfos;
import org.apache.lucene.index.Terms;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import wulan.engine.index.Column;
import wulan.engine.index.Prefetcher;
import wulan.engine.index.SegmentIndex;
import wulan.engine.index.TermLookup;
import wulan.engine.store.file.Section;
import wulan.engine.vector.VectorColumn;

/**
 * The index in a segment file's section. It reads the section in place, and keeps only a {@link
 * FieldTable} on the heap. The table of a segment with many more fields than documents would take
 * more heap than the file has bytes, so such a segment keeps its encoded {@link IndexLayout}.
 */
public final class StoredIndex implements SegmentIndex {
  private static final int MIN_EVICTABLE_FIELD_COUNT = 128;

  private final Section section;
  private final int maxDoc;
  private final List<String> sortFields;
  private final Map<String, Float> filterShares;
  private final Map<String, VectorColumn> vectorColumns = new HashMap<>();

  // Exactly one of these is null.
  private final @Nullable FieldTable residentTable;
  private final FieldTable.@Nullable Evictable evictableTable;

  public StoredIndex(Section section) throws IOException {
    byte[] encodedLayout = IndexLayout.readEncodedLayout(section);
    IndexLayout layout = IndexLayout.decodeLayout(encodedLayout, section);
    this.section = section;
    maxDoc = layout.maxDoc();
    sortFields = layout.sortFields();
    filterShares = layout.filterShares();
    for (IndexLayout.VectorParts parts : layout.vectors()) {
      vectorColumns.put(parts.field(), new StoredVectors(section, parts));
    }
    boolean isEvictable = layout.fields().size() > Math.max(MIN_EVICTABLE_FIELD_COUNT, maxDoc);
    residentTable = isEvictable ? null : new FieldTable(section, layout.fields());
    evictableTable =
        isEvictable ? new FieldTable.Evictable(() -> decodeTable(encodedLayout, section)) : null;
  }

  private static FieldTable decodeTable(byte[] encodedLayout, Section section) {
    try {
      return new FieldTable(section, IndexLayout.decodeLayout(encodedLayout, section).fields());
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  FieldTable getTable() {
    return residentTable != null ? residentTable : requireNonNull(evictableTable).getTable();
  }

  /**
   * Builds what searches have built on the heap for {@code predecessor}, an input of this segment's
   * merge, so that the first searches of this segment need not.
   */
  public void inheritCaches(StoredIndex predecessor) {
    FieldTable table = getTable();
    FieldTable previous = predecessor.getTable();
    for (FieldInfo info : table.infos) {
      int previousNumber = previous.numbers.findNumber(info.name);
      StoredColumn column = table.values[info.number];
      StoredColumn previousColumn = previous.values[previousNumber];
      if (column != null && previousColumn != null) {
        column.inheritCaches(previousColumn);
      }
      StoredTerms terms = table.terms[info.number];
      StoredTerms previousTerms = previous.terms[previousNumber];
      if (terms != null && previousTerms != null) {
        terms.inheritCaches(previousTerms);
      }
    }
  }

  /** Returns the fields that order the documents, most significant first. */
  public List<String> getSortFields() {
    return sortFields;
  }

  /** Returns the {@link FilterStatistics#getShares} that the order was selected for. */
  public Map<String, Float> getFilterShares() {
    return filterShares;
  }

  @Override
  public int getMaxDoc() {
    return maxDoc;
  }

  @Override
  public FieldInfos getFieldInfos() {
    return getTable().infos;
  }

  @Override
  public @Nullable Column findColumn(String field) {
    FieldTable table = getTable();
    return table.values[table.numbers.findNumber(field)];
  }

  @Override
  public @Nullable Column findNorms(String field) {
    FieldTable table = getTable();
    return table.norms[table.numbers.findNumber(field)];
  }

  @Override
  public Map<String, VectorColumn> getVectorColumns() {
    return vectorColumns;
  }

  @Override
  public TermLookup startLookup(String field, BytesRef term) {
    FieldTable table = getTable();
    StoredTerms fieldTerms = table.terms[table.numbers.findNumber(field)];
    return fieldTerms == null ? TermLookup.EMPTY : new StoredTerms.Lookup(fieldTerms, term);
  }

  @Override
  public void prefetchObjects(Prefetcher prefetcher) {
    MemorySegment memory = section.findMemory();
    if (residentTable != null) {
      prefetcher.consumeValue(
          residentTable.norms.length ^ residentTable.terms.length ^ residentTable.values.length);
    }
    prefetcher.consumeValue(memory != null && memory.scope().isAlive() ? 1 : 0);
  }

  @Override
  public @Nullable Terms findTerms(String field) {
    FieldTable table = getTable();
    return table.terms[table.numbers.findNumber(field)];
  }
}
