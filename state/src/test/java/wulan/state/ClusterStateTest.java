package wulan.state;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import wulan.runtime.Ids;
import wulan.runtime.IndexUuid;
import wulan.runtime.Json;
import wulan.runtime.NodeId;
import wulan.runtime.NodeIdentity;
import wulan.runtime.ShardId;
import wulan.runtime.codec.RecordCodec;
import wulan.runtime.network.NodeAddress;
import wulan.state.index.Alias;
import wulan.state.index.IndexMetadata;
import wulan.state.mapping.Mapping;
import wulan.state.node.NodeInfo;
import wulan.state.settings.Settings;
import wulan.state.shard.ShardCopy;
import wulan.state.shard.ShardRouting;

class ClusterStateTest {
  private static final JsonNode MAPPING =
      Json.parseJson(
          IntStream.range(0, 50)
              .mapToObj(i -> "\"field_" + i + "\":{\"type\":\"keyword\"}")
              .collect(Collectors.joining(",", "{\"properties\":{", "}}")));
  private static final JsonNode PATCH =
      Json.parseJson("{\"properties\":{\"price\":{\"type\":\"long\"}}}");

  @Test
  void snapshotOfTheFullClusterIsUnderOneMegabyteAndRoundTrips() {
    ClusterState state = createState(120);
    byte[] encoded =
        RecordCodec.getCodec(StateSnapshot.class).encodeValue(StateSnapshot.createSnapshot(state));
    System.out.println("snapshot of 403 nodes and 24,000 copies: " + encoded.length + " bytes");
    assertThat(encoded.length).isLessThan(1_000_000);
    ClusterState restored =
        RecordCodec.getCodec(StateSnapshot.class).decodeValue(encoded).toState();
    assertThat(restored).isEqualTo(state);
    assertThat(countMappingInstances(restored)).isEqualTo(1);
  }

  @Test
  void equalMappingsShareAnInstanceAfterEveryChange() {
    StateBuilder builder = new StateBuilder(createState(3));
    List<IndexUuid> uuids = List.copyOf(builder.getState().indices().keySet());
    builder.applyChange(new StateChange.MergeMapping(uuids.get(0), PATCH));
    builder.applyChange(new StateChange.MergeMapping(uuids.get(1), PATCH));
    assertThat(countMappingInstances(builder.getState())).isEqualTo(2);
    builder.applyChange(new StateChange.MergeMapping(uuids.get(2), PATCH));
    assertThat(countMappingInstances(builder.getState())).isEqualTo(1);
    assertThat(builder.getState().mappingPool().entries()).hasSize(1);
    uuids.forEach(uuid -> builder.applyChange(new StateChange.RemoveIndex(uuid)));
    assertThat(builder.getState().mappingPool().entries()).isEmpty();
    assertThat(builder.getState().aliasIndices()).isEmpty();
  }

  @Test
  void applyingADeltaAllocatesAboutTheSameInATenTimesLargerCluster() {
    ClusterState small = createState(12);
    ClusterState large = createState(120);
    for (boolean mappingChange : new boolean[] {false, true}) {
      // Alternating rounds give both sizes the same compiled code.
      long largeBytes = Long.MAX_VALUE;
      long smallBytes = Long.MAX_VALUE;
      for (int round = 0; round < 50; round++) {
        largeBytes = Math.min(largeBytes, measureAllocatedBytes(large, mappingChange));
        smallBytes = Math.min(smallBytes, measureAllocatedBytes(small, mappingChange));
      }
      System.out.printf(
          "mapping change %s: %d bytes at 2,400 copies, %d at 24,000%n",
          mappingChange, smallBytes, largeBytes);
      assertThat(largeBytes).isLessThan(2 * smallBytes);
    }
  }

  @Test
  void shardChangesSurviveAMappingChangeAndEndWithTheirIndex() {
    ClusterState state = createState(2);
    ShardId kept = new ShardId(state.indices().firstKey(), 5);
    ShardId removed = new ShardId(state.indices().lastKey(), 5);
    StateBuilder builder = new StateBuilder(state);
    builder.applyChange(new StateChange.PutShard(kept, ShardRouting.UNASSIGNED));
    builder.applyChange(new StateChange.MergeMapping(kept.index(), PATCH));
    builder.applyChange(new StateChange.PutShard(removed, ShardRouting.UNASSIGNED));
    builder.applyChange(new StateChange.RemoveIndex(removed.index()));
    ClusterState changed = builder.getState();
    builder.applyChange(new StateChange.PutShard(kept, requireNonNull(state.getShard(kept))));

    assertThat(builder.getState().getShard(kept))
        .isEqualTo(state.getShard(kept))
        .isNotEqualTo(ShardRouting.UNASSIGNED);
    assertThat(changed.getShard(kept)).isEqualTo(ShardRouting.UNASSIGNED);
    assertThat(changed.getShard(removed)).isNull();
  }

  private static long measureAllocatedBytes(ClusterState state, boolean mappingChange) {
    IndexUuid uuid = state.indices().firstKey();
    StateChange change =
        mappingChange
            ? new StateChange.MergeMapping(uuid, PATCH)
            : new StateChange.PutShard(
                new ShardId(uuid, 0), requireNonNull(state.getShard(new ShardId(uuid, 1))));
    StateDelta delta = new StateDelta(1, state.version() + 1, state.hash(), List.of(change));
    byte[] encodedDelta = delta.toBytes();
    assertThat(encodedDelta.length).isLessThan(150);
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    long startBytes = threads.getCurrentThreadAllocatedBytes();
    long versionSum = 0;
    for (int i = 0; i < 100; i++) {
      versionSum += state.applyDelta(delta, encodedDelta).version();
    }
    return (threads.getCurrentThreadAllocatedBytes() - startBytes) * delta.version() / versionSum;
  }

  private static int countMappingInstances(ClusterState state) {
    Set<Mapping> instances = Collections.newSetFromMap(new IdentityHashMap<>());
    state.indices().values().forEach(index -> instances.add(index.metadata().mapping()));
    return instances.size();
  }

  private static ClusterState createState(int indexCount) {
    RandomGenerator random = new SplittableRandom(1);
    StateBuilder builder = new StateBuilder(ClusterState.EMPTY);
    List<NodeIdentity> nodes = new ArrayList<>();
    for (int i = 0; i < 403; i++) {
      NodeAddress address = new NodeAddress("search-" + i + ".example.com", 9700);
      nodes.add(
          new NodeIdentity(new NodeId(Ids.generateId(random)), Ids.generateId(random), address));
      builder.applyChange(
          new StateChange.PutNode(
              new NodeInfo(
                  nodes.getLast(),
                  "data-" + i,
                  address,
                  "zone-" + i % 3,
                  i < 3,
                  i >= 3,
                  true,
                  false)));
    }
    for (int i = 0; i < indexCount; i++) {
      IndexUuid uuid = new IndexUuid(Ids.generateId(random));
      Settings settings =
          Settings.EMPTY
              .withSetting("index.number_of_shards", 100)
              .withSetting("index.creation_date", 1_800_000_000_000L + i);
      SortedMap<String, Alias> aliases =
          new TreeMap<>(Map.of("all", new Alias("all", null, null, null, null, null)));
      builder.applyChange(
          new StateChange.PutIndex(
              new IndexMetadata(
                  uuid,
                  "listings-" + i,
                  100,
                  1,
                  settings,
                  Mapping.EMPTY.mergePatch(MAPPING),
                  aliases)));
      builder.applyChange(new StateChange.RecordRequest(uuid.value()));
      for (int number = 0; number < 100; number++) {
        List<ShardCopy> copies =
            random
                .ints(2, 3, 403)
                .mapToObj(nodes::get)
                .map(node -> new ShardCopy(Ids.generateId(random), node.id(), node.bootId(), 0))
                .toList();
        builder.applyChange(
            new StateChange.PutShard(
                new ShardId(uuid, number),
                new ShardRouting(3, 9, copies.getFirst().allocationId(), copies)));
      }
    }
    return builder.getState();
  }
}
