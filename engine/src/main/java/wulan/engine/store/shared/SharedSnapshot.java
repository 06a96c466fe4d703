package wulan.engine.store.shared;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.ReaderUtil;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;
import wulan.engine.column.FieldStatistics;
import wulan.engine.index.DocLookup;
import wulan.engine.index.DocSet;
import wulan.engine.index.SegmentIndex;
import wulan.engine.index.SegmentReader;
import wulan.engine.index.ShardRequiredException;
import wulan.engine.store.MetaFields;
import wulan.engine.store.ShardSnapshot;
import wulan.engine.store.file.ReferenceCount;
import wulan.engineapi.source.ValueSelector;

/**
 * An immutable view of a shared index, together with the snapshot of each member that has the same
 * documents. The executor searches it like one shard, whose ties are broken by {@link
 * MetaFields#SHARED_KEY}. What only a shard can provide throws a {@link ShardRequiredException}.
 * Thread-safe.
 */
public final class SharedSnapshot implements ShardSnapshot {
  /** A search of a smaller part of the served shards costs less on their own indexes. */
  private static final int MAX_SUBSET_DIVISOR = 4;

  /** The scoring statistics of one field, by slot. Do not modify. */
  public record FieldTotals(long[] docCounts, float[] averageLengths) {}

  private final List<SharedView> views;
  private final Membership membership;
  private final @Nullable ShardSnapshot[] snapshotsBySlot;
  private final BitSet selectedSlots;
  private final int part;
  private final int partCount;

  /** Keeps the segments and the files of all members. */
  private final ReferenceCount references;

  private final Map<String, FieldTotals> totalsByField;
  private volatile @Nullable IndexReader reader;
  private volatile @Nullable Object attachment;

  /** Each of {@code views} has a live document. */
  SharedSnapshot(
      List<SharedView> views,
      Membership membership,
      @Nullable ShardSnapshot[] snapshotsBySlot,
      ReferenceCount references) {
    this.views = views;
    this.membership = membership;
    this.snapshotsBySlot = snapshotsBySlot;
    this.references = references;
    selectedSlots = membership.servedSlots;
    part = 0;
    partCount = 1;
    totalsByField = new ConcurrentHashMap<>(4);
  }

  private SharedSnapshot(SharedSnapshot whole, BitSet selectedSlots, int part, int partCount) {
    this.part = part;
    this.partCount = partCount;
    views = whole.views;
    membership = whole.membership;
    snapshotsBySlot = whole.snapshotsBySlot;
    references = whole.references;
    totalsByField = whole.totalsByField;
    this.selectedSlots = selectedSlots;
  }

  List<SharedView> getViews() {
    return views;
  }

  boolean tryRetain() {
    return references.tryRetain();
  }

  /** Returns the slot of a shard that the snapshot serves, or a negative number. */
  public int findSlot(int shardNumber) {
    return membership.findSlot(shardNumber);
  }

  /**
   * Returns the snapshot of {@code shardNumber} if it is served, and is from the store of {@code
   * feed}. A reference to this snapshot keeps it open.
   */
  public @Nullable ShardSnapshot findMember(int shardNumber, ShardFeed feed) {
    int slot = findSlot(shardNumber);
    return slot >= 0 && membership.hasFeed(slot, feed) ? snapshotsBySlot[slot] : null;
  }

  /** Records that a search has acquired the served {@code shardNumber} from its open store. */
  public void recordStoreAccess(int shardNumber, long nowNanos) {
    membership.recordStoreAccess(findSlot(shardNumber), nowNanos);
  }

  /**
   * Returns the slots of {@code shardNumbers}, or null unless all are served and have had a recent
   * {@link #recordStoreAccess}.
   */
  public @Nullable BitSet findAccessedSlots(int[] shardNumbers, long nowNanos) {
    BitSet slots = new BitSet(getSlotCount());
    for (int shardNumber : shardNumbers) {
      int slot = findSlot(shardNumber);
      if (slot < 0 || !membership.hasRecentStoreAccess(slot, nowNanos)) {
        return null;
      }
      slots.set(slot);
    }
    return slots;
  }

  /** Returns the snapshot of the served {@code shardNumber}, as {@link #findMember} does. */
  public ShardSnapshot getServedMember(int shardNumber) {
    return requireNonNull(snapshotsBySlot[findSlot(shardNumber)]);
  }

  /** Returns about how many documents {@code memberCount} members have, deleted ones included. */
  public long estimateDocCount(int memberCount) {
    return (long) getMaxDoc() * memberCount / membership.occupiedSlots.cardinality();
  }

  /** Returns whether {@link #hasSealedTail} holds for a member in the served {@code slots}. */
  public boolean hasSealedMemberTail(BitSet slots) {
    return slots.stream().anyMatch(slot -> requireNonNull(snapshotsBySlot[slot]).hasSealedTail());
  }

  /**
   * Returns a snapshot with the same references in which only the served {@code slots} match, or
   * null if searching their shards costs less. The caller does not modify {@code slots} afterwards.
   */
  public @Nullable SharedSnapshot selectSlots(BitSet slots) {
    if (slots.equals(membership.servedSlots)) {
      return this;
    }
    return slots.cardinality() * MAX_SUBSET_DIVISOR >= membership.servedSlots.cardinality()
            && membership.recordSubset(slots, getMaxDoc())
        ? new SharedSnapshot(this, slots, part, partCount)
        : null;
  }

  /**
   * Returns a snapshot with the same references in which only one of {@code partCount} ranges of
   * each segment's top-level documents matches. Statistics stay those of all documents.
   */
  public SharedSnapshot selectPart(int newPart, int newPartCount) {
    return newPartCount == 1
        ? this
        : new SharedSnapshot(this, selectedSlots, newPart, newPartCount);
  }

  public boolean isFirstPart() {
    return part == 0;
  }

  /** Returns the first {@link wulan.engine.index.DocSet} block of {@code leaf} that can match. */
  public int getStartBlock(LeafReaderContext leaf) {
    return DocSet.countBlocks(getView(leaf).getMaxDoc()) * part / partCount;
  }

  public int getEndBlock(LeafReaderContext leaf) {
    return DocSet.countBlocks(getView(leaf).getMaxDoc()) * (part + 1) / partCount;
  }

  /** Returns the slots whose documents match. Do not modify. */
  public BitSet getSelectedSlots() {
    return selectedSlots;
  }

  /** Returns a number above every slot of a document, deleted ones included. */
  public int getSlotCount() {
    return snapshotsBySlot.length;
  }

  public SharedView getView(LeafReaderContext leaf) {
    return views.get(leaf.ord);
  }

  /**
   * Returns bits that include the selected slots' documents and no other live one; null for all.
   */
  public long @Nullable [] findSelectedDocs(LeafReaderContext leaf) {
    if (selectedSlots.equals(membership.occupiedSlots)) {
      return null;
    }
    BitSet excludedSlots = (BitSet) membership.occupiedSlots.clone();
    excludedSlots.andNot(selectedSlots);
    SharedView view = getView(leaf);
    return view.getSegment().masks.findOtherDocs(view.getContent(), excludedSlots);
  }

  /** Returns the statistics of each member's live documents in {@code field}. */
  public FieldTotals getFieldTotals(String field) throws IOException {
    FieldTotals totals = totalsByField.get(field);
    if (totals == null) {
      long[] sums = new long[2 * getSlotCount()];
      for (SharedView view : views) {
        view.getSegment().statistics.addFieldTotals(view, field, sums);
      }
      totals = new FieldTotals(new long[getSlotCount()], new float[getSlotCount()]);
      for (int slot = 0; slot < getSlotCount(); slot++) {
        totals.docCounts[slot] = sums[2 * slot];
        totals.averageLengths[slot] =
            FieldStatistics.computeAverageLength(sums[2 * slot], sums[2 * slot + 1]);
      }
      totalsByField.put(field, totals);
    }
    return totals;
  }

  /**
   * Returns a key that orders like the position after {@code seqNo} in shard {@code shardNumber}.
   */
  public static long createKey(int shardNumber, long seqNo) {
    return SharedFields.createKey(shardNumber, Math.clamp(seqNo, -1, SharedFields.MAX_SEQ_NO));
  }

  public static int getShardNumber(long key) {
    return SharedFields.getShardNumber(key);
  }

  public static long getSeqNo(long key) {
    return SharedFields.getSeqNo(key);
  }

  /**
   * Returns the ID in its shard's snapshot of the live document {@code doc}, which has {@code key}.
   */
  public int findShardDoc(long key, int doc) throws IOException {
    List<LeafReaderContext> leaves = getReader().leaves();
    LeafReaderContext leaf = leaves.get(ReaderUtil.subIndex(doc, leaves));
    FixedBitSet rootDocs = getRootDocuments(leaf);
    int leafDoc = doc - leaf.docBase;
    int rootDistance = rootDocs == null ? 0 : rootDocs.nextSetBit(leafDoc) - leafDoc;
    return getMember(key).findRootDoc(getSeqNo(key)) - rootDistance;
  }

  private ShardSnapshot getMember(long key) {
    return getServedMember(getShardNumber(key));
  }

  @Override
  public String getTieField() {
    return MetaFields.SHARED_KEY;
  }

  @Override
  public String getId(LeafReaderContext leaf, int doc) throws IOException {
    SegmentIndex index = getView(leaf).getContent().index();
    long key = requireNonNull(index.findColumn(MetaFields.SHARED_KEY)).readValue(doc);
    ShardSnapshot member = getMember(key);
    return member.readDocument(member.findRootDoc(getSeqNo(key)), null).header().id();
  }

  @Override
  public IndexReader getReader() {
    IndexReader result = reader;
    return result != null ? result : createReader();
  }

  private synchronized IndexReader createReader() {
    IndexReader result = reader;
    if (result == null) {
      IndexReader[] leaves = new IndexReader[views.size()];
      Arrays.setAll(
          leaves, i -> SegmentReader.openShared(views.get(i).getContent().guardedIndex()));
      result = SegmentReader.combineLeaves(leaves);
      reader = result;
    }
    return result;
  }

  @Override
  public int getMaxDoc() {
    int maxDoc = 0;
    for (SharedView view : views) {
      maxDoc += view.getMaxDoc();
    }
    return maxDoc;
  }

  @Override
  public @Nullable FixedBitSet getRootDocuments(LeafReaderContext leaf) {
    return getView(leaf).getContent().rootDocs();
  }

  @Override
  public <T> T getAttachment(Class<T> type, Function<ShardSnapshot, T> factory) {
    Object result = attachment;
    if (result == null) {
      result = factory.apply(this);
      attachment = result;
    }
    return type.cast(result);
  }

  @Override
  public boolean hasSealedTail() {
    return views.stream()
        .anyMatch(view -> view.getSegment() instanceof SharedTail tail && tail.isSealed());
  }

  @Override
  public StoredDocument readDocument(int doc, @Nullable ValueSelector selector) {
    throw new ShardRequiredException("a record");
  }

  @Override
  public long getVisibleSeqNo() {
    throw new ShardRequiredException(MetaFields.SEQ_NO);
  }

  @Override
  public long getSeqNo(LeafReaderContext leaf, int doc) {
    throw new ShardRequiredException(MetaFields.SEQ_NO);
  }

  @Override
  public DocLookup startRootLookup(long seqNo) {
    throw new ShardRequiredException(MetaFields.SEQ_NO);
  }

  @Override
  public ShardFeed getFeed() {
    throw new ShardRequiredException("a feed");
  }

  @Override
  public ShardSnapshot restrictDocuments(List<FixedBitSet> liveDocsByLeaf) {
    throw new ShardRequiredException("live documents");
  }

  @Override
  public void retainReference() {
    references.retainReference();
  }

  @Override
  public void close() {
    references.releaseReference();
  }
}
