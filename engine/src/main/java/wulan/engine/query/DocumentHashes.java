package wulan.engine.query;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.IOSupplier;
import org.apache.lucene.util.StringHelper;
import wulan.engine.index.Cancellation;
import wulan.engine.index.SegmentIndex;
import wulan.engine.index.SegmentReader;
import wulan.engine.store.MetaFields;

/** A hash of each document's ID or keyword, which is the same on every copy. */
final class DocumentHashes {
  /** By segment and field, for as long as the segment is reachable. */
  private static final LoadingCache<SegmentIndex, Map<String, int[]>> HASHES =
      Caffeine.newBuilder().weakKeys().build(_ -> new ConcurrentHashMap<>());

  private DocumentHashes() {}

  /** Returns the hashes by doc ID. A nested document has that of its top-level document. */
  static int[] getIdHashes(LeafReader reader) throws IOException {
    return getHashes(reader, MetaFields.ID, () -> computeIdHashes(reader));
  }

  /**
   * Returns an array by ordinal of the field's column, which the caller fills as it needs hashes.
   * All threads store the same values.
   */
  static int[] getTermHashes(LeafReader reader, String field, int termCount) throws IOException {
    return getHashes(reader, field, () -> new int[termCount]);
  }

  static int computeHash(BytesRef term) {
    return StringHelper.murmurhash3_x86_32(term, 0);
  }

  private static int[] getHashes(LeafReader reader, String field, IOSupplier<int[]> factory)
      throws IOException {
    Map<String, int[]> hashesByField = HASHES.get(SegmentReader.getIndex(reader.getContext()));
    int[] hashes = hashesByField.get(field);
    if (hashes == null) {
      hashes = factory.get();
      hashesByField.put(field, hashes);
    }
    return hashes;
  }

  private static int[] computeIdHashes(LeafReader reader) throws IOException {
    int[] hashes = new int[reader.maxDoc()];
    FixedBitSet topLevelDocs = new FixedBitSet(hashes.length);
    // Older snapshots share the result, so it includes the IDs that are deleted in this one.
    Terms terms = SegmentReader.getIndex(reader.getContext()).findTerms(MetaFields.ID);
    TermsEnum ids = terms == null ? TermsEnum.EMPTY : terms.iterator();
    PostingsEnum docs = null;
    for (BytesRef id = ids.next(); id != null; id = ids.next()) {
      Cancellation.getCurrent().countSteps(1);
      docs = ids.postings(docs, PostingsEnum.NONE);
      while (docs.nextDoc() != DocIdSetIterator.NO_MORE_DOCS) {
        hashes[docs.docID()] = computeHash(id);
        topLevelDocs.set(docs.docID());
      }
    }
    for (int doc = hashes.length - 2; doc >= 0; doc--) {
      hashes[doc] = topLevelDocs.get(doc) ? hashes[doc] : hashes[doc + 1];
    }
    return hashes;
  }
}
