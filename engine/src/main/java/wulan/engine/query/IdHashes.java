package wulan.engine.query;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.io.IOException;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.StringHelper;
import wulan.engine.index.Cancellation;
import wulan.engine.index.SegmentIndex;
import wulan.engine.index.SegmentReader;
import wulan.engine.store.MetaFields;

/** A hash of each document's ID, which is the same on every copy and after every edit. */
final class IdHashes {
  /** Keeps the hashes of a segment for as long as it is reachable. */
  private static final Cache<SegmentIndex, int[]> HASHES_BY_SEGMENT =
      Caffeine.newBuilder().weakKeys().build();

  private IdHashes() {}

  /** Returns the hashes by doc ID. A nested document has that of its top-level document. */
  static int[] getHashes(LeafReader reader) throws IOException {
    SegmentIndex segment = SegmentReader.getIndex(reader.getContext());
    int[] hashes = HASHES_BY_SEGMENT.getIfPresent(segment);
    if (hashes == null) {
      hashes = computeHashes(reader);
      HASHES_BY_SEGMENT.put(segment, hashes);
    }
    return hashes;
  }

  private static int[] computeHashes(LeafReader reader) throws IOException {
    int[] hashes = new int[reader.maxDoc()];
    TermsEnum ids = Terms.getTerms(reader, MetaFields.ID).iterator();
    PostingsEnum docs = null;
    for (BytesRef id = ids.next(); id != null; id = ids.next()) {
      Cancellation.getCurrent().countSteps(1);
      docs = ids.postings(docs, PostingsEnum.NONE);
      while (docs.nextDoc() != DocIdSetIterator.NO_MORE_DOCS) {
        // The lowest bit distinguishes a hash from the 0 of a nested document.
        hashes[docs.docID()] = StringHelper.murmurhash3_x86_32(id, 0) | 1;
      }
    }
    for (int doc = hashes.length - 2; doc >= 0; doc--) {
      hashes[doc] = hashes[doc] == 0 ? hashes[doc + 1] : hashes[doc];
    }
    return hashes;
  }
}
