package wulan.engine.store.shared;

import java.util.Arrays;
import java.util.BitSet;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.FixedBitSet;
import wulan.engine.index.BlockKernels;
import wulan.engine.index.DocSet;

/**
 * The deleted documents of a shared segment, as bits in copy-on-write pages and as a log in the
 * order of their deletion. A view copies only the table of pages. A <em>position</em> is a number
 * of deletions. The caller excludes concurrent writes; views and {@link #getLog} are thread-safe.
 */
final class DeletedDocs {
  private static final int PAGE_SHIFT = 7;
  private static final int PAGE_LENGTH = 1 << PAGE_SHIFT;
  private static final long[] EMPTY_PAGE = new long[PAGE_LENGTH];

  /** The first {@code position} deletions. {@code pages} covers the segment and is immutable. */
  record View(long[][] pages, int position) {
    /** Returns 1 if {@code doc} is deleted, or else 0. */
    int countDeleted(int doc) {
      return (int) (getWord(pages, doc >> DocSet.BLOCK_SHIFT) >>> doc) & 1;
    }

    void removeFrom(DocSet docs) {
      long[] words = docs.getShrinkableWords();
      if (docs.isSparse()) {
        int[] blocks = docs.getBlocks();
        for (int i = 0, count = docs.listBlocks(); i < count; i++) {
          words[blocks[i]] &= ~getWord(pages, blocks[i]);
        }
        return;
      }
      for (int start = docs.getStart(), end; start < docs.getEnd(); start = end) {
        long[] page = pages[start >> PAGE_SHIFT];
        int base = start & -PAGE_LENGTH;
        end = Math.min(docs.getEnd(), base + PAGE_LENGTH);
        if (page != EMPTY_PAGE) {
          BlockKernels.INSTANCE.intersectArray(words, start, end, page, base, -1L);
        }
      }
    }

    FixedBitSet createLiveDocs(int maxDoc) {
      FixedBitSet docs = new FixedBitSet(maxDoc);
      Arrays.setAll(docs.getBits(), block -> getWord(pages, block));
      docs.flip(0, maxDoc);
      return docs;
    }
  }

  /** The pages that no view has, and that can therefore be written. */
  private final BitSet privatePages = new BitSet();

  private long[][] pages = {};
  private volatile int[] log = {};
  private int position;

  private static long getWord(long[][] pages, int block) {
    return pages[block >> PAGE_SHIFT][block & (PAGE_LENGTH - 1)];
  }

  int getPosition() {
    return position;
  }

  /** Returns the deleted documents by position, at least up to that of any view. Do not modify. */
  int[] getLog() {
    return log;
  }

  /** Returns false if {@code doc} is already deleted. */
  boolean addDoc(int doc) {
    growPages(doc + 1);
    int block = doc >> DocSet.BLOCK_SHIFT;
    if ((getWord(pages, block) & 1L << doc) != 0) {
      return false;
    }
    int pageIndex = block >> PAGE_SHIFT;
    if (!privatePages.get(pageIndex)) {
      privatePages.set(pageIndex);
      pages[pageIndex] = pages[pageIndex].clone();
    }
    pages[pageIndex][block & (PAGE_LENGTH - 1)] |= 1L << doc;
    int[] docs = log;
    if (position == docs.length) {
      docs = ArrayUtil.grow(docs);
      log = docs;
    }
    docs[position++] = doc;
    return true;
  }

  View createView(int maxDoc) {
    growPages(maxDoc);
    privatePages.clear();
    return new View(pages.clone(), position);
  }

  private void growPages(int maxDoc) {
    int oldCount = pages.length;
    int pageCount = Math.ceilDiv(DocSet.countBlocks(maxDoc), PAGE_LENGTH);
    if (pageCount > oldCount) {
      pages = Arrays.copyOf(pages, pageCount);
      Arrays.fill(pages, oldCount, pageCount, EMPTY_PAGE);
    }
  }
}
