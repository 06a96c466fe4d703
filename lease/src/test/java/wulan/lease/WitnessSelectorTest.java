package wulan.lease;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import wulan.state.ClusterState;
import wulan.state.lease.Grantor;
import wulan.state.node.NodeInfo;

class WitnessSelectorTest {
  @ParameterizedTest
  @CsvSource({
    "400, 15",
    "134 133 133, 5 5 5",
    "200 200, 7 7",
    "2 1, 1 1",
    "3 2, 2 2",
    "3 1, 1 1",
    "5 2, 2 2",
    "12 4, 4 4",
    "4 1, 4 1",
    "5 1, 5 1",
    "399 1, 14 1",
    "398 1 1, 13 1 1",
    "20 20 2, 7 6 2"
  })
  void spreadsOverZones(String nodeCounts, String expectedCounts) {
    ClusterState state = createZonedState(nodeCounts);

    List<Grantor> witnesses =
        WitnessSelector.selectWitnesses(state, List.of(), _ -> true, _ -> true);

    assertThat(countBy(witnesses, witness -> witness.findNode(state).zone()))
        .containsExactlyElementsOf(parseCounts(expectedCounts));
    assertThat(WitnessSelector.selectWitnesses(state, witnesses, _ -> true, _ -> true))
        .isEqualTo(witnesses);
  }

  @ParameterizedTest
  @CsvSource({"1, 15", "2, 7 7", "5, 3 3 3 3 3"})
  void spreadsOverTheHostsOfOneZone(int hostCount, String expectedCounts) {
    List<NodeInfo> nodes =
        IntStream.range(0, 40)
            .mapToObj(
                number -> TestStates.createNode(number, "", "host-" + number * hostCount / 40))
            .toList();

    List<Grantor> witnesses =
        WitnessSelector.selectWitnesses(
            TestStates.putNodes(ClusterState.EMPTY, nodes), List.of(), _ -> true, _ -> true);

    assertThat(countBy(witnesses, witness -> witness.address().host()))
        .containsExactlyElementsOf(parseCounts(expectedCounts));
  }

  @Test
  void replacesOnlyTheOfflineWitnessAndOnlyOnceThatIsAllowed() {
    List<NodeInfo> nodes = createNodes(40);
    List<Grantor> current = TestStates.listGrantors(nodes.subList(25, 40));
    ClusterState state =
        TestStates.putNodes(
            TestStates.putNodes(ClusterState.EMPTY, nodes),
            List.of(nodes.getLast().withStatus(false, 2)));

    assertThat(WitnessSelector.selectWitnesses(state, current, _ -> false, _ -> true))
        .isEqualTo(current);
    assertThat(WitnessSelector.selectWitnesses(state, current, _ -> true, _ -> true))
        .hasSize(15)
        .containsAll(current.subList(0, 14))
        .doesNotContain(current.getLast());
  }

  @Test
  void keepsTheWitnessThatFailedLastInsteadOfLeavingOne() {
    List<NodeInfo> nodes = createNodes(3);
    ClusterState state =
        TestStates.putNodes(
            ClusterState.EMPTY,
            List.of(
                nodes.get(0),
                nodes.get(1).withStatus(false, 2),
                nodes.get(2).withStatus(false, 3)));

    assertThat(
            WitnessSelector.selectWitnesses(
                state, TestStates.listGrantors(nodes), _ -> true, _ -> true))
        .isEqualTo(TestStates.listGrantors(List.of(nodes.get(0), nodes.get(2))));
  }

  private static ClusterState createZonedState(String nodeCounts) {
    List<NodeInfo> nodes = new ArrayList<>();
    List<Integer> counts = parseCounts(nodeCounts);
    for (int zone = 0; zone < counts.size(); zone++) {
      for (int index = 0; index < counts.get(zone); index++) {
        nodes.add(TestStates.createNode(nodes.size(), "zone-" + zone, "host-" + nodes.size()));
      }
    }
    return TestStates.putNodes(ClusterState.EMPTY, nodes);
  }

  private static List<NodeInfo> createNodes(int count) {
    return IntStream.range(0, count)
        .mapToObj(number -> TestStates.createNode(number, "", "host-" + number))
        .toList();
  }

  private static List<Integer> parseCounts(String text) {
    return Stream.of(text.split(" ")).map(Integer::valueOf).toList();
  }

  private static List<Integer> countBy(List<Grantor> witnesses, Function<Grantor, String> getKey) {
    Map<String, Integer> counts = new TreeMap<>();
    witnesses.forEach(witness -> counts.merge(getKey.apply(witness), 1, Integer::sum));
    return List.copyOf(counts.values());
  }
}
