package wulan.rest.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import wulan.rest.http.Authorizer;
import wulan.rest.http.RequestGuard;
import wulan.runtime.NodeId;
import wulan.runtime.NodeIdentity;
import wulan.runtime.network.NodeAddress;
import wulan.state.node.NodeInfo;

class ReadinessHandlerTest {
  @ParameterizedTest
  @CsvSource({
    "GET, /_ready, false",
    "HEAD, /_ready, false",
    "OPTIONS, /_ready, false",
    "GET, /_ready?pretty, false",
    "GET, /_ready-index, true",
    "PUT, /_ready, true",
    "GET, /_ready/_search, true",
    "GET, /_cluster/health, true"
  })
  void onlyTheProbeNeedsNoCredential(String method, String uri, boolean expectedChecked) {
    AtomicBoolean checked = new AtomicBoolean();
    RequestGuard guard =
        ReadinessHandler.exemptProbe(
            _ -> {
              checked.set(true);
              return Authorizer.UNRESTRICTED;
            });

    guard.admitRequest(
        new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.valueOf(method), uri));

    assertThat(checked.get()).isEqualTo(expectedChecked);
  }

  @ParameterizedTest
  @CsvSource({
    "true, 0, true, true",
    "false, 0, true, false",
    "true, 0, false, false",
    "true, 1, true, true",
    "true, 2, true, false"
  })
  void slowNodeShedsClientsOnlyWhileHalfOfTheDataNodesAreKnownToBeHealthy(
      boolean isSlow, int offlineCount, boolean hasMaster, boolean expectedShedding) {
    List<NodeInfo> nodes = new ArrayList<>(List.of(createNode(0).withSlow(isSlow)));
    for (int index = 1; index < 4; index++) {
      nodes.add(createNode(index).withStatus(index > offlineCount, 1));
    }

    assertThat(ReadinessHandler.shouldShedClients(nodes.getFirst(), nodes, hasMaster))
        .isEqualTo(expectedShedding);
  }

  private static NodeInfo createNode(int index) {
    NodeAddress address = new NodeAddress("10.0.0." + index, 9700);
    NodeIdentity identity = new NodeIdentity(new NodeId(index + 1), 1, address);
    return new NodeInfo(identity, "data-" + index, address, "", false, true, true, false);
  }
}
