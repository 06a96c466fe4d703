package wulan.engine.store.segment;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.BytesRef;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.engine.index.SegmentIndex;
import wulan.engine.store.MetaFields;
import wulan.engine.store.MetaFields.Defect;
import wulan.engine.store.value.ValueFileSet;

/** Finds the live documents of a segment that lack large values or indexed values. */
public final class IncompleteDocuments {
  private static final Logger LOGGER = LoggerFactory.getLogger(IncompleteDocuments.class);

  private IncompleteDocuments() {}

  /** Returns the index of {@code view}, guarded if a live document is not fully indexed. */
  static SegmentIndex guardIndex(SegmentView view) throws IOException {
    Terms terms = view.getIndex().findTerms(MetaFields.UNINDEXED_PATHS);
    if (terms == null) {
      return view.getIndex();
    }
    Map<String, String> idsByPath = new LinkedHashMap<>();
    TermsEnum paths = terms.iterator();
    for (BytesRef path = paths.next(); path != null; path = paths.next()) {
      String pathText = path.utf8ToString();
      List<Integer> docs = listLiveDocs(view, paths);
      if (!docs.isEmpty()) {
        Segment segment = view.segment();
        idsByPath.put(
            pathText,
            segment.readRecord(segment.getRootRecord(docs.getFirst()), false).getHeader().id());
      }
    }
    return idsByPath.isEmpty() ? view.getIndex() : new GuardedIndex(view.getIndex(), idsByPath);
  }

  /** Returns whether a live document of {@code view}, which has one, is not fully indexed. */
  public static boolean hasUnindexedDocument(SegmentView view) throws IOException {
    return guardIndex(view) != view.getIndex();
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
    Terms terms =
        view.getLiveDocCount() == 0 ? null : view.getIndex().findTerms(MetaFields.DEFECTS);
    TermsEnum names = terms == null ? TermsEnum.EMPTY : terms.iterator();
    return names.seekExact(new BytesRef(defect.name())) ? listLiveDocs(view, names) : List.of();
  }

  private static List<Integer> listLiveDocs(SegmentView view, TermsEnum term) throws IOException {
    List<Integer> docs = new ArrayList<>();
    PostingsEnum postings = term.postings(null, PostingsEnum.NONE);
    while (postings.nextDoc() != PostingsEnum.NO_MORE_DOCS) {
      if (view.isLive(postings.docID())) {
        docs.add(postings.docID());
      }
    }
    return docs;
  }
}
