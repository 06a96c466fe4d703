package wulan.master.allocation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import wulan.runtime.IndexUuid;
import wulan.state.admin.ReplicaAdviceRequest;

/** The advice on replica counts, and its effect on the hottest node. */
class ReplicaAdviceTest {
  @Test
  void advisedReplicasRelieveTheHottestNode() {
    TrafficCluster cluster = TrafficCluster.createCluster(300, 1, TrafficCluster.FULL_SHARD_SIZE);
    assertThat(cluster.master().queryMaster(new ReplicaAdviceRequest()))
        .isEqualTo(new ReplicaAdviceRequest.Response(false, List.of()));
    cluster.runUntilSettled();
    ZipfTraffic.Outcome before = cluster.measureLoad();
    assertThat(before.maxLoad()).isGreaterThan(1.9 * before.meanLoad());
    assertThat(cluster.listAdvice().getFirst().index())
        .isEqualTo(cluster.traffic().indices().getFirst());

    cluster.followAdvice();
    cluster.runUntilSettled();

    ZipfTraffic.Outcome after = cluster.measureLoad();
    assertThat(after.maxLoad()).isLessThan(1.6 * after.meanLoad());
    assertThat(cluster.listAdvice()).isEmpty();
  }

  @Test
  void indexThatIsOnEveryNodeGetsNoAdvice() {
    ModelMaster master = new ModelMaster(1);
    master.addNodes(4, 1);
    IndexUuid index = master.createIndex("listings", 20, 1);

    new ZipfTraffic(List.of(index), TrafficCluster.FULL_SHARD_SIZE).runSeconds(master, 100);

    assertThat(master.queryMaster(new ReplicaAdviceRequest()))
        .isEqualTo(new ReplicaAdviceRequest.Response(true, List.of()));
  }
}
