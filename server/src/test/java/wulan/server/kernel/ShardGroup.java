package wulan.server.kernel;

import java.io.Closeable;
import java.io.IOException;
import java.util.List;

/**
 * The shards that one build searches in {@link KernelBenchmark}. Each build has its own class
 * loader, and they share only this interface and its records.
 */
public interface ShardGroup extends Closeable {
  /** A write, or a delete if {@code source} is null. */
  record Edit(long seqNo, String id, long version, byte[] source) {}

  /**
   * @param cpuNanos the thread's CPU time from the parsed request to the ranked hits
   * @param allocatedBytes the heap that the thread allocated in that time
   * @param hits the shard, sequence number, score and sort values of each hit
   */
  record Result(long cpuNanos, long allocatedBytes, long totalCount, String hits) {}

  /** Includes the fetch of the last 20 hits of each later search in its result. */
  void enableFetch();

  /** Applies {@code edits} to one shard, and makes them visible. */
  void applyEdits(int shard, List<Edit> edits) throws IOException;

  void commitShards() throws IOException;

  /** Returns whether the build has a shared index that does not yet serve every shard. */
  boolean isBuildingSharedIndex();

  /** Returns the sizes and the search counts of the shared index, or an empty string. */
  String describeSharedIndex();

  /** Rewrites each shard as one segment, in the order of documents that this build selects. */
  void mergeShards() throws IOException;

  /** Parses all {@code bodies} first, as a coordinating node would have, and then runs them. */
  List<Result> runSearches(List<String> bodies) throws IOException;

  /** Returns the number of documents in each segment of {@code shard}. */
  List<Integer> listSegmentSizes(int shard) throws IOException;
}
