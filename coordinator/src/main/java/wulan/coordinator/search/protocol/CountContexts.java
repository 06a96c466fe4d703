package wulan.coordinator.search.protocol;

import wulan.runtime.codec.TypeId;
import wulan.runtime.network.Message;
import wulan.runtime.network.Request;

/** Asks a node, on the search lane, how many scrolls and points in time would end with it. */
@TypeId(28422)
public record CountContexts() implements Request<CountContexts.Response> {
  /**
   * One context can count in both figures.
   *
   * @param coordinatedCount those that clients have opened through the node
   * @param readerCount those that read shard copies on the node, also ones that have moved away
   */
  @TypeId(28423)
  public record Response(int coordinatedCount, int readerCount) implements Message {}
}
