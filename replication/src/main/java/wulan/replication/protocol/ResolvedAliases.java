package wulan.replication.protocol;

import java.util.List;
import org.jspecify.annotations.Nullable;
import wulan.runtime.Failure;
import wulan.runtime.IndexUuid;
import wulan.state.ClusterState;
import wulan.state.index.IndexResolver;
import wulan.state.index.IndexState;
import wulan.state.index.Rerouting;

/**
 * The aliases through which a coordinator has routed the items of one shard. No item is executed in
 * a state in which one of {@code names} has changed since {@code stateVersion}.
 */
public record ResolvedAliases(long stateVersion, List<String> names) {
  /**
   * Returns the failure after which the coordinator routes the items again, or null if each alias
   * still has {@code uuid} as its write index, with the same filter and routing.
   */
  public @Nullable Failure findChange(ClusterState state, IndexUuid uuid) {
    return findChange(state, uuid, true);
  }

  /** A write by query needs no write index: it goes to every index of its alias. */
  public @Nullable Failure findChange(ClusterState state, IndexUuid uuid, boolean needsWriteIndex) {
    IndexState index = state.version() > stateVersion ? state.getIndex(uuid) : null;
    if (index == null) {
      return null;
    }
    for (String name : names) {
      if (index.getNameVersion(name) > stateVersion
          || !(needsWriteIndex
              ? IndexResolver.isWriteTarget(state, name, index)
              : index.metadata().aliases().containsKey(name))) {
        return Rerouting.createFailure(
            "alias [" + name + "] has changed since state version " + stateVersion,
            state.version());
      }
    }
    return null;
  }
}
