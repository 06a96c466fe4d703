package wulan.server;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;
import wulan.bench.BenchCommand;
import wulan.runtime.NodeAddress;
import wulan.runtime.WulanException;
import wulan.server.admin.AdminCommand;
import wulan.server.launcher.ClusterCommand;

/** The entry point of {@code bin/wulan}. */
@Command(
    name = "wulan",
    description = "A sharded search cluster that speaks the OpenSearch REST API.",
    version = "Wulan Search 0.1.0",
    mixinStandardHelpOptions = true,
    scope = ScopeType.INHERIT,
    usageHelpAutoWidth = true,
    subcommands = {
      DemoCommand.class,
      NodeCommand.class,
      ClusterCommand.class,
      BenchCommand.class,
      AdminCommand.class
    })
public final class Wulan {
  private Wulan() {}

  public static void main(String[] arguments) {
    System.exit(createCommandLine().execute(arguments));
  }

  public static CommandLine createCommandLine() {
    return new CommandLine(new Wulan())
        .setCaseInsensitiveEnumValuesAllowed(true)
        .registerConverter(NodeAddress.class, Wulan::parseAddress)
        .setExecutionExceptionHandler(
            (exception, commandLine, _) -> {
              if (!(exception instanceof IOException
                  || exception instanceof IllegalArgumentException
                  || exception instanceof WulanException)) {
                throw exception;
              }
              commandLine
                  .getErr()
                  .println(
                      "wulan: "
                          + (exception instanceof NoSuchFileException ? "no such file: " : "")
                          + exception.getMessage());
              return 1;
            });
  }

  private static NodeAddress parseAddress(String text) {
    try {
      return NodeAddress.parse(text);
    } catch (IllegalArgumentException exception) {
      throw new CommandLine.TypeConversionException(exception.getMessage());
    }
  }
}
