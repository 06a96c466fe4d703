package wulan.rest.admin;

import com.sun.management.OperatingSystemMXBean;
import com.sun.management.UnixOperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import wulan.runtime.Callback;
import wulan.runtime.Nanos;
import wulan.runtime.NodeId;
import wulan.runtime.NodeRuntime;
import wulan.runtime.codec.TypeId;
import wulan.runtime.disk.Disk;
import wulan.runtime.network.Message;
import wulan.runtime.network.Request;
import wulan.runtime.task.BlockingExecutor;
import wulan.state.node.NodeInfo;

/**
 * The resource usage of one node process and its machine.
 *
 * @param loadAverages over 1, 5 and 15 minutes, as far as the operating system reports them
 */
@TypeId(802)
public record NodeStats(
    long processId,
    String jdkVersion,
    long uptimeMillis,
    long heapUsedBytes,
    long heapMaxBytes,
    long memoryUsedBytes,
    long memoryTotalBytes,
    long openFileCount,
    long maxFileCount,
    long cpuPercent,
    List<String> loadAverages,
    Disk.Usage diskUsage)
    implements Message {
  private static final long TIMEOUT_NANOS = Nanos.ofSeconds(3);

  /** Asks a node for its statistics, on the data lane. */
  @TypeId(801)
  public record Query() implements Request<NodeStats> {}

  public long getDiskUsedBytes() {
    return diskUsage.totalBytes() - diskUsage.freeBytes();
  }

  public static void registerHandler(AdminContext context) {
    BlockingExecutor executor =
        context.runtime().getExecutor(NodeRuntime.Pool.WRITE, context.getScheduler());
    context
        .getLane()
        .rpc()
        .registerHandler(
            Query.class,
            (_, _, reply) ->
                executor.submitTask(() -> readStats(context.runtime().getDisk()), reply));
  }

  /** Passes on the statistics of those {@code nodes} that answer in time. Data loop only. */
  public static void fetchStats(
      AdminContext context, List<NodeInfo> nodes, Callback<Map<NodeId, NodeStats>> callback) {
    context.collectResponses(nodes, new Query(), TIMEOUT_NANOS, callback);
  }

  private static NodeStats readStats(Disk disk) throws IOException {
    OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    Runtime jvm = Runtime.getRuntime();
    Path loadFile = Path.of("/proc/loadavg");
    return new NodeStats(
        ProcessHandle.current().pid(),
        Runtime.version().toString(),
        ManagementFactory.getRuntimeMXBean().getUptime(),
        jvm.totalMemory() - jvm.freeMemory(),
        jvm.maxMemory(),
        system.getTotalMemorySize() - system.getFreeMemorySize(),
        system.getTotalMemorySize(),
        system instanceof UnixOperatingSystemMXBean unix ? unix.getOpenFileDescriptorCount() : -1,
        system instanceof UnixOperatingSystemMXBean unix ? unix.getMaxFileDescriptorCount() : -1,
        Math.round(100 * Math.max(0, system.getCpuLoad())),
        Files.isReadable(loadFile)
            ? Arrays.stream(Files.readString(loadFile).split(" ")).limit(3).toList()
            : List.of(),
        disk.getUsage());
  }
}
