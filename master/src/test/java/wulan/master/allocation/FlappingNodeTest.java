package wulan.master.allocation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import wulan.state.node.NodeInfo;
import wulan.state.settings.ClusterSettings;

/** The start of a rebuild, for a node that is never offline for the whole delay of 60 s. */
class FlappingNodeTest {
  @ParameterizedTest
  @CsvSource({"5,true", "35,false"})
  void onlyALastingReturnRestartsTheDelay(int onlineSeconds, boolean expectsRebuild) {
    ModelMaster master = new ModelMaster(1);
    master.putClusterSetting(ClusterSettings.REBALANCE_ENABLE.key(), "none");
    List<NodeInfo> flapping = master.addNodes(4, 1).subList(0, 1);
    master.createIndex("listings", 4, 1);

    for (int failure = 0; failure < 4; failure++) {
      master.setOnline(flapping, true);
      master.runSeconds(onlineSeconds);
      master.setOnline(flapping, false);
      master.runSeconds(20);
    }

    assertThat(Placements.countCopies(master.getState(), flapping.getFirst()))
        .isEqualTo(expectsRebuild ? 0 : 2);
  }
}
