package wulan.state.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import wulan.runtime.Json;
import wulan.runtime.codec.Codec;
import wulan.runtime.codec.RecordCodec;
import wulan.state.ClusterState;
import wulan.state.StateBuilder;
import wulan.state.StateChange;
import wulan.state.StateSnapshot;
import wulan.state.settings.Settings;

class TemplateTest {
  @Test
  void survivesEncodedSnapshot() {
    Template template =
        new Template(
            Template.Kind.INDEX,
            "cars",
            List.of("cars-*"),
            2,
            List.of("base"),
            Settings.EMPTY.withSetting("index.number_of_shards", 3),
            Json.parseJson("{\"dynamic\":false}"),
            List.of(new Alias("cars", null, null, null, true, null)),
            Json.createObject());
    StateBuilder builder = new StateBuilder(ClusterState.EMPTY);
    builder.applyChange(new StateChange.PutTemplate(template.getKey(), template));
    Codec<StateSnapshot> codec = RecordCodec.getCodec(StateSnapshot.class);

    ClusterState restored =
        codec
            .decodeValue(codec.encodeValue(StateSnapshot.createSnapshot(builder.getState())))
            .toState();

    assertThat(IndexTemplates.listTemplates(restored, Template.Kind.INDEX))
        .containsExactly(template);
  }
}
