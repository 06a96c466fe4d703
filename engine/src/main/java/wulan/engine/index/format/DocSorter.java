package wulan.engine.index.format;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.lucene.index.DocValuesType;
import org.apache.lucene.index.FieldInfo;
import org.apache.lucene.index.IndexSorter;
import org.apache.lucene.search.SortField;
import org.apache.lucene.util.BitUtil;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.IORunnable;
import org.jspecify.annotations.Nullable;
import wulan.engine.index.Column;
import wulan.engine.index.DocSet;
import wulan.engine.index.SegmentIndex;
import wulan.engine.index.SegmentReader;
import wulan.engine.index.TermTable;

/**
 * Orders the documents of a merge so that the matches of common filters lie in few blocks.
 *
 * <p>After the keys of an index sort come the fields that searches filter on, by the share of the
 * searches that use a field times the share of the documents that its filter is expected to
 * exclude. A field is left out if it would shorten the mean run of equal keys below two blocks. The
 * last key is the Z-order of the most used point field. Ties keep the order of the inputs, and
 * nested documents move with their top-level document.
 */
final class DocSorter {
  private static final int MIN_RUN_LENGTH = 2 * DocSet.BLOCK_SIZE;

  /** A field that saves less than this share of the work is not worth shortening the runs. */
  private static final double MIN_BENEFIT = 0.02;

  /** Bounds the columns that one merge reads to select its order. */
  private static final int MAX_CANDIDATE_COUNT = 8;

  private record Candidate(String field, Ranks ranks, double benefit) {}

  private final List<IndexMerger.Input> inputs;
  private final IORunnable abortCheck;
  private final List<SegmentReader> readers = new ArrayList<>();

  /**
   * For each input and live top-level document, its index among those of all inputs, which are what
   * is sorted. It is {@link IndexMerger#DELETED} for any other document.
   */
  private final int[][] rootIndexes;

  private final int rootCount;
  private final List<String> sortFields = new ArrayList<>();
  private Ranks ranks;

  private DocSorter(List<IndexMerger.Input> inputs, IORunnable abortCheck) {
    this.abortCheck = abortCheck;
    this.inputs = inputs;
    rootIndexes = new int[inputs.size()][];
    int count = 0;
    for (int i = 0; i < rootIndexes.length; i++) {
      IndexMerger.Input input = inputs.get(i);
      int maxDoc = input.index().getMaxDoc();
      readers.add(new SegmentReader(input.index(), null, maxDoc));
      rootIndexes[i] = new int[maxDoc];
      for (int doc = 0; doc < maxDoc; doc++) {
        boolean isRoot = isSet(input.liveDocs(), doc) && isSet(input.rootDocs(), doc);
        rootIndexes[i][doc] = isRoot ? count++ : IndexMerger.DELETED;
      }
    }
    rootCount = count;
    ranks = new Ranks(new int[rootCount], 1);
  }

  static DocOrder sortDocs(List<IndexMerger.Input> inputs, OrderGoal goal, IORunnable abortCheck)
      throws IOException {
    Map<String, Float> shares =
        goal.filterShares().isEmpty() ? findInheritedShares(inputs) : goal.filterShares();
    return selectKeys(inputs, goal, shares, abortCheck).createOrder(shares);
  }

  /** Returns the fields that {@link #sortDocs} sorts by. {@code goal} has shares. */
  static List<String> selectSortFields(
      List<IndexMerger.Input> inputs, OrderGoal goal, IORunnable abortCheck) throws IOException {
    return selectKeys(inputs, goal, goal.filterShares(), abortCheck).sortFields;
  }

  private static DocSorter selectKeys(
      List<IndexMerger.Input> inputs,
      OrderGoal goal,
      Map<String, Float> shares,
      IORunnable abortCheck)
      throws IOException {
    DocSorter sorter = new DocSorter(inputs, abortCheck);
    if (goal.indexSort() != null) {
      for (SortField key : goal.indexSort().getSort()) {
        sorter.addKey(key.getField(), sorter.refineRanks(Ranks.rankKeys(sorter.readKeys(key))));
      }
    }
    if (sorter.rootCount >= 2 * MIN_RUN_LENGTH) {
      List<String> fields =
          shares.keySet().stream()
              .filter(field -> sorter.findValuesType(field) != DocValuesType.NONE)
              .sorted(Comparator.comparing((String field) -> shares.get(field)).reversed())
              .toList();
      sorter.addFilterKeys(fields.stream().filter(goal.isPointField().negate()).toList(), shares);
      for (String field : fields.stream().filter(goal.isPointField()).limit(1).toList()) {
        sorter.addPointKey(field);
      }
    }
    return sorter;
  }

  private static Map<String, Float> findInheritedShares(List<IndexMerger.Input> inputs) {
    return inputs.stream()
        .map(IndexMerger.Input::index)
        .filter(StoredIndex.class::isInstance)
        .max(Comparator.comparingInt(SegmentIndex::getMaxDoc))
        .map(index -> ((StoredIndex) index).getFilterShares())
        .orElse(Map.of());
  }

  private static boolean isSet(@Nullable FixedBitSet docs, int doc) {
    return docs == null || docs.get(doc);
  }

  /** Returns the type of the field's column, or {@code NONE} unless the inputs agree on one. */
  private DocValuesType findValuesType(String field) {
    List<DocValuesType> types =
        readers.stream()
            .map(reader -> reader.getFieldInfos().fieldInfo(field))
            .filter(Objects::nonNull)
            .map(FieldInfo::getDocValuesType)
            .distinct()
            .toList();
    return types.size() == 1 ? types.getFirst() : DocValuesType.NONE;
  }

  private void addKey(String field, Ranks refined) {
    sortFields.add(field);
    ranks = refined;
  }

  private void addFilterKeys(List<String> fields, Map<String, Float> shares) throws IOException {
    int maxRunCount = rootCount / MIN_RUN_LENGTH;
    List<Candidate> candidates = new ArrayList<>();
    for (String field : fields.subList(0, Math.min(fields.size(), MAX_CANDIDATE_COUNT))) {
      if (hasMoreTerms(field, maxRunCount)) {
        continue;
      }
      Ranks fieldRanks = Ranks.rankKeys(readLowestValues(field));
      double benefit = requireNonNull(shares.get(field)) * estimateExcludedShare(fieldRanks);
      if (fieldRanks.count() <= maxRunCount && benefit >= MIN_BENEFIT) {
        candidates.add(new Candidate(field, fieldRanks, benefit));
      }
    }
    candidates.sort(Comparator.comparingDouble(Candidate::benefit).reversed());
    for (Candidate candidate : candidates) {
      Ranks refined = refineRanks(candidate.ranks());
      if (refined.count() <= maxRunCount) {
        addKey(candidate.field(), refined);
      }
    }
  }

  /** Returns whether one input shows that {@code field} has over {@code count} first values. */
  private boolean hasMoreTerms(String field, int count) throws IOException {
    for (IndexMerger.Input input : inputs) {
      Column column = input.index().findColumn(field);
      TermTable terms = column == null || !column.isSingleValued() ? null : column.getTerms();
      int maxDoc = input.index().getMaxDoc();
      if (terms != null && terms.getTermCount() > count && input.rootDocs() == null) {
        int deletedCount = input.liveDocs() == null ? 0 : maxDoc - input.liveDocs().cardinality();
        if (terms.getTermCount() - deletedCount > count) {
          return true;
        }
      }
    }
    return false;
  }

  /** Assumes that filters ask for each value as often as documents have it. */
  private double estimateExcludedShare(Ranks fieldRanks) {
    int[] docCounts = new int[fieldRanks.count()];
    for (int rank : fieldRanks.values()) {
      docCounts[rank]++;
    }
    return 1 - Arrays.stream(docCounts).mapToDouble(n -> Math.pow((double) n / rootCount, 2)).sum();
  }

  private void addPointKey(String field) throws IOException {
    long[] keys = readLowestValues(field);
    for (int i = 0; i < keys.length; i++) {
      // Flipping the sign bits puts negative coordinates next to positive ones.
      int latitude = (int) (keys[i] >> Integer.SIZE) ^ Integer.MIN_VALUE;
      keys[i] = BitUtil.interleave(latitude, (int) keys[i] ^ Integer.MIN_VALUE) ^ Long.MIN_VALUE;
    }
    addKey(field, refineRanks(Ranks.rankKeys(keys)));
  }

  /**
   * Returns the lowest number or ordinal of each top-level document. Without one, that is 0 for a
   * number and -1 for an ordinal, as in Lucene's sorts.
   */
  private long[] readLowestValues(String field) throws IOException {
    abortCheck.run();
    ColumnMerger values = new ColumnMerger(inputs, rootIndexes, index -> index.findColumn(field));
    long[] keys = new long[rootCount];
    if (findValuesType(field) == DocValuesType.SORTED_SET) {
      values.mergeTerms();
      Arrays.fill(keys, -1);
    }
    values.readFirstValues(keys);
    abortCheck.run();
    return keys;
  }

  /** Returns a long for each top-level document that ascends in the order of {@code key}. */
  private long[] readKeys(SortField key) throws IOException {
    IndexSorter.ComparableProvider[] providers =
        requireNonNull(key.getIndexSorter()).getComparableProviders(readers);
    long[] keys = new long[rootCount];
    for (int input = 0; input < providers.length; input++) {
      for (int doc = 0; doc < rootIndexes[input].length; doc++) {
        if (rootIndexes[input][doc] != IndexMerger.DELETED) {
          keys[rootIndexes[input][doc]] =
              providers[input].getAsComparableLong(doc) ^ (key.getReverse() ? -1 : 0);
        }
      }
    }
    return keys;
  }

  /** Returns the ranks by the keys so far and then by {@code next}. */
  private Ranks refineRanks(Ranks next) throws IOException {
    abortCheck.run();
    if (ranks.count() == 1) {
      return next;
    }
    long[] keys = new long[rootCount];
    Arrays.setAll(keys, i -> (long) ranks.values()[i] << Integer.SIZE | next.values()[i]);
    return Ranks.rankKeys(keys);
  }

  /** Overwrites {@link #rootIndexes}, which become the maps of the result. */
  private DocOrder createOrder(Map<String, Float> shares) {
    int[][] docMaps = rootIndexes;
    int[] inputByRoot = new int[rootCount];
    int[] docByRoot = new int[rootCount];
    for (int input = 0; input < docMaps.length; input++) {
      for (int doc = 0; doc < docMaps[input].length; doc++) {
        if (docMaps[input][doc] != IndexMerger.DELETED) {
          inputByRoot[docMaps[input][doc]] = input;
          docByRoot[docMaps[input][doc]] = doc;
        }
      }
    }
    int docCount = 0;
    for (int root : ranks.sortIndexes()) {
      int input = inputByRoot[root];
      int rootDoc = docByRoot[root];
      for (int doc = findBlockStart(input, rootDoc); doc <= rootDoc; doc++) {
        docMaps[input][doc] = docCount++;
      }
    }
    return new DocOrder(docCount, docMaps, sortFields, shares);
  }

  /** Returns the first nested document of {@code rootDoc}, or that document if it has none. */
  private int findBlockStart(int input, int rootDoc) {
    FixedBitSet roots = inputs.get(input).rootDocs();
    return roots == null || rootDoc == 0 ? rootDoc : roots.prevSetBit(rootDoc - 1) + 1;
  }
}
