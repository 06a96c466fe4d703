package wulan.server;

import static java.util.Objects.requireNonNull;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;
import wulan.runtime.WulanException;
import wulan.server.runtime.NonBlockingLogStream;

/** Runs one node until the process is signalled. */
@Command(
    name = "node",
    defaultValueProvider = OptionDefaults.class,
    sortOptions = false,
    showDefaultValues = true,
    description =
        "Runs one node in the foreground; with no options, a one-node cluster on 127.0.0.1:9200. An option such as --data-dir can also come from WULAN_DATA_DIR or from the --config file.")
final class NodeCommand implements Callable<Integer> {
  private static final int HALT_STATUS = 70;

  /** Holds the lines of the failover of a zone with 8,000 shards. */
  private static final long MAX_QUEUED_LOG_BYTES = 4 << 20;

  private static final Duration LOG_DRAIN_TIMEOUT = Duration.ofSeconds(1);

  @Mixin private NodeOptions options = new NodeOptions();
  @Spec private @Nullable CommandSpec command;

  @Override
  public Integer call() throws IOException, InterruptedException {
    validateUnits();
    validateLogLevel(System.getenv("WULAN_LOG_LEVEL"));
    options.ownsProcess = true;
    NonBlockingLogStream log =
        NonBlockingLogStream.startStream(
            new FileOutputStream(FileDescriptor.err), MAX_QUEUED_LOG_BYTES);
    System.setErr(new PrintStream(log, false, System.err.charset()));
    // This hook has the error of a failed start. It runs beside the next one.
    Runtime.getRuntime().addShutdownHook(new Thread(() -> log.awaitDrain(LOG_DRAIN_TIMEOUT)));
    Node node =
        new Node(
            options,
            () -> {
              log.awaitDrain(LOG_DRAIN_TIMEOUT);
              Runtime.getRuntime().halt(HALT_STATUS);
            });
    if (options.pidFile != null) {
      Files.writeString(options.pidFile, Long.toString(ProcessHandle.current().pid()));
    }
    Runnable stop =
        () -> {
          node.stopGracefully();
          log.awaitDrain(LOG_DRAIN_TIMEOUT);
        };
    Runtime.getRuntime().addShutdownHook(new Thread(stop, "shutdown"));
    Thread.currentThread().join();
    return 0;
  }

  /** A malformed duration or size is a usage error, after which systemd restarts no node. */
  private void validateUnits() {
    try {
      var _ = options.getWarmUpDuration();
      var _ = options.getShutdownGraceNanos();
      var _ = options.getShutdownCatchUpTimeoutNanos();
      var _ = options.createNodeMemory();
      var _ = options.getMaxBodyBytes();
    } catch (IllegalArgumentException | WulanException exception) {
      throw new ParameterException(
          requireNonNull(command).commandLine(), exception.getMessage(), exception);
    }
  }

  /** Logback takes an unknown level for DEBUG. */
  static void validateLogLevel(@Nullable String level) {
    if (level != null && !level.matches("(?i)TRACE|DEBUG|INFO|WARN|ERROR|OFF")) {
      throw new IllegalArgumentException(
          "WULAN_LOG_LEVEL must be TRACE, DEBUG, INFO, WARN, ERROR or OFF, but was '"
              + level
              + "'");
    }
  }
}
