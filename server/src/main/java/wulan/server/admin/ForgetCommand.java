package wulan.server.admin;

import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** Removes an offline node from the cluster state. */
@Command(
    name = "forget",
    description =
        "Removes a stopped node from the cluster for good, so that leases and shards no longer wait for it.")
final class ForgetCommand implements Callable<Integer> {
  @Mixin private AdminClient client = new AdminClient();

  @Parameters(paramLabel = "NODE", description = "The node's name or ID.")
  private String node = "";

  @Override
  public Integer call() throws IOException, InterruptedException {
    client.sendRequest("DELETE", "/_nodes/" + AdminClient.encodeSegment(node), null);
    System.out.println("Removed " + node + " from the cluster.");
    return 0;
  }
}
