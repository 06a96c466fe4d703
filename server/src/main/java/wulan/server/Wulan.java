package wulan.server;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.security.Security;
import java.util.logging.Level;
import java.util.logging.Logger;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.UnmatchedArgumentException;
import wulan.bench.BenchCommand;
import wulan.runtime.Release;
import wulan.runtime.WulanException;
import wulan.runtime.network.NodeAddress;
import wulan.server.admin.AdminCommand;
import wulan.server.launcher.ClusterCommand;

/** The entry point of {@code bin/wulan}. */
@Command(
    name = "wulan",
    description = "A sharded search cluster that speaks the OpenSearch REST API.",
    version = "Wulan Search " + Release.VERSION,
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
  /**
   * Reports on every data node whether Lucene uses the Vector API, which no search depends on. A
   * field, because {@code java.util.logging} holds its loggers weakly.
   */
  private static final Logger LUCENE_VECTORIZATION_LOG =
      Logger.getLogger("org.apache.lucene.internal.vectorization.VectorizationProvider");

  private static final String ADDRESS_CACHE_SECONDS = "2";

  private Wulan() {}

  public static void main(String[] arguments) {
    shortenAddressCache();
    LUCENE_VECTORIZATION_LOG.setLevel(Level.SEVERE);
    int status = CommandLine.ExitCode.SOFTWARE;
    try {
      status = createCommandLine().execute(arguments);
    } catch (Error error) {
      // picocli handles only exceptions, and a node's threads would keep the JVM running.
      error.printStackTrace(System.err);
    } finally {
      System.exit(status);
    }
  }

  /**
   * The JVM caches a lookup for 30 s and a failed one for 10 s, which delays the join of a node
   * that restarts at another IP address. It reads these properties once, before its first lookup.
   */
  private static void shortenAddressCache() {
    Security.setProperty("networkaddress.cache.ttl", ADDRESS_CACHE_SECONDS);
    Security.setProperty("networkaddress.cache.negative.ttl", ADDRESS_CACHE_SECONDS);
  }

  public static CommandLine createCommandLine() {
    return new CommandLine(new Wulan())
        .setCaseInsensitiveEnumValuesAllowed(true)
        .registerConverter(NodeAddress.class, Wulan::parseAddress)
        .setParameterExceptionHandler((exception, _) -> printUsageError(exception))
        .setExecutionExceptionHandler(
            (exception, commandLine, _) -> {
              if (!(exception instanceof IOException
                  || exception instanceof IllegalArgumentException
                  || exception instanceof WulanException)) {
                throw exception;
              }
              commandLine.getErr().println("wulan: " + describeFailure(exception));
              return 1;
            });
  }

  /** Omits a command's options, which would scroll the error off the screen. */
  private static int printUsageError(ParameterException exception) {
    CommandLine command = exception.getCommandLine();
    PrintWriter output = command.getErr();
    output.println("wulan: " + exception.getMessage());
    UnmatchedArgumentException.printSuggestions(exception, output);
    if (command.getSubcommands().isEmpty()) {
      output.println("See `" + command.getCommandSpec().qualifiedName() + " --help`.");
    } else {
      command.usage(output);
    }
    return CommandLine.ExitCode.USAGE;
  }

  /** The message of these file system exceptions is only a path. */
  static String describeFailure(Exception exception) {
    String prefix =
        switch (exception) {
          case NoSuchFileException _ -> "no such file: ";
          case AccessDeniedException _ -> "permission denied: ";
          case FileAlreadyExistsException _ -> "exists and is not a directory: ";
          default -> "";
        };
    return prefix + exception.getMessage();
  }

  private static NodeAddress parseAddress(String text) {
    try {
      return NodeAddress.parseAddress(text);
    } catch (IllegalArgumentException exception) {
      throw new CommandLine.TypeConversionException(exception.getMessage());
    }
  }
}
