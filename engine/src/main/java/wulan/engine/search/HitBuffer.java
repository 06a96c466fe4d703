package wulan.engine.search;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.index.LeafReaderContext;
import org.jspecify.annotations.Nullable;
import wulan.api.search.Hit;
import wulan.api.search.HitComparator;
import wulan.api.search.SortKey;
import wulan.engine.index.Column;
import wulan.engine.store.ShardSnapshot;

/**
 * The candidates of a {@link TopHits}, in primitive arrays. They are appended, and from time to
 * time sorted and truncated to the best {@code limit}. A candidate's <em>index</em> is its position
 * in that order, at most {@link #getSize}, which is the index of the staged candidate. Sequence
 * numbers and further sort values are read only to break a tie or to return a hit. Used by one
 * thread.
 */
final class HitBuffer {
  /** The segment of a candidate. {@code secondValues} is the column of the second sort key. */
  record Source(
      int shardOrdinal,
      ShardSnapshot snapshot,
      LeafReaderContext leaf,
      Column seqNos,
      @Nullable Column secondValues) {}

  /** The sequence number of a document until it is read. */
  static final long UNREAD = -1;

  private static final int MAX_INITIAL_CAPACITY = 192;

  private final List<SortKey> sort;
  private final List<SortColumn> columns;
  private final int limit;
  private final int maxSize;
  private final KeySorter sorter = new KeySorter();

  // By index. The slots are a permutation, so those from the size on are unused.
  private long[] rankKeys = {};
  private int[] slots = {};

  // By slot.
  private Source[] sources = {};
  private int[] docs = {};
  private long[] seqNos = {};
  private final List<@Nullable List<@Nullable Object>> furtherValues = new ArrayList<>(0);

  private int size;
  private boolean isFull;

  HitBuffer(HitRanker ranker, int limit) {
    sort = ranker.getRequest().sort();
    columns = ranker.getColumns();
    this.limit = limit;
    maxSize = (int) Math.min(Integer.MAX_VALUE, limit + limit / 2L + 1);
    growArrays(Math.min(maxSize, MAX_INITIAL_CAPACITY));
  }

  int getSize() {
    return size;
  }

  /** Returns whether the index {@code limit - 1} has the worst hit that a truncation has kept. */
  boolean isFull() {
    return isFull;
  }

  /** Sets the candidate at the index {@link #getSize}, without adding it. */
  void stageCandidate(Source source, int doc, long rankKey, long seqNo) {
    if (size == slots.length) {
      growArrays((int) Math.min(maxSize, 4L * size));
    }
    int slot = slots[size];
    rankKeys[size] = rankKey;
    sources[slot] = source;
    docs[slot] = doc;
    seqNos[slot] = seqNo;
    if (columns.size() > 1) {
      furtherValues.set(slot, null);
    }
  }

  /** Adds the staged candidate, and returns whether that has changed the worst hit. */
  boolean addStaged() throws IOException {
    return ++size == (isFull ? maxSize : limit) && truncateCandidates();
  }

  /** Keeps the best {@code limit} candidates, and returns whether the worst hit has changed. */
  boolean truncateCandidates() throws IOException {
    if (size < limit || (isFull && size == limit)) {
      return false;
    }
    sorter.sortRange(rankKeys, slots, 0, size);
    int start = limit - 1;
    while (start > 0 && rankKeys[start - 1] == rankKeys[start]) {
      start--;
    }
    sortTies(start, KeySorter.findRunEnd(rankKeys, limit - 1, size));
    size = limit;
    isFull = true;
    return true;
  }

  /** Keeps the best {@code limit} candidates, in rank order. */
  void sortCandidates() throws IOException {
    sorter.sortRange(rankKeys, slots, 0, size);
    for (int start = 0, end; start < Math.min(size, limit); start = end) {
      end = KeySorter.findRunEnd(rankKeys, start, size);
      sortTies(start, end);
    }
    size = Math.min(size, limit);
  }

  long getRankKey(int index) {
    return rankKeys[index];
  }

  Source getSource(int index) {
    return sources[slots[index]];
  }

  int getDoc(int index) {
    return docs[slots[index]];
  }

  long getSeqNo(int index) {
    int slot = slots[index];
    if (seqNos[slot] == UNREAD) {
      seqNos[slot] = sources[slot].seqNos.readValue(docs[slot]);
    }
    return seqNos[slot];
  }

  Hit createHit(int index, float score, List<@Nullable Object> sortValues) {
    Source source = getSource(index);
    int doc = source.leaf.docBase + getDoc(index);
    return new Hit(source.shardOrdinal, getSeqNo(index), doc, score, sortValues, null, null);
  }

  /** Returns the sort values after the first. */
  List<@Nullable Object> getFurtherValues(int index) throws IOException {
    if (columns.size() == 1) {
      return List.of();
    }
    List<@Nullable Object> values = furtherValues.get(slots[index]);
    if (values == null) {
      values = readFurtherValues(getSource(index), getDoc(index));
      furtherValues.set(slots[index], values);
    }
    return values;
  }

  /** Compares two candidates with equal rank keys. */
  int compareTies(int left, int right) throws IOException {
    int order = compareFurtherValues(getFurtherValues(left), getFurtherValues(right));
    if (order == 0) {
      order = Integer.compare(getSource(left).shardOrdinal, getSource(right).shardOrdinal);
    }
    return order != 0 ? order : Long.compare(getSeqNo(left), getSeqNo(right));
  }

  int compareFurtherValues(List<@Nullable Object> left, List<@Nullable Object> right) {
    int order = 0;
    for (int i = 1; order == 0 && i <= right.size(); i++) {
      order = HitComparator.compareByKey(sort.get(i), left.get(i - 1), right.get(i - 1));
    }
    return order;
  }

  /** Orders equal rank keys by stable sorts, from the least significant criterion on. */
  private void sortTies(int from, int to) throws IOException {
    if (to - from < 2) {
      return;
    }
    long rankKey = rankKeys[from];
    for (int index = from; index < to; index++) {
      rankKeys[index] = getSeqNo(index);
    }
    sorter.sortRange(rankKeys, slots, from, to);
    for (int index = from; index < to; index++) {
      rankKeys[index] = getSource(index).shardOrdinal;
    }
    sorter.sortRange(rankKeys, slots, from, to);
    Arrays.fill(rankKeys, from, to, rankKey);
    if (columns.size() > 1) {
      sortByFurtherValues(from, to);
    }
  }

  private void sortByFurtherValues(int from, int to) throws IOException {
    List<Integer> tiedSlots = new ArrayList<>(to - from);
    for (int index = from; index < to; index++) {
      getFurtherValues(index);
      tiedSlots.add(slots[index]);
    }
    tiedSlots.sort(
        (left, right) ->
            compareFurtherValues(
                requireNonNull(furtherValues.get(left)), requireNonNull(furtherValues.get(right))));
    for (int index = from; index < to; index++) {
      slots[index] = tiedSlots.get(index - from);
    }
  }

  private List<@Nullable Object> readFurtherValues(Source source, int doc) throws IOException {
    List<@Nullable Object> values = new ArrayList<>(columns.size() - 1);
    for (SortColumn column : columns.subList(1, columns.size())) {
      values.add(
          switch (column) {
            case NumericSortColumn numeric -> numeric.readValue(source.leaf.reader(), doc);
            case KeywordSortColumn keyword -> keyword.readValue(source.leaf.reader(), doc);
            case SortColumn.Id _ -> source.snapshot.getId(source.leaf, doc);
            case SortColumn.Score _, NestedSortColumn _, ScriptSortColumn _ ->
                throw new IllegalStateException("cannot read the further sort key " + column);
          });
    }
    return values;
  }

  private void growArrays(int capacity) {
    int oldCapacity = slots.length;
    rankKeys = Arrays.copyOf(rankKeys, capacity);
    slots = Arrays.copyOf(slots, capacity);
    sources = Arrays.copyOf(sources, capacity);
    docs = Arrays.copyOf(docs, capacity);
    seqNos = Arrays.copyOf(seqNos, capacity);
    for (int slot = oldCapacity; slot < capacity; slot++) {
      slots[slot] = slot;
      if (columns.size() > 1) {
        furtherValues.add(null);
      }
    }
  }
}
