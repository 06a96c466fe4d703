package wulan.faults;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import wulan.faults.history.Call;
import wulan.server.launcher.NodeProcess;

/** Partitions between nodes. Clients still reach every node. */
class PartitionTest extends FaultScenario {
  @Test
  void failsOverFromAnIsolatedPrimary() throws Exception {
    startWarmCluster(3);
    List<NodeProcess> primary = load.fetchCopyHolders(0).subList(0, 1);
    long startMicros = load.getTimeMicros();
    cluster.isolateNodes(primary);
    runLoadAndRecover(cluster.getNodesExcept(primary));
    expectNoFailedRequest(cluster.getNodesExcept(primary), startMicros);
  }

  @Test
  void failsOverFromAMinorityWithTheMasterAPrimaryAndItsReplica() throws Exception {
    options.replicaCount = 2;
    startCluster(5);
    List<NodeProcess> minority = new ArrayList<>(load.fetchCopyHolders(0).subList(0, 2));
    minority.add(load.fetchElectedMaster());
    cluster.isolateNodes(minority);
    runLoadAndRecover(cluster.getNodesExcept(minority));
  }

  @Test
  void failsOverFromADataNodeThatCanOnlySendOrOnlyReceive() throws Exception {
    startCluster(3);
    blockEachDirection(() -> load.fetchCopyHolders(0).getFirst());
  }

  @Test
  void failsOverFromAPrimaryWhoseTransportPortIsBlocked() throws Exception {
    startCluster(3);
    List<NodeProcess> primary = load.fetchCopyHolders(0).subList(0, 1);
    cluster.blockTransportPort(primary.getFirst());
    runLoadAndRecover(cluster.getNodesExcept(primary));
  }

  @Test
  void acceptsWritesWhenOnlyTheElectedMasterCannotReachBothCopies() throws Exception {
    startCluster(3);
    NodeProcess master = load.fetchElectedMaster();
    List<NodeProcess> pair = load.fetchCopyHolders(0);
    cluster.blockBothWays(List.of(master), pair);
    load.waitUntil(() -> hasOtherMaster(master), () -> "the hand-over of the mastership");
    runLoadAndRecover(cluster.getDataNodes());
  }

  private boolean hasOtherMaster(NodeProcess master) {
    String name =
        load.openSession(master)
            .sendGet("/_cat/cluster_manager?format=json&local=true")
            .json()
            .path(0)
            .path("node")
            .asText();
    return !name.isEmpty() && !name.equals(master.name());
  }

  @Test
  void replacesAMasterThatCanOnlySendOrOnlyReceive() throws Exception {
    startCluster(3);
    blockEachDirection(() -> load.fetchElectedMaster());
  }

  @Test
  void acceptsWritesWhenAPrimaryCannotReachItsReplica() throws Exception {
    startWarmCluster(4);
    List<NodeProcess> pair = load.fetchCopyHolders(0);
    long startMicros = load.getTimeMicros();
    cluster.blockBothWays(pair.subList(0, 1), pair.subList(1, 2));
    runLoadAndRecover(cluster.getNodes());
    expectNoFailedRequest(cluster.getNodes(), startMicros);
  }

  /** The request, the operation and the response each pass a master in several fragments. */
  @Test
  void relaysLargeDocumentsBetweenTwoSeparatedDataNodes() throws Exception {
    startWarmCluster(2);
    List<NodeProcess> pair = cluster.getDataNodes();
    String definition = "{\"settings\":{\"number_of_shards\":1},\"mappings\":{\"dynamic\":false}}";
    assertThat(load.openSession(pair.getFirst()).sendRequest("PUT", "/large", definition).isOk())
        .isTrue();
    cluster.blockBothWays(pair.subList(0, 1), pair.subList(1, 2));

    for (NodeProcess writer : pair) {
      String text = (writer.name() + " ").repeat(300_000);
      Call write =
          load.openSession(writer)
              .sendRequest("PUT", "/large/_doc/1", "{\"text\":\"" + text + "\"}")
              .call();
      assertThat(write.status()).as("%s", write).isIn(200, 201);
      for (NodeProcess reader : pair) {
        JsonNode document = load.openSession(reader).sendGet("/large/_doc/1").json();
        assertThat(document.at("/_source/text").asText().equals(text))
            .as("the text that %s returns, with the error %s", reader.name(), document.get("error"))
            .isTrue();
      }
    }
  }

  @Test
  void acceptsWritesWhenAPrimaryReachesOnlyTheMasters() throws Exception {
    startCluster(4);
    List<NodeProcess> primary = load.fetchCopyHolders(0).subList(0, 1);
    List<NodeProcess> otherDataNodes = new ArrayList<>(cluster.getDataNodes());
    otherDataNodes.removeAll(primary);
    cluster.blockBothWays(primary, otherDataNodes);
    runLoadAndRecover(otherDataNodes);
  }

  @Test
  void acceptsWritesWhenTheMasterCannotReachOnePrimaryAndOneVoter() throws Exception {
    startCluster(3);
    List<NodeProcess> master = List.of(load.fetchElectedMaster());
    List<NodeProcess> unreachable =
        List.of(cluster.getNodesExcept(master).getFirst(), load.fetchCopyHolders(0).getFirst());
    cluster.blockBothWays(master, unreachable);
    runLoadAndRecover(cluster.getNodesExcept(unreachable));
  }

  private void blockEachDirection(Supplier<NodeProcess> targetSupplier) throws Exception {
    List<NodeProcess> receiveOnly = List.of(targetSupplier.get());
    cluster.blockOneWay(receiveOnly, cluster.getNodesExcept(receiveOnly));
    runLoadAndRecover(cluster.getNodesExcept(receiveOnly));
    List<NodeProcess> sendOnly = List.of(targetSupplier.get());
    cluster.blockOneWay(cluster.getNodesExcept(sendOnly), sendOnly);
    runLoadAndRecover(cluster.getNodesExcept(sendOnly));
  }

  /** Requires that {@code servingNodes} accept writes and metadata changes during the partition. */
  private void runLoadAndRecover(List<NodeProcess> servingNodes) throws Exception {
    load.runLoad(LONG_FAULT);
    load.waitUntilWritable(servingNodes);
    load.waitUntilMetadataChanges();
    load.recoverCluster();
    load.runLoad(SHORT_LOAD);
  }
}
