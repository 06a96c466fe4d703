package wulan.state.shard;

import wulan.state.MasterRequest;

/** A request to the master that concerns primary terms or in-sync sets. */
public sealed interface ShardRequest extends MasterRequest
    permits ChangeInSyncRequest,
        HandOverRequest,
        AnnounceRemovalRequest,
        ReportCopiesRequest,
        AcceptDataLossRequest {
  @Override
  default boolean isConditional() {
    return !(this instanceof AcceptDataLossRequest);
  }
}
