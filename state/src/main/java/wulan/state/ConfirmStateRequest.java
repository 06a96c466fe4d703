package wulan.state;

import wulan.runtime.codec.Since;
import wulan.runtime.codec.TypeId;

/**
 * Changes nothing. Like that of every request, its outcome names a state that includes all changes
 * that were committed before it was sent, so it is a linearizable read of the cluster state.
 */
@TypeId(795)
@Since(3)
public record ConfirmStateRequest() implements MasterRequest {}
