package wulan.engineapi.search;

import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import java.util.RandomAccess;
import org.jspecify.annotations.Nullable;
import wulan.api.query.Query;
import wulan.engineapi.search.NodeSearcher.GroupReader;
import wulan.engineapi.search.NodeSearcher.Shard;
import wulan.engineapi.search.NodeSearcher.ShardReader;
import wulan.runtime.ShardId;
import wulan.state.index.IndexMetadata;

/**
 * The shards of one {@link GroupReader}. An element is created on its first use, so a search does
 * no work for a shard without a hit. Unmodifiable and thread-safe: a lost race only creates an
 * equal element.
 */
public final class AlignedShards extends AbstractList<Shard> implements RandomAccess {
  private final GroupReader reader;
  private final IndexMetadata index;
  private final @Nullable Query filter;
  private final int firstOrdinal;
  private final int[] shardNumbers;
  private final @Nullable Shard[] shards;

  /** {@code shardNumbers} ascend, and {@code firstOrdinal} is the ordinal of shard 0. */
  public AlignedShards(
      GroupReader reader,
      IndexMetadata index,
      @Nullable Query filter,
      int firstOrdinal,
      int[] shardNumbers) {
    this.reader = reader;
    this.index = index;
    this.filter = filter;
    this.firstOrdinal = firstOrdinal;
    this.shardNumbers = shardNumbers;
    this.shards = new Shard[shardNumbers.length];
  }

  /** Returns the readers that hold the references of {@code shards}, one each. */
  public static List<ShardReader> listReferences(List<Shard> shards) {
    return shards instanceof AlignedShards aligned
        ? List.of(aligned.reader)
        : shards.stream().map(Shard::reader).toList();
  }

  public GroupReader getReader() {
    return reader;
  }

  /** Returns the element with {@code ordinal}, which must exist. */
  public Shard getByOrdinal(int ordinal) {
    return get(Arrays.binarySearch(shardNumbers, ordinal - firstOrdinal));
  }

  @Override
  public Shard get(int position) {
    Shard shard = shards[position];
    if (shard == null) {
      int number = shardNumbers[position];
      shard =
          new Shard(
              firstOrdinal + number,
              new ShardId(index.uuid(), number),
              index,
              filter,
              reader.getMemberReader(number));
      shards[position] = shard;
    }
    return shard;
  }

  @Override
  public int size() {
    return shardNumbers.length;
  }
}
