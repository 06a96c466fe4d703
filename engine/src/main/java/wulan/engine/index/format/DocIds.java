package wulan.engine.index.format;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import org.apache.lucene.store.DataOutput;
import wulan.engine.index.BlockKernels;
import wulan.engine.index.Cancellation;
import wulan.engine.index.Column;
import wulan.engine.index.DocCursor;
import wulan.engine.index.DocSet;
import wulan.engine.index.Workspace;
import wulan.engine.store.file.Section;

/**
 * A non-empty set of doc IDs in the section, in the encoding that suits its density. A member's
 * <em>rank</em> is the number of lower ones. The methods take memory from {@link #loadDocs}.
 *
 * <ul>
 *   <li>A <em>range</em> has every ID from the first to the last, and no data.
 *   <li>A <em>bitmap</em> has a word for each block from the first member's to the last one's. In a
 *       ranked one, the number of members before each word follows.
 *   <li>A <em>list</em> splits each member's distance from the first into a bucket number and low
 *       bits. It has the first rank of each bucket after the first, then the members' low bits.
 * </ul>
 *
 * @param encoding {@link #RANGE}, {@link #BITMAP}, {@link #RANKED_BITMAP}, or {@link #LIST} plus
 *     the number of low bits
 */
record DocIds(int count, int firstDoc, int lastDoc, int encoding, long offset) {
  static final int RANGE = 0;
  static final int BITMAP = 1;
  static final int RANKED_BITMAP = 2;
  static final int LIST = 3;

  /** The rank of a document that is not a member. */
  static final int ABSENT = Column.NO_VALUE;

  /** From this density on, a bitmap is under three times the size of a list, and much faster. */
  private static final int MIN_BITMAP_DOCS_PER_BLOCK = 2;

  /** Finding a document in a list costs as much as decoding this many of its members. */
  private static final int DOCS_PER_PROBE = 12;

  /** One unaligned read holds the low bits of four members up to this width. */
  private static final int MAX_QUAD_WIDTH = 14;

  /** The mean size of a list's buckets is at most this. */
  private static final int MAX_DOCS_PER_BUCKET = 16;

  /**
   * Writes the ascending {@code docs[0..count)} to {@code output}, whose next byte will be at
   * {@code offset}. Unless {@code ranked}, the result may not be asked for ranks.
   */
  static DocIds writeDocs(DataOutput output, long offset, int[] docs, int count, boolean ranked)
      throws IOException {
    int firstDoc = docs[0];
    int lastDoc = docs[count - 1];
    DocIds ids = new DocIds(count, firstDoc, lastDoc, RANGE, offset);
    if (count == lastDoc - firstDoc + 1) {
      return ids;
    } else if (count > MAX_DOCS_PER_BUCKET
        && count >= MIN_BITMAP_DOCS_PER_BLOCK * ids.getBlockCount()) {
      ids = new DocIds(count, firstDoc, lastDoc, ranked ? RANKED_BITMAP : BITMAP, offset);
      ids.writeBitmap(output, docs);
    } else {
      int lowWidth =
          PackedArray.computeWidth(
              (lastDoc - firstDoc)
                  / Integer.highestOneBit(Math.ceilDiv(count, MAX_DOCS_PER_BUCKET)));
      ids = new DocIds(count, firstDoc, lastDoc, LIST + lowWidth, offset);
      ids.writeList(output, docs);
    }
    return ids;
  }

  private void writeBitmap(DataOutput output, int[] docs) throws IOException {
    long[] words = new long[getBlockCount()];
    for (int i = 0; i < count; i++) {
      words[(docs[i] >> DocSet.BLOCK_SHIFT) - getFirstBlock()] |= 1L << docs[i];
    }
    int[] ranks = new int[words.length + 1];
    for (int i = 0; i < words.length; i++) {
      output.writeLong(words[i]);
      ranks[i + 1] = ranks[i] + Long.bitCount(words[i]);
    }
    PackedArray.writeElements(output, getRanks().width(), getRanks().length(), i -> ranks[i]);
  }

  private void writeList(DataOutput output, int[] docs) throws IOException {
    int lowWidth = encoding - LIST;
    PackedWriter ranks = new PackedWriter(output, PackedArray.computeWidth(count));
    for (int bucket = 1, rank = 0; bucket <= (lastDoc - firstDoc) >>> lowWidth; bucket++) {
      while (docs[rank] - firstDoc < bucket << lowWidth) {
        rank++;
      }
      ranks.addElement(rank);
    }
    ranks.finishArray();
    PackedWriter lowBits = new PackedWriter(output, lowWidth);
    for (int rank = 0; rank < count; rank++) {
      lowBits.addElement((docs[rank] - firstDoc) & ((1L << lowWidth) - 1));
    }
    lowBits.finishArray();
  }

  private int getFirstBlock() {
    return firstDoc >> DocSet.BLOCK_SHIFT;
  }

  private int getBlockCount() {
    return (lastDoc >> DocSet.BLOCK_SHIFT) - getFirstBlock() + 1;
  }

  /** Returns the ranks of a bitmap's words, or of a list's buckets after the first. */
  private PackedArray getRanks() {
    int width = PackedArray.computeWidth(count);
    return encoding >= LIST
        ? new PackedArray(offset, width, (lastDoc - firstDoc) >>> (encoding - LIST))
        : new PackedArray(
            offset + (long) Long.BYTES * getBlockCount(),
            width,
            encoding == RANKED_BITMAP ? getBlockCount() : 0);
  }

  private PackedArray getLowBits() {
    return new PackedArray(getRanks().getEndOffset(), encoding - LIST, count);
  }

  long getEndOffset() {
    return encoding == RANGE
        ? offset
        : encoding >= LIST ? getLowBits().getEndOffset() : getRanks().getEndOffset();
  }

  MemorySegment loadDocs(Section section) {
    return section.loadRange(offset, getEndOffset() - offset);
  }

  private long getWord(MemorySegment memory, int block) {
    return memory.get(PackedArray.WORD, offset + (long) Long.BYTES * (block - getFirstBlock()));
  }

  private int getBucketStart(MemorySegment memory, PackedArray ranks, int bucket) {
    return bucket == 0
        ? 0
        : bucket > ranks.length() ? count : (int) ranks.getElement(memory, bucket - 1);
  }

  /** Returns the number of members below {@code doc}, which is between the first and the last. */
  int countBefore(MemorySegment memory, int doc) {
    if (encoding == RANGE) {
      return doc - firstDoc;
    }
    PackedArray ranks = getRanks();
    if (encoding < LIST) {
      int block = doc >> DocSet.BLOCK_SHIFT;
      return (int) ranks.getElement(memory, block - getFirstBlock())
          + Long.bitCount(getWord(memory, block) & ((1L << doc) - 1));
    }
    PackedArray lowBits = getLowBits();
    int bucket = (doc - firstDoc) >>> lowBits.width();
    int target = doc - firstDoc - (bucket << lowBits.width());
    int low = getBucketStart(memory, ranks, bucket);
    for (int high = getBucketStart(memory, ranks, bucket + 1); low < high; ) {
      int middle = (low + high) >>> 1;
      if (lowBits.getElement(memory, middle) < target) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Returns the rank of {@code doc} or {@link #ABSENT}. In a bitmap without ranks, all are 0. */
  int findRank(MemorySegment memory, int doc) {
    if (doc < firstDoc || doc > lastDoc) {
      return ABSENT;
    } else if (encoding == RANGE) {
      return doc - firstDoc;
    } else if (encoding < LIST) {
      boolean isMember = (getWord(memory, doc >> DocSet.BLOCK_SHIFT) & (1L << doc)) != 0;
      return !isMember ? ABSENT : encoding == BITMAP ? 0 : countBefore(memory, doc);
    }
    int rank = countBefore(memory, doc);
    PackedArray lowBits = getLowBits();
    int bucket = (doc - firstDoc) >>> lowBits.width();
    return rank < getBucketStart(memory, getRanks(), bucket + 1)
            && lowBits.getElement(memory, rank) == doc - firstDoc - (bucket << lowBits.width())
        ? rank
        : ABSENT;
  }

  boolean containsDoc(MemorySegment memory, int doc) {
    return encoding == RANKED_BITMAP
        ? doc >= firstDoc
            && doc <= lastDoc
            && (getWord(memory, doc >> DocSet.BLOCK_SHIFT) & (1L << doc)) != 0
        : findRank(memory, doc) != ABSENT;
  }

  /** See {@link wulan.engine.index.Postings#selectMembers}. No branch depends on a document. */
  int selectMembers(MemorySegment memory, int[] docs, int docCount) {
    int boundedCount = 0;
    for (int i = 0; i < docCount; i++) {
      int doc = docs[i];
      docs[boundedCount] = doc;
      boundedCount += ~((doc - firstDoc) | (lastDoc - doc)) >>> 31;
    }
    if (encoding == RANGE) {
      return boundedCount;
    }
    Workspace workspace = Workspace.getCurrent();
    Workspace.Batch batch = workspace.acquireBatch();
    int[] flags = batch.integers;
    if (encoding >= LIST) {
      searchBuckets(memory, docs, boundedCount, flags, batch.indexes);
    } else {
      for (int i = 0; i < boundedCount; i++) {
        flags[i] = (int) (getWord(memory, docs[i] >> DocSet.BLOCK_SHIFT) >>> docs[i]) & 1;
      }
    }
    int memberCount = 0;
    for (int i = 0; i < boundedCount; i++) {
      docs[memberCount] = docs[i];
      memberCount += flags[i];
    }
    workspace.returnBatch(batch);
    return memberCount;
  }

  /**
   * Sets {@code flags[i]} to 1 if the list has {@code docs[i]}, and otherwise to 0. Each step of
   * the binary searches is one loop over all documents, so that their cache misses overlap.
   */
  private void searchBuckets(
      MemorySegment memory, int[] docs, int docCount, int[] flags, int[] lengths) {
    PackedArray ranks = getRanks();
    PackedArray lowBits = getLowBits();
    int lowMask = (int) ((1L << lowBits.width()) - 1);
    int[] positions = flags;
    int maxLength = 0;
    for (int i = 0; i < docCount; i++) {
      int bucket = (docs[i] - firstDoc) >>> lowBits.width();
      positions[i] = getBucketStart(memory, ranks, bucket);
      lengths[i] = getBucketStart(memory, ranks, bucket + 1) - positions[i];
      maxLength = Math.max(maxLength, lengths[i]);
    }
    for (; maxLength > 1; maxLength -= maxLength >>> 1) {
      for (int i = 0; i < docCount; i++) {
        int half = lengths[i] >>> 1;
        int low = (int) lowBits.getElement(memory, positions[i] + half);
        positions[i] += half & ~((((docs[i] - firstDoc) & lowMask) - low) >> 31);
        lengths[i] -= half;
      }
    }
    for (int i = 0; i < docCount; i++) {
      long difference = lowBits.getElement(memory, positions[i]) ^ ((docs[i] - firstDoc) & lowMask);
      flags[i] = lengths[i] & (1 - DocSet.countIfNonZero(difference));
    }
  }

  /** Returns how many members are set in {@code words}, which covers the segment. */
  int countMembers(MemorySegment memory, long[] words) {
    int memberCount = 0;
    if (encoding < LIST) {
      Cancellation.getCurrent().countSteps(getBlockCount());
      for (int block = getFirstBlock(); block <= lastDoc >> DocSet.BLOCK_SHIFT; block++) {
        memberCount +=
            Long.bitCount(
                words[block] & (encoding == RANGE ? getRangeWord(block) : getWord(memory, block)));
      }
      return memberCount;
    }
    PackedArray ranks = getRanks();
    PackedArray lowBits = getLowBits();
    for (int bucket = 0, rank = 0; rank < count; bucket++) {
      int base = firstDoc + (bucket << lowBits.width());
      for (int end = getBucketStart(memory, ranks, bucket + 1); rank < end; rank++) {
        int doc = base + (int) lowBits.getElement(memory, rank);
        memberCount += (int) (words[doc >> DocSet.BLOCK_SHIFT] >>> doc) & 1;
      }
    }
    return memberCount;
  }

  /** Returns the members of a range in one of its blocks. */
  private long getRangeWord(int block) {
    return (block == getFirstBlock() ? -1L << firstDoc : -1L)
        & (block == lastDoc >> DocSet.BLOCK_SHIFT ? -1L >>> ~lastDoc : -1L);
  }

  /** Sets {@code result[i]} to what {@link #findRank} returns for the ascending {@code docs[i]}. */
  void findRanks(MemorySegment memory, int[] docs, int docCount, int[] result) {
    if (encoding == RANKED_BITMAP) {
      findBitmapRanks(memory, docs, docCount, result);
      return;
    } else if (encoding < LIST) {
      for (int i = 0; i < docCount; i++) {
        result[i] = findRank(memory, docs[i]);
      }
      return;
    }
    PackedArray ranks = getRanks();
    PackedArray lowBits = getLowBits();
    int bucket = -1;
    int rank = 0;
    int endRank = 0;
    long low = 0;
    for (int i = 0; i < docCount; i++) {
      result[i] = ABSENT;
      if (docs[i] >= firstDoc && docs[i] <= lastDoc) {
        int distance = docs[i] - firstDoc;
        if (distance >>> lowBits.width() != bucket) {
          bucket = distance >>> lowBits.width();
          rank = getBucketStart(memory, ranks, bucket) - 1;
          endRank = getBucketStart(memory, ranks, bucket + 1);
          low = -1;
        }
        int target = distance - (bucket << lowBits.width());
        while (low < target) {
          low = ++rank < endRank ? lowBits.getElement(memory, rank) : Long.MAX_VALUE;
        }
        result[i] = low == target ? rank : ABSENT;
      }
    }
  }

  /** Has no branch on a document's membership, so that the cache misses overlap. */
  private void findBitmapRanks(MemorySegment memory, int[] docs, int docCount, int[] result) {
    PackedArray ranks = getRanks();
    for (int i = 0; i < docCount; i++) {
      int doc = Math.min(Math.max(docs[i], firstDoc), lastDoc);
      int block = doc >> DocSet.BLOCK_SHIFT;
      long word = getWord(memory, block);
      int rank =
          (int) ranks.getElement(memory, block - getFirstBlock())
              + Long.bitCount(word & ((1L << doc) - 1));
      int isMember = (int) (word >>> doc) & (1 - DocSet.countIfNonZero(doc ^ docs[i]));
      result[i] = rank | (isMember - 1);
    }
  }

  /** Copies up to {@code limit} members from {@code doc} on to {@code result}; returns how many. */
  int readDocs(MemorySegment memory, int doc, int[] result, int limit) {
    int start = Math.max(doc, firstDoc);
    int resultCount = 0;
    if (start > lastDoc) {
      return 0;
    } else if (encoding == RANGE) {
      for (; resultCount < Math.min(limit, lastDoc - start + 1); resultCount++) {
        result[resultCount] = start + resultCount;
      }
    } else if (encoding < LIST) {
      int block = start >> DocSet.BLOCK_SHIFT;
      for (long mask = -1L << start;
          block <= lastDoc >> DocSet.BLOCK_SHIFT && resultCount < limit;
          block++, mask = -1L) {
        for (long word = getWord(memory, block) & mask;
            word != 0 && resultCount < limit;
            word &= word - 1) {
          result[resultCount++] = (block << DocSet.BLOCK_SHIFT) + Long.numberOfTrailingZeros(word);
        }
      }
    } else {
      int rank = start == firstDoc ? 0 : countBefore(memory, start);
      resultCount = Math.min(limit, count - rank);
      decodeList(memory, start, rank, resultCount, result);
    }
    return resultCount;
  }

  /** Removes from {@code docs} the documents that are not members. */
  void retainIn(Section section, DocSet docs) {
    docs.retainRange(firstDoc, lastDoc);
    if (encoding == RANGE || docs.getStart() == docs.getEnd()) {
      return;
    }
    MemorySegment memory = loadDocs(section);
    if (encoding < LIST) {
      docs.intersectBitmap(memory, offset - (long) Long.BYTES * getFirstBlock());
      return;
    }
    Workspace workspace = Workspace.getCurrent();
    long countInSpan = (long) count * (docs.getEnd() - docs.getStart()) / getBlockCount();
    if (docs.isSparse() && (long) docs.countDocs() * DOCS_PER_PROBE < countInSpan) {
      Workspace.Batch batch = workspace.acquireBatch();
      retainByProbes(memory, docs, batch);
      workspace.returnBatch(batch);
    } else {
      DocSet members = workspace.acquireEmptySet(docs);
      addTo(memory, members);
      docs.intersectSet(members);
      workspace.returnSet(members);
    }
  }

  private void retainByProbes(MemorySegment memory, DocSet docs, Workspace.Batch batch) {
    long[] words = docs.getShrinkableWords();
    DocCursor cursor = batch.cursor.resetCursor(docs);
    for (int docCount = cursor.readBatch(); docCount > 0; docCount = cursor.readBatch()) {
      findRanks(memory, cursor.docs, docCount, batch.integers);
      for (int i = 0; i < docCount; i++) {
        int doc = cursor.docs[i];
        words[doc >> DocSet.BLOCK_SHIFT] ^= (long) (batch.integers[i] >>> 31) << doc;
      }
    }
  }

  /** Adds the members in the span of {@code docs} to it. */
  void addTo(MemorySegment memory, DocSet docs) {
    int startBlock = Math.max(docs.getStart(), getFirstBlock());
    int endBlock = Math.min(docs.getEnd(), getFirstBlock() + getBlockCount());
    if (startBlock >= endBlock) {
      return;
    } else if (encoding == RANGE) {
      long[] words = docs.getWords();
      for (int block = startBlock; block < endBlock; block++) {
        words[block] |= getRangeWord(block);
      }
    } else if (encoding < LIST) {
      long base = offset - (long) Long.BYTES * getFirstBlock();
      BlockKernels.INSTANCE.unionWords(docs.getWords(), startBlock, endBlock, memory, base);
    } else {
      addListed(
          memory,
          docs,
          Math.max(firstDoc, startBlock << DocSet.BLOCK_SHIFT),
          Math.min(lastDoc, (endBlock << DocSet.BLOCK_SHIFT) - 1));
    }
  }

  private void addListed(MemorySegment memory, DocSet docs, int minDoc, int maxDoc) {
    int firstRank = minDoc == firstDoc ? 0 : countBefore(memory, minDoc);
    int endRank = maxDoc == lastDoc ? count : countBefore(memory, maxDoc + 1);
    if (firstRank == endRank) {
      return;
    }
    docs.expectDocs(endRank - firstRank);
    Workspace workspace = Workspace.getCurrent();
    Workspace.Batch batch = workspace.acquireBatch();
    int[] members = batch.integers;
    for (int rank = firstRank, doc = minDoc; rank < endRank; rank += members.length) {
      int length = Math.min(members.length, endRank - rank);
      decodeList(memory, doc, rank, length, members);
      docs.addAscendingDocs(members, length);
      doc = members[length - 1];
    }
    workspace.returnBatch(batch);
  }

  /**
   * Copies {@code length} members of a list from {@code rank} on to {@code result}. No member from
   * that rank on is below {@code minDoc}, and no earlier one is above it.
   */
  private void decodeList(MemorySegment memory, int minDoc, int rank, int length, int[] result) {
    PackedArray ranks = getRanks();
    PackedArray lowBits = getLowBits();
    int width = lowBits.width();
    int bucket = (minDoc - firstDoc) >>> width;
    int base = firstDoc + (bucket << width);
    // A loop over each bucket would mispredict its end, so the first members are marked instead.
    Arrays.fill(result, 0, length, 0);
    for (int next; (next = getBucketStart(memory, ranks, ++bucket)) < rank + length; ) {
      result[next - rank] += 1 << width;
    }
    long bit = lowBits.offset() * Byte.SIZE + (long) rank * width;
    int mask = (int) ((1L << width) - 1);
    int i = 0;
    for (; width <= MAX_QUAD_WIDTH && i + 4 <= length; i += 4, bit += 4L * width) {
      long quad = memory.get(PackedArray.WORD, bit >>> 3) >>> (bit & 7);
      int first = base + result[i];
      int second = first + result[i + 1];
      int third = second + result[i + 2];
      base = third + result[i + 3];
      result[i] = first + ((int) quad & mask);
      result[i + 1] = second + ((int) (quad >>> width) & mask);
      result[i + 2] = third + ((int) (quad >>> (2 * width)) & mask);
      result[i + 3] = base + ((int) (quad >>> (3 * width)) & mask);
    }
    for (; i < length; i++, bit += width) {
      base += result[i];
      result[i] = base + ((int) (memory.get(PackedArray.WORD, bit >>> 3) >>> (bit & 7)) & mask);
    }
  }
}
