package wulan.engine.document;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.lucene.document.Document;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.engine.store.MetaFields;
import wulan.runtime.NodeMemory;
import wulan.runtime.WulanException;

/**
 * Converts committed sources into Lucene documents. It applies no limit of a request. A source that
 * would exhaust the heap is indexed without its oversized values, so that it cannot stop the node.
 */
final class SourceIndexer {
  private static final Logger LOGGER = LoggerFactory.getLogger(SourceIndexer.class);

  /** The most heap that this process spends on one committed document. */
  static final long MAX_DOCUMENT_BYTES = NodeMemory.measureProcess().getDocumentIndexingBytes();

  private SourceIndexer() {}

  /**
   * Returns the nested documents, followed by the root. See {@link ValueParser} for {@code
   * format1}.
   */
  static List<Document> parseDocuments(
      IndexSchema schema, String id, byte[] source, boolean format1, long maxBytes) {
    FieldBudgets budgets = fitsMemory(schema, source, maxBytes) ? null : new FieldBudgets(schema);
    List<Document> documents =
        SourceParser.parseDocuments(schema, id, source, new ValueParser(null, format1), budgets);
    if (budgets != null) {
      budgets
          .getExceededPaths()
          .forEach(path -> MetaFields.addUnindexedPath(documents, schema.getMapping(), path));
      budgets
          .getExceededPaths()
          .forEach(
              path -> LuceneFields.addMarker(documents.getLast(), IndexSchema.IGNORED_FIELD, path));
      LOGGER.warn(
          "indexing document [{}] needs more than {} bytes of heap, so it is stored whole but indexed without values of {}; shorten them, or raise the heap and write it again",
          id,
          maxBytes,
          budgets.getExceededPaths());
    }
    return documents;
  }

  /**
   * The values of a stored source that a new document must not have.
   *
   * @param refusedValues those that a mapping refuses which has changed since they were stored
   */
  record StoredValues(
      Set<ValueParser.FieldValue> misreadableValues,
      Set<SourceParser.RefusedValue> refusedValues) {}

  /** Adds a stored source to {@code cost}. */
  static StoredValues walkStoredSource(IndexSchema schema, byte[] source, IndexingCost cost) {
    ValueParser values = new ValueParser(cost, false);
    Set<SourceParser.RefusedValue> refusedValues = new HashSet<>();
    try {
      SourceParser.checkSource(
          schema,
          "",
          source,
          values,
          value -> {
            refusedValues.add(value);
            return true;
          },
          null);
    } catch (WulanException _) {
      // A few refusals cannot be skipped. The values before them have been counted.
    }
    return new StoredValues(values.getMisreadableValues().keySet(), refusedValues);
  }

  /** Each test is more exact and more expensive than the previous one. */
  private static boolean fitsMemory(IndexSchema schema, byte[] source, long maxBytes) {
    return schema.getCostTable().estimateBytes(source.length) <= maxBytes
        || isWithinMaximum(
            schema,
            source,
            IndexingCost.createUpperBound(maxBytes, schema.getMapping().fields().size()))
        || isWithinMaximum(schema, source, IndexingCost.createMeasurement(maxBytes));
  }

  private static boolean isWithinMaximum(IndexSchema schema, byte[] source, IndexingCost cost) {
    try {
      walkStoredSource(schema, source, cost);
      return true;
    } catch (IndexingCost.ExceededException _) {
      return false;
    }
  }
}
