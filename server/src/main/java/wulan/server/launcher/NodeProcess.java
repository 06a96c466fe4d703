package wulan.server.launcher;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import wulan.consensus.MoveConsent;
import wulan.runtime.Nanos;
import wulan.runtime.disk.BootRecord;
import wulan.runtime.disk.NodeFormat;
import wulan.runtime.network.NodeAddress;
import wulan.server.runtime.FileDisk;
import wulan.server.security.SecurityDirectory;

/** One node of a {@link Manifest}. {@code command} starts or restarts it. */
public record NodeProcess(
    String name,
    List<String> roles,
    String http,
    String transport,
    String dataDirectory,
    String logFile,
    String pidFile,
    List<String> command) {
  private static final long POLL_INTERVAL_NANOS = Nanos.ofMillis(10);

  public NodeProcess withCommand(List<String> newCommand) {
    return new NodeProcess(
        name, roles, http, transport, dataDirectory, logFile, pidFile, newCommand);
  }

  /** Starts the process, appending its output to the log file. */
  public Process startProcess() throws IOException {
    Path log = Path.of(logFile);
    Files.createDirectories(requireNonNull(log.getParent()));
    Process process =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(log.toFile()))
            .start();
    process.getOutputStream().close();
    // The node writes this too, but only once it has started.
    Files.writeString(Path.of(pidFile), Long.toString(process.pid()));
    return process;
  }

  /** Returns the running process. A stale pid file that names another process gives none. */
  public Optional<ProcessHandle> findProcess() {
    try {
      long pid = Long.parseLong(Files.readString(Path.of(pidFile)).strip());
      return ProcessHandle.of(pid).filter(this::isThisNode);
    } catch (IOException | NumberFormatException _) {
      return Optional.empty();
    }
  }

  /** Returns a client that trusts this node's certificate. */
  public NodeClient createClient() throws IOException {
    int optionIndex = command.indexOf("--security-dir");
    return new NodeClient(
        optionIndex < 0
            ? null
            : new SecurityDirectory(Path.of(command.get(optionIndex + 1))).getCaCertificate());
  }

  /** Returns whether a process has applied a cluster state with this data directory. */
  boolean hasJoinedBefore() {
    return Files.exists(Path.of(dataDirectory, "cluster", "applied"));
  }

  /** Returns the transport address in this stopped master's Raft log, if that is readable. */
  Optional<NodeAddress> readVoterAddress() {
    FileDisk disk = new FileDisk(Path.of(dataDirectory));
    try {
      BootRecord record = NodeFormat.readBootRecord(disk);
      return Optional.ofNullable(
          record == null ? null : MoveConsent.readVoterAddress(disk, record.nodeId()));
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  /** Returns the number of masters of the whole cluster. */
  int countMasters() {
    return command.get(command.indexOf("--masters") + 1).split(",", -1).length;
  }

  /** Sends SIGKILL and waits for the exit. */
  public void killProcess() {
    findProcess().ifPresent(ProcessHandle::destroyForcibly);
    awaitExit();
  }

  /** Waits until the process has exited and released its data directory. */
  public void awaitExit() {
    while (findProcess().isPresent()) {
      LockSupport.parkNanos(POLL_INTERVAL_NANOS);
    }
    // The command line vanishes before the last thread has exited and released the lock.
    try (FileChannel lockChannel =
        FileChannel.open(Path.of(dataDirectory, "lock"), StandardOpenOption.WRITE)) {
      lockChannel.lock().release();
    } catch (NoSuchFileException _) {
      // The node has never opened its data directory.
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private boolean isThisNode(ProcessHandle process) {
    return process.info().commandLine().orElse("").contains("-Dwulan.pid_file=" + pidFile + " ");
  }
}
