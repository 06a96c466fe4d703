package wulan.engine.document;

import java.util.List;
import java.util.Set;
import org.apache.lucene.document.Document;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.engine.store.MetaFields;
import wulan.runtime.memory.NodeMemory;
import wulan.runtime.regex.StepBudget;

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
    ValueParser values = new ValueParser(null, format1);
    values.setBudgets(budgets);
    List<Document> documents = SourceParser.parseDocuments(schema, id, source, values, budgets);
    for (String path : values.getUnindexedPaths()) {
      MetaFields.addUnindexedPath(documents, schema.getMapping(), path);
      LOGGER.warn(
          "a text of field [{}] in document [{}] exceeds a limit of analysis, so it is stored but not indexed; shorten it",
          path,
          id);
    }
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

  /** Adds a stored source to {@code cost}, and returns its values that could be misread. */
  static Set<ValueParser.FieldValue> walkStoredSource(
      IndexSchema schema, byte[] source, IndexingCost cost) {
    return walkStoredSource(schema, source, cost, RefusalPolicy.SKIP_ALL);
  }

  /** As the overload, with a {@code refusalPolicy} that must skip every value. */
  static Set<ValueParser.FieldValue> walkStoredSource(
      IndexSchema schema, byte[] source, IndexingCost cost, RefusalPolicy refusalPolicy) {
    ValueParser values = new ValueParser(cost, false);
    // One budget for all values bounds the time of the walk, and a failing value is skipped.
    return StepBudget.runInRequestScope(
        () -> {
          SourceParser.checkSource(schema, "", source, values, refusalPolicy, null);
          return values.getMisreadableValues().keySet();
        });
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
