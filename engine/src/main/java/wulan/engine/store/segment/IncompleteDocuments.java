package wulan.engine.store.segment;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Term;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.engine.store.MetaFields;
import wulan.engine.store.MetaFields.Defect;
import wulan.engine.store.value.ValueFileSet;

/** Finds the live documents of a segment that have a {@link Defect}. */
public final class IncompleteDocuments {
  private static final Logger LOGGER = LoggerFactory.getLogger(IncompleteDocuments.class);

  private IncompleteDocuments() {}

  /** Describes a live document that is not fully indexed, or returns null if there is none. */
  public static @Nullable String describeUnindexed(SegmentView view) throws IOException {
    for (Defect defect : List.of(Defect.UNINDEXED_VALUE, Defect.UNINDEXED_FIELDS)) {
      List<Integer> docs = listDocs(view, defect);
      if (!docs.isEmpty()) {
        Segment segment = view.segment();
        return "document [%s] is not fully indexed, because %s; overwrite or delete it"
            .formatted(
                segment.readRecord(segment.getRootRecord(docs.getFirst()), false).getHeader().id(),
                defect == Defect.UNINDEXED_VALUE
                    ? "one of its values is corrupt"
                    : "indexing it has failed or needed too much heap");
      }
    }
    return null;
  }

  /**
   * Reads the values that an earlier store has found corrupt or lost, which marks their files as
   * damaged again. Returns whether such a document is now intact, so that reindexing repairs it.
   */
  public static boolean verifyValues(SegmentView view, ValueFileSet values) {
    boolean repairable = false;
    try {
      for (Defect defect : List.of(Defect.LOST_VALUE, Defect.UNINDEXED_VALUE)) {
        for (int doc : listDocs(view, defect)) {
          if (!hasIntactValues(view.segment(), doc, values)) {
            return false;
          }
          repairable = true;
        }
      }
    } catch (IOException | UncheckedIOException exception) {
      // The first search that reads the same block of the index fails the store.
      LOGGER.debug("cannot list the incomplete documents: {}", exception.getMessage());
    }
    return repairable;
  }

  private static boolean hasIntactValues(Segment segment, int doc, ValueFileSet values) {
    try {
      StoredRecord record = segment.readRecord(segment.getRootRecord(doc), false);
      for (int index = 0; index < record.getValues().size(); index++) {
        record.readValue(values, index);
      }
      return true;
    } catch (IOException exception) {
      LOGGER.warn("a stored document is damaged: {}", exception.getMessage());
      return false;
    }
  }

  private static List<Integer> listDocs(SegmentView view, Defect defect) throws IOException {
    Term term = new Term(MetaFields.DEFECTS, defect.name());
    if (view.getLiveDocCount() == 0
        || view.getIndex().findPostings(term.field(), term.bytes()) == null) {
      return List.of();
    }
    List<Integer> docs = new ArrayList<>();
    PostingsEnum postings = view.openReader().postings(term);
    while (postings != null && postings.nextDoc() != PostingsEnum.NO_MORE_DOCS) {
      if (view.isLive(postings.docID())) {
        docs.add(postings.docID());
      }
    }
    return docs;
  }
}
