package wulan.server.admin;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import wulan.runtime.Json;

/** Chooses one node's files as the content of a shard. */
@Command(
    name = "accept-data-loss",
    description =
        "Chooses one node's files as the content of a shard that has no primary, or has retained files. Acknowledged writes that they lack are lost for good.")
final class AcceptDataLossCommand implements Callable<Integer> {
  @Mixin private AdminClient client = new AdminClient();

  @Option(names = "--index", required = true, description = "The index's name.")
  private String index = "";

  @Option(names = "--shard", required = true, description = "The shard's number.")
  private int shard;

  @Option(
      names = "--node",
      required = true,
      description =
          "The node whose files are chosen; _cluster/allocation/explain lists them in store_copies.")
  private String node = "";

  @Option(
      names = "--empty",
      description =
          "Starts an empty primary on a node whose files of the shard are absent or corrupt.")
  private boolean empty;

  @Override
  public Integer call() throws IOException, InterruptedException {
    ObjectNode body = Json.createObject();
    body.putArray("commands")
        .addObject()
        .putObject(empty ? "allocate_empty_primary" : "allocate_stale_primary")
        .put("index", index)
        .put("shard", shard)
        .put("node", node)
        .put("accept_data_loss", true);
    client.sendRequest("POST", "/_cluster/reroute", body);
    System.out.println(
        "Shard " + shard + " of " + index + " continues from the copy on " + node + ".");
    return 0;
  }
}
