package wulan.engine.index.format;

import java.io.IOException;
import org.apache.lucene.util.ArrayUtil;
import wulan.engine.index.Prefetcher;
import wulan.engine.index.TermScanner;

/**
 * Collects the live postings of one term from the inputs of a merge, and sorts them by their new
 * doc IDs. Its size depends only on the number of documents. Reusable; used by one thread.
 *
 * <p>A posting is a long with the new doc ID in its high half. The low half is the only position,
 * or the complement of an address in {@link #repeatLists}. The frequency is at that address, and
 * after it the positions or, if they are not kept, the input and the doc ID in it.
 */
final class PostingBuffer implements TermScanner.PostingConsumer {
  /** Reads the positions that the buffer has not kept. */
  interface PositionCopier {
    void copyPositions(int input, int doc, PackedWriter writer) throws IOException;
  }

  /**
   * The positions of a term are not kept if it has more repeats than this, and over two for each
   * document. Reading them again takes about a microsecond for each document.
   */
  private static final int MAX_KEPT_REPEAT_COUNT = 1 << 20;

  /** The documents and their frequencies by rank, after {@link #sortByDoc}. */
  final int[] docs;

  final int[] frequencies;
  int docCount;

  private final long[] postings;
  private final PostingSorter sorter;
  private final Prefetcher prefetcher = new Prefetcher();
  private int[] repeatLists = {};
  private int repeatListsLength;
  private long repeatCount;
  private int maxFrequency;
  private int positionBits;
  private TermEntry.Options options = TermEntry.Options.DOCS;
  private boolean keepsPositions;
  private int input;
  private int[] docMap = {};

  PostingBuffer(MergeArrays arrays) {
    docs = arrays.docs();
    frequencies = arrays.counts();
    postings = arrays.values();
    sorter = new PostingSorter(arrays.spareValues());
  }

  /** Empties the buffer for a term that has {@code inputRepeatCount} repeats in all inputs. */
  void startTerm(TermEntry.Options fieldOptions, long inputRepeatCount) {
    options = fieldOptions;
    keepsPositions = inputRepeatCount <= Math.max(MAX_KEPT_REPEAT_COUNT, 2L * docs.length);
    docCount = 0;
    repeatListsLength = 0;
    repeatCount = 0;
    maxFrequency = 1;
    positionBits = 0;
  }

  /** Sets the input of the following postings, and the new IDs of its documents. */
  void startInput(int inputIndex, int[] inputDocMap) {
    input = inputIndex;
    docMap = inputDocMap;
  }

  @Override
  public void prefetchDocs(int[] inputDocs, int count) {
    int sum = 0;
    for (int index = 0; index < count; index++) {
      sum += docMap[inputDocs[index]];
    }
    prefetcher.consumeValue(sum);
  }

  @Override
  public void addPosting(int doc, int position) {
    int newDoc = docMap[doc];
    // The next posting overwrites that of a deleted document, which saves a mispredicted branch.
    int liveMask = ~newDoc >> (Integer.SIZE - 1);
    postings[docCount] = (long) newDoc << Integer.SIZE | position;
    positionBits |= position & liveMask;
    docCount -= liveMask;
  }

  @Override
  public void addRepeatedPosting(int doc, int frequency, int[] positions, int offset) {
    if (!options.hasFrequencies() || docMap[doc] == IndexMerger.DELETED) {
      addPosting(doc, 0);
      return;
    }
    boolean copiesPositions = keepsPositions && options == TermEntry.Options.POSITIONS;
    int address = repeatListsLength;
    repeatListsLength += 1 + (copiesPositions ? frequency : 2);
    if (repeatListsLength > repeatLists.length) {
      repeatLists =
          ArrayUtil.grow(repeatLists, repeatListsLength + Math.min(repeatListsLength, 1 << 18));
    }
    repeatLists[address] = frequency;
    repeatLists[address + 1] = input;
    repeatLists[address + 2] = doc;
    for (int index = 0; index < frequency; index++) {
      positionBits |= positions[offset + index];
      if (copiesPositions) {
        repeatLists[address + 1 + index] = positions[offset + index];
      }
    }
    repeatCount += frequency - 1;
    maxFrequency = Math.max(maxFrequency, frequency);
    postings[docCount++] = (long) docMap[doc] << Integer.SIZE | Integer.toUnsignedLong(~address);
  }

  void sortByDoc() throws IOException {
    if (docCount + repeatCount > Integer.MAX_VALUE) {
      throw new IOException("a segment cannot hold over 2^31 occurrences of a term");
    }
    sorter.sortPostings(postings, docCount);
    for (int rank = 0; rank < docCount; rank++) {
      int low = (int) postings[rank];
      docs[rank] = (int) (postings[rank] >>> Integer.SIZE);
      frequencies[rank] = low >= 0 ? 1 : repeatLists[~low];
    }
  }

  long getRepeatCount() {
    return repeatCount;
  }

  int getMaxFrequency() {
    return maxFrequency;
  }

  int getPositionWidth() {
    return options == TermEntry.Options.POSITIONS ? PackedArray.computeWidth(positionBits) : 0;
  }

  /** Adds the positions of the sorted postings to {@code writer}. */
  void writePositions(PackedWriter writer, PositionCopier copier) throws IOException {
    for (int rank = 0; rank < docCount; rank++) {
      int low = (int) postings[rank];
      if (low >= 0) {
        writer.addElement(low);
      } else if (keepsPositions) {
        for (int index = 1; index <= frequencies[rank]; index++) {
          writer.addElement(repeatLists[~low + index]);
        }
      } else {
        copier.copyPositions(repeatLists[~low + 1], repeatLists[~low + 2], writer);
      }
    }
  }
}
