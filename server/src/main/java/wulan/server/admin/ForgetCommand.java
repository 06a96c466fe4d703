package wulan.server.admin;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Removes offline nodes from the cluster state. */
@Command(
    name = "forget",
    description =
        "Removes stopped nodes from the cluster for good, so that leases and shards no longer wait for them.")
final class ForgetCommand implements Callable<Integer> {
  @Mixin private AdminClient client = new AdminClient();

  @Parameters(paramLabel = "NODE", arity = "1..*", description = "A node's name or ID.")
  private List<String> nodes = new ArrayList<>();

  @Option(
      names = "--accept-data-loss",
      description =
          "Proceeds although the node has retained files, or a red shard needs it. A restarted copy of it is then promoted unverified; without one, it stays red.")
  private boolean lossAccepted;

  @Override
  public Integer call() throws IOException, InterruptedException {
    client.sendRequest(
        "DELETE",
        "/_nodes/"
            + AdminClient.encodeSegment(String.join(",", nodes))
            + "?accept_data_loss="
            + lossAccepted,
        null);
    System.out.println("Removed " + String.join(", ", nodes) + " from the cluster.");
    return 0;
  }
}
