package wulan.simulator.history;

import wulan.runtime.ShardId;
import wulan.state.index.IndexMetadata;

/**
 * A successful refresh of the shard of one document, explicit or by a write's {@code refresh}
 * parameter.
 */
public final class RefreshCall extends ClientCall {
  private final ShardId shardId;
  private final long writtenSeqNo;

  /** {@code writtenSeqNo} is the refreshing write's own operation, or -1. */
  public RefreshCall(
      IndexMetadata index, long startTick, long endTick, String id, long writtenSeqNo) {
    super(index, startTick);
    this.shardId = computeShardId(id);
    this.writtenSeqNo = writtenSeqNo;
    setEndTick(endTick);
  }

  public ShardId getShardId() {
    return shardId;
  }

  public long getWrittenSeqNo() {
    return writtenSeqNo;
  }
}
