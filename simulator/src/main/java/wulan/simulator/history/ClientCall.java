package wulan.simulator.history;

import wulan.runtime.ShardId;
import wulan.state.index.DocumentRouting;
import wulan.state.index.IndexMetadata;

/** A request as its client saw it. Times are ticks of one logical clock. */
public abstract sealed class ClientCall permits WriteCall, GetCall, RefreshCall, SearchCall {
  /** The end of a call that has no response, or one that leaves its outcome unknown. */
  public static final long NEVER = Long.MAX_VALUE;

  private final IndexMetadata index;
  private final long startTick;
  private long endTick = NEVER;

  ClientCall(IndexMetadata index, long startTick) {
    this.index = index;
    this.startTick = startTick;
  }

  public IndexMetadata getIndex() {
    return index;
  }

  public long getStartTick() {
    return startTick;
  }

  public long getEndTick() {
    return endTick;
  }

  /** Returns the shard of the document {@code id}. */
  public ShardId computeShardId(String id) {
    return new ShardId(index.uuid(), DocumentRouting.computeShardNumber(index, id));
  }

  void setEndTick(long tick) {
    endTick = tick;
  }
}
