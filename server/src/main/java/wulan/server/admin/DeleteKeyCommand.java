package wulan.server.admin;

import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** Revokes a credential. */
@Command(
    name = "delete-key",
    description = "Revokes a credential on every node that serves clients.")
final class DeleteKeyCommand implements Callable<Integer> {
  @Mixin private AdminClient client = new AdminClient();

  @Parameters(paramLabel = "NAME", description = "The credential's name.")
  private String name = "";

  @Override
  public Integer call() throws IOException, InterruptedException {
    client.sendRequest("DELETE", "/_security/credentials/" + AdminClient.encodeSegment(name), null);
    return 0;
  }
}
