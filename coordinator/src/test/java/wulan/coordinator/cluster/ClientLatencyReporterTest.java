package wulan.coordinator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import wulan.coordinator.cluster.ControlPlaneCluster.Node;
import wulan.coordinator.placement.ClientLatencyReporter;
import wulan.master.protocol.MasterCalls;
import wulan.runtime.Nanos;
import wulan.runtime.codec.MessageTypes;
import wulan.runtime.network.Message;
import wulan.runtime.network.Rpc;
import wulan.state.admin.ClientLatencyReport;

class ClientLatencyReporterTest {
  @Test
  void reportsSlowAndRefusedRequestsOnceAndNothingWithoutRequests() {
    ControlPlaneCluster cluster = ControlPlaneCluster.startCluster(1, 1, 1);
    MessageTypes.registerTypes(ClientLatencyReport.class);
    List<Message> queries = new ArrayList<>();
    cluster.network.addFilter(
        (_, _, message) -> {
          if (message instanceof Rpc.Call call
              && call.request() instanceof MasterCalls.Query query) {
            queries.add(query.request().decodeMessage(Message.class));
          }
          return true;
        });
    Node node = cluster.dataNodes.getFirst();
    ClientLatencyReporter reporter =
        new ClientLatencyReporter(node.runtime, node.service.getMasterClient());

    reporter.recordRequest(Nanos.ofMillis(100), 200);
    reporter.recordRequest(Nanos.ofMillis(101), 200);
    reporter.recordRequest(Nanos.ofMillis(1), 429);
    cluster.runSeconds(10);

    assertThat(queries).containsExactly(new ClientLatencyReport(3, 2));
  }
}
