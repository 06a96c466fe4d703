package wulan.engine.store.shared;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;
import wulan.engine.index.Column;
import wulan.engine.index.DocSet;
import wulan.engine.index.SegmentIndex;
import wulan.engine.index.format.IndexMerger;
import wulan.engine.store.MetaFields;
import wulan.engine.store.segment.SegmentView;

/**
 * Compares the live documents of a shard with those that a shared index has in the shard's slot.
 * Two documents are the same if their sequence numbers, primary terms and {@linkplain
 * MetaFields#INDEXING_STAMP stamps} are equal. Used once, by one thread.
 */
final class ShardComparison {
  /** The columns that tell apart two top-level documents with one sequence number. */
  private record Origins(@Nullable Column terms, @Nullable Column stamps) {
    Origins(SegmentIndex index) throws IOException {
      this(index.findColumn(MetaFields.PRIMARY_TERM), index.findColumn(MetaFields.INDEXING_STAMP));
    }

    long readOrigin(int doc) {
      return readOptional(terms, doc) << (MetaFields.INDEXING_STAMP_BITS + 1)
          | readOptional(stamps, doc);
    }

    /** Returns the value plus 1, or 0 without one. */
    private static long readOptional(@Nullable Column column, int doc) {
      int valueIndex = column == null ? Column.NO_VALUE : column.findValueIndex(doc);
      return valueIndex == Column.NO_VALUE ? 0 : requireNonNull(column).getValue(valueIndex) + 1;
    }
  }

  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

  private final Member member;
  private final List<SegmentView> shardViews;
  private final Map<SharedSegment, int[]> staleDocsBySegment = new LinkedHashMap<>();

  // An index numbers the shard's live top-level documents, in the order of shardViews.
  private final FixedBitSet matchedIndexes;

  /** The key and the origin of each index, alternately. */
  private final long[] identities;

  /** A hash table by key with linear probing. An element is an index plus 1, or 0 if it is free. */
  private final int[] table;

  /**
   * @param shardViews the shard when {@code member} joined; each has a live document
   * @param sharedViews the shared index at any later time before the member is served
   */
  ShardComparison(Member member, List<SegmentView> shardViews, List<SharedView> sharedViews)
      throws IOException {
    this.member = member;
    this.shardViews = shardViews;
    List<SharedView> slotViews =
        sharedViews.stream().filter(view -> view.getContent().slotSet().get(member.slot)).toList();
    int writeCount = shardViews.stream().mapToInt(SegmentView::getLiveWriteCount).sum();
    matchedIndexes = new FixedBitSet(writeCount);
    identities = new long[slotViews.isEmpty() ? 0 : 2 * writeCount];
    table = new int[identities.length + 1];
    if (!slotViews.isEmpty()) {
      readShard();
      DocSet docs = new DocSet();
      // Of two equal documents, which a crash during a merge leaves, the newer file's is kept.
      for (SharedView view : slotViews.reversed()) {
        compareSegment(view, docs);
      }
    }
  }

  /** Returns the top-level documents of the slot that the shard lacks, and the duplicates. */
  Map<SharedSegment, int[]> getStaleDocs() {
    return staleDocsBySegment;
  }

  /** Returns the shard's segments with only those documents live that the slot lacks. */
  List<IndexMerger.Input> listMissingDocs() {
    List<IndexMerger.Input> inputs = new ArrayList<>();
    int index = 0;
    for (SegmentView view : shardViews) {
      FixedBitSet missingDocs = new FixedBitSet(view.content().docCount());
      int blockStart = 0;
      for (int doc = 0; doc < missingDocs.length(); doc++) {
        if (isRootDoc(view, doc)) {
          if (view.isLive(doc) && !matchedIndexes.get(index++)) {
            missingDocs.set(blockStart, doc + 1);
          }
          blockStart = doc + 1;
        }
      }
      if (!missingDocs.scanIsEmpty()) {
        inputs.add(
            new IndexMerger.Input(
                new ImportedIndex(view.getIndex(), member.shardNumber, member.slot),
                missingDocs,
                view.content().rootDocs()));
      }
    }
    return inputs;
  }

  private void readShard() throws IOException {
    int index = 0;
    for (SegmentView view : shardViews) {
      Column seqNos = requireNonNull(view.getIndex().findColumn(MetaFields.SEQ_NO));
      Origins origins = new Origins(view.getIndex());
      for (int doc = 0; doc < view.content().docCount(); doc++) {
        if (view.isLive(doc) && isRootDoc(view, doc)) {
          long key = SharedFields.createKey(member.shardNumber, seqNos.readValue(doc));
          identities[2 * index] = key;
          identities[2 * index + 1] = origins.readOrigin(doc);
          table[findElement(key)] = ++index;
        }
      }
    }
  }

  /** Returns the element of {@link #table} that has {@code key}, or else a free one. */
  private int findElement(long key) {
    int element = (int) Math.unsignedMultiplyHigh(key * HASH_MULTIPLIER, table.length);
    while (table[element] != 0 && identities[2 * (table[element] - 1)] != key) {
      element = element + 1 == table.length ? 0 : element + 1;
    }
    return element;
  }

  private void compareSegment(SharedView view, DocSet docs) throws IOException {
    SharedSegment.Content content = view.getContent();
    Column keys = requireNonNull(content.index().findColumn(MetaFields.SHARED_KEY));
    Origins origins = new Origins(content.index());
    FixedBitSet rootDocs = content.rootDocs();
    IntStream.Builder staleDocs = IntStream.builder();
    content.findDocs(member.slot, member.slot, docs);
    view.removeDeletedDocs(docs);
    for (int doc = docs.findNextDoc(0);
        doc != DocIdSetIterator.NO_MORE_DOCS;
        doc = docs.findNextDoc(doc + 1)) {
      long key = keys.readValue(doc);
      // The member's feed has written the documents after joinSeqNo.
      if ((rootDocs == null || rootDocs.get(doc))
          && SharedFields.getSeqNo(key) <= member.joinSeqNo) {
        int index = table[findElement(key)] - 1;
        if (index < 0
            || identities[2 * index + 1] != origins.readOrigin(doc)
            || matchedIndexes.getAndSet(index)) {
          staleDocs.add(doc);
        }
      }
    }
    int[] staleArray = staleDocs.build().toArray();
    if (staleArray.length > 0) {
      staleDocsBySegment.put(view.getSegment(), staleArray);
    }
  }

  private static boolean isRootDoc(SegmentView view, int doc) {
    FixedBitSet rootDocs = view.content().rootDocs();
    return rootDocs == null || rootDocs.get(doc);
  }
}
