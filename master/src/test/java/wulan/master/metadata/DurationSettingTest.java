package wulan.master.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import wulan.master.allocation.ModelMaster;
import wulan.runtime.IndexUuid;
import wulan.runtime.Json;
import wulan.runtime.Nanos;
import wulan.state.StateChange;
import wulan.state.admin.MetadataRequest;
import wulan.state.index.IndexSettings;
import wulan.state.index.Template;
import wulan.state.settings.ClusterSettings;
import wulan.state.settings.Settings;

/** The unit {@code M} is refused in a new setting, and keeps its meaning in a stored one. */
class DurationSettingTest {
  private static final Settings AMBIGUOUS = Settings.EMPTY.withSetting("index.gc_deletes", "1M");
  private static final Template TEMPLATE =
      new Template(
          Template.Kind.INDEX,
          "cars",
          List.of("cars*"),
          null,
          List.of(),
          AMBIGUOUS,
          Json.createObject(),
          List.of(),
          Json.createObject());

  private final ModelMaster master = new ModelMaster(1);

  @Test
  void refusesANewValue() {
    IndexUuid index = master.createIndex("boats", 1, 0);
    List<Runnable> requests =
        List.of(
            () -> master.createIndex("cars", AMBIGUOUS, "{}"),
            () -> master.putIndexSetting(index, "index.gc_deletes", "1M"),
            () -> master.putClusterSetting("cluster.write.max_queue_delay", "1M"),
            () -> master.putClusterSetting("search.max_keep_alive", "1M"),
            () -> master.executeRequest(new MetadataRequest.PutTemplate(1, TEMPLATE, false)));

    for (Runnable request : requests) {
      assertThatThrownBy(request::run).hasMessageContaining("the unit [M] is ambiguous");
    }
    master.putClusterSetting("indices.recovery.max_bytes_per_sec", "1M");
  }

  @Test
  void keepsAStoredValueUsable() {
    Settings clusterSettings = Settings.EMPTY.withSetting("cluster.write.max_queue_delay", "1M");
    master.commitBatch(
        builder -> {
          builder.applyChange(new StateChange.PutTemplate(TEMPLATE.getKey(), TEMPLATE));
          builder.applyChange(new StateChange.PutSettings(clusterSettings, Settings.EMPTY));
        });

    IndexUuid index = master.createIndex("cars", 1, 0);
    master.putIndexSetting(index, "index.refresh_interval", "1s");
    master.putClusterSetting("search.max_keep_alive", "1h");

    Settings stored = master.getState().getIndex(index).metadata().settings();
    assertThat(IndexSettings.TOMBSTONE_RETENTION.getValue(stored)).isEqualTo(Nanos.ofSeconds(60));
    assertThat(ClusterSettings.MAX_WRITE_QUEUE_DELAY.getValue(master.getState()))
        .isEqualTo(Nanos.ofSeconds(60));
  }
}
