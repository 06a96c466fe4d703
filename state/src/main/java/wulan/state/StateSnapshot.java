package wulan.state;

import java.util.ArrayList;
import java.util.List;
import wulan.runtime.ShardId;

/** A whole cluster state, as the changes that build it from the empty state. */
public record StateSnapshot(long term, long version, long hash, List<StateChange> changes) {
  public static StateSnapshot of(ClusterState state) {
    List<StateChange> changes = new ArrayList<>();
    if (state.masterId() != null) {
      changes.add(new StateChange.SetMaster(state.clusterUuid(), state.masterId()));
    }
    changes.add(new StateChange.PutSettings(state.persistentSettings(), state.transientSettings()));
    state.nodes().values().forEach(node -> changes.add(new StateChange.PutNode(node)));
    for (IndexState index : state.indices().values()) {
      changes.add(new StateChange.PutIndex(index.metadata()));
      for (int number = 0; number < index.shards().size(); number++) {
        changes.add(
            new StateChange.PutShard(
                new ShardId(index.metadata().uuid(), number), index.shards().get(number)));
      }
    }
    return new StateSnapshot(state.term(), state.version(), state.hash(), changes);
  }

  public ClusterState toState() {
    StateBuilder builder = new StateBuilder(ClusterState.EMPTY);
    changes.forEach(builder::apply);
    return builder.build(term, version, hash);
  }
}
