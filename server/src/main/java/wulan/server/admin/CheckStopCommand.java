package wulan.server.admin;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Asks whether nodes or zones can be stopped now. */
@Command(
    name = "check-stop",
    description =
        "Exits with 0 if the cluster keeps a master and every shard keeps serving when these nodes are stopped together with SIGTERM. Otherwise it says why not, and exits with 1.")
final class CheckStopCommand implements Callable<Integer> {
  @Mixin private AdminClient client = new AdminClient();
  @Spec private CommandSpec spec = CommandSpec.create();

  @Parameters(paramLabel = "NODE", description = "A node's name or ID, or a pattern of names.")
  private List<String> nodes = new ArrayList<>();

  @Option(names = "--zone", split = ",", paramLabel = "ZONE", description = "All nodes of a zone.")
  private List<String> zones = new ArrayList<>();

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (nodes.isEmpty() && zones.isEmpty()) {
      throw new IllegalArgumentException("pass at least one NODE or --zone");
    }
    JsonNode check =
        client.sendRequest(
            "GET",
            "/_cluster/stop_check?nodes=%s&zones=%s"
                .formatted(
                    AdminClient.encodeSegment(String.join(",", nodes)),
                    AdminClient.encodeSegment(String.join(",", zones))),
            null);
    boolean safe = check.path("safe").asBoolean();
    PrintWriter output = spec.commandLine().getOut();
    output.println((safe ? "Safe to stop: " : "Not safe to stop: ") + check.path("nodes"));
    check.path("reasons").forEach(reason -> output.println(reason.asText()));
    return safe ? 0 : 1;
  }
}
