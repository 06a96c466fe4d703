package wulan.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Base64;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import wulan.server.formats.FixtureCluster;

/** The state of a cluster that can be rolled back holds only what the earlier release can parse. */
class UnfinalizedClusterTest {
  @Test
  void refusesNewSettingsAndFilterOptionsUntilTheFinalization(@TempDir Path directory)
      throws IOException {
    String regexp =
        "{'filter':{'bool':{'must':[{'regexp':{'city':{'value':'j.*','flags_value':255}}}]}}}";
    String decay =
        "{'function_score':{'%s':{'price':{'origin':1,'scale':2},'multi_value_mode':'%s'}}}";
    Map<String, String> bodiesByPath =
        Map.of(
            "/_cluster/settings",
            "{'persistent':{'cluster.max_metadata_size':'128mb'}}",
            "/_cluster/settings?flat_settings",
            "{'transient':{'cluster.max_metadata_size':'128mb'}}",
            "/listings/_alias/similar",
            "{'filter':{'more_like_this':{'like':'sepeda','fail_on_unsupported_field':true}}}",
            "/listings/_alias/java",
            regexp,
            "/listings/_alias/wrapped",
            createWrappedFilter("{'regexp':{'city':{'value':'j.*','flags_value':255}}}"),
            "/listings/_alias/gauss",
            "{'filter':" + decay.formatted("gauss", "median") + "}",
            "/listings/_alias/exp",
            "{'filter':" + decay.formatted("exp", "MEDIAN") + "}",
            "/listings/_alias/linear",
            createWrappedFilter(decay.formatted("linear", "median")),
            "/cars",
            "{'aliases':{'java':" + regexp + "}}",
            "/_template/boats",
            "{'index_patterns':['boats'],'aliases':{'java':" + regexp + "}}");
    FixtureCluster.extractArchive(
        Path.of("src/test/resources/data-directories/0.1.0.zip"), directory.resolve("node-0"));
    try (TestCluster cluster = new TestCluster(directory, 1)) {
      bodiesByPath.forEach(
          (path, body) ->
              assertThat(cluster.sendExpecting(400, "PUT", path, body).toString())
                  .contains("finalize-upgrade"));
      cluster.sendExpecting(
          200, "PUT", "/listings/_alias/flagged", "{'filter':{'term':{'flags_value':1}}}");
      cluster.sendExpecting(
          200,
          "PUT",
          "/listings/_alias/compatible",
          createWrappedFilter("{'regexp':{'city':'j.*'}}"));
      cluster.sendExpecting(
          200,
          "PUT",
          "/listings/_alias/average",
          createWrappedFilter(decay.formatted("gauss", "avg")));
      for (String text : new String[] {"not Base64", "text"}) {
        cluster.sendExpecting(
            200,
            "PUT",
            "/listings/_alias/field",
            "{'filter':{'match':{'wrapper':{'query':'%s'}}}}".formatted(text));
      }

      cluster.sendOk("POST", "/_cluster/upgrade/_finalize", null);

      bodiesByPath.forEach((path, body) -> cluster.sendExpecting(200, "PUT", path, body));
    }
  }

  private static String createWrappedFilter(String query) {
    byte[] json = query.replace('\'', '"').getBytes(StandardCharsets.UTF_8);
    return "{'filter':{'bool':{'must':[{'wrapper':{'query':'%s'}}]}}}"
        .formatted(Base64.getEncoder().encodeToString(json));
  }
}
