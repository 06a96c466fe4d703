package wulan.server.admin;

import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Raises the cluster's format version after a rolling upgrade. */
@Command(
    name = "finalize-upgrade",
    description =
        "Turns on the formats of the release that all nodes run. The previous release cannot be used afterwards.")
final class FinalizeUpgradeCommand implements Callable<Integer> {
  @Mixin private AdminClient client = new AdminClient();

  @Override
  public Integer call() throws IOException, InterruptedException {
    client.sendRequest("POST", "/_cluster/upgrade/_finalize", null);
    int version =
        client.sendRequest("GET", "/_cluster/upgrade", null).path("format_version").asInt();
    System.out.println("The cluster has format version " + version + ".");
    return 0;
  }
}
