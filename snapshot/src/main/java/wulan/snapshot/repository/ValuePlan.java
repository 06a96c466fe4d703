package wulan.snapshot.repository;

import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import wulan.engineapi.source.ValueDigest;
import wulan.engineapi.store.StoreExport;
import wulan.snapshot.repository.RepositoryFormat.Blob;
import wulan.snapshot.repository.RepositoryFormat.PackedValue;

/** Decides which large values of an export stay in the packs of the parent snapshot. */
final class ValuePlan {
  /**
   * The live values of the emptiest packs are uploaded again, so that deleting old snapshots frees
   * those packs. They are at most this share of the changed bytes.
   */
  private static final double MAX_REPACKED_SHARE = 0.4;

  /** A fuller pack frees too little for the bytes that repacking it uploads. */
  private static final double MAX_LIVE_SHARE = 0.6;

  private final List<StoreExport.Value> values;

  /** The position of each value in the parent's packs, or null. */
  private final @Nullable PackedValue[] positions;

  private final Map<ValueDigest, Integer> firstIndices;

  private final List<Blob> parentPacks;

  /** The first index of each stored pack, which each batch of the parent can have listed. */
  private final Map<Blob, Integer> packIndices = new HashMap<>();

  ValuePlan(List<StoreExport.Value> values, List<Blob> parentPacks, Predicate<Blob> isStored) {
    this.values = values;
    this.parentPacks = parentPacks;
    for (int index = 0; index < parentPacks.size(); index++) {
      if (isStored.test(parentPacks.get(index))) {
        packIndices.putIfAbsent(parentPacks.get(index), index);
      }
    }
    positions = new PackedValue[values.size()];
    firstIndices = HashMap.newHashMap(values.size());
    for (int index = 0; index < values.size(); index++) {
      firstIndices.putIfAbsent(values.get(index).digest(), index);
    }
  }

  /** Offers a value of the parent. Another release can have compressed it to another length. */
  void addStoredValue(PackedValue stored) {
    Integer index = firstIndices.get(stored.value().digest());
    Integer packIndex = packIndices.get(parentPacks.get(stored.packIndex()));
    if (index != null
        && packIndex != null
        && values.get(index).length() == stored.value().length()) {
      positions[index] =
          new PackedValue(values.get(index), packIndex, stored.offset(), stored.checksum());
    }
  }

  /**
   * Returns the position of each value that is reused, and null for the others. It adds the packs
   * that those positions refer to to {@code keptPacks}.
   */
  @Nullable PackedValue[] selectPositions(List<Blob> keptPacks) {
    long[] liveBytes = new long[parentPacks.size()];
    long changedBytes = 0;
    for (int index = 0; index < positions.length; index++) {
      StoreExport.Value value = values.get(index);
      PackedValue stored = positions[requireNonNull(firstIndices.get(value.digest()))];
      if (stored == null || stored.value().length() != value.length()) {
        changedBytes += value.length();
      } else {
        positions[index] =
            new PackedValue(value, stored.packIndex(), stored.offset(), stored.checksum());
        liveBytes[stored.packIndex()] += value.length();
      }
    }
    long budgetBytes = (long) (MAX_REPACKED_SHARE * changedBytes);
    List<Integer> emptiestFirst =
        IntStream.range(0, liveBytes.length)
            .boxed()
            .sorted(
                Comparator.comparingDouble(
                    pack -> (double) liveBytes[pack] / parentPacks.get(pack).length()))
            .toList();
    for (int pack : emptiestFirst) {
      if (liveBytes[pack] <= budgetBytes
          && liveBytes[pack] < MAX_LIVE_SHARE * parentPacks.get(pack).length()) {
        budgetBytes -= liveBytes[pack];
        liveBytes[pack] = 0;
      }
    }
    int[] newIndices = new int[liveBytes.length];
    for (int pack = 0; pack < liveBytes.length; pack++) {
      newIndices[pack] = keptPacks.size();
      if (liveBytes[pack] > 0) {
        keptPacks.add(parentPacks.get(pack));
      }
    }
    for (int index = 0; index < positions.length; index++) {
      PackedValue stored = positions[index];
      positions[index] =
          stored == null || liveBytes[stored.packIndex()] == 0
              ? null
              : new PackedValue(
                  stored.value(),
                  newIndices[stored.packIndex()],
                  stored.offset(),
                  stored.checksum());
    }
    return positions;
  }
}
