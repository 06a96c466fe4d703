package wulan.server.runtime;

import static java.util.Objects.requireNonNull;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.engine.store.file.SectionReaderPool;
import wulan.rest.http.RequestPacer;
import wulan.runtime.Callback;
import wulan.runtime.Ids;
import wulan.runtime.NodeIdentity;
import wulan.runtime.NodeRuntime;
import wulan.runtime.Unit;
import wulan.runtime.budget.BackgroundBudget;
import wulan.runtime.disk.NodeFormat;
import wulan.runtime.memory.MemoryBudgets;
import wulan.runtime.network.Lane;
import wulan.runtime.network.NodeAddress;
import wulan.runtime.task.BlockingExecutor;
import wulan.runtime.task.BlockingJob;
import wulan.runtime.task.PeriodicTasks;
import wulan.runtime.task.PriorityExecutor;
import wulan.runtime.task.Scheduler;
import wulan.transport.ChannelSecurity;
import wulan.transport.CrossLoopNetwork;
import wulan.transport.EventLoops.Polling;
import wulan.transport.LoopScheduler;
import wulan.transport.Sockets;
import wulan.transport.Transport;

/**
 * The real threads, sockets and disk of a node. Its loops run nothing until {@link #startLoops}.
 */
public final class ProcessRuntime implements NodeRuntime {
  private static final Logger LOG = LoggerFactory.getLogger(ProcessRuntime.class);

  private static final int SYNC_THREAD_COUNT = 4;
  private static final int COPY_THREAD_COUNT = 4;
  private static final int MIN_LONG_SEARCH_LIMIT = 64;
  private static final int LONG_SEARCHES_PER_PROCESSOR = 8;

  private static final int IDLE_THREAD_SECONDS = 60;

  /** Two of the tasks can block on the disk, and must not delay the checks for stalls. */
  private static final int MAINTENANCE_THREAD_COUNT = 3;

  private static final Duration HOSTS_STORE_INTERVAL = Duration.ofSeconds(2);

  /** The client loop ticks just after the timer of a batch, and the data loop between two such. */
  private static final double CLIENT_TICK_PHASE = 0.05;

  private static final double DATA_TICK_PHASE = 0.55;

  private final DataDirectory dataDirectory;
  private final RequestPacer requestPacer = new RequestPacer();
  private final NodeIdentity identity;
  private final MemoryBudgets memory = new MemoryBudgets();
  private final Runnable haltAction;
  private final CompletableFuture<Unit> started = new CompletableFuture<>();
  private final Map<Lane.Kind, LoopScheduler> schedulers = new EnumMap<>(Lane.Kind.class);
  private final Map<Lane.Kind, Lane> lanes = new EnumMap<>(Lane.Kind.class);
  private final Map<Pool, SectionReaderPool> pools = new EnumMap<>(Pool.class);
  private final BackgroundBudget backgroundBudget = new BackgroundBudget(System::nanoTime);
  private final Transport transport;
  private final SearchPool searchPool;
  private final LoopWatchdog watchdog;
  private final StallMonitor stallMonitor = new StallMonitor();
  private final ScheduledExecutorService maintenance =
      Executors.newScheduledThreadPool(
          MAINTENANCE_THREAD_COUNT, new DefaultThreadFactory("maintenance", true));

  /** Only a master gives its state lane a thread of its own, because only there is it busy. */
  public ProcessRuntime(
      DataDirectory dataDirectory,
      NodeAddress address,
      boolean masterEligible,
      ChannelSecurity security,
      Sockets sockets,
      Runnable haltAction) {
    this.dataDirectory = dataDirectory;
    this.haltAction = haltAction;
    SecureRandom random = new SecureRandom();
    identity =
        new NodeIdentity(
            dataDirectory.format().getBootRecord().nodeId(), Ids.generateId(random), address);
    LoopScheduler control = createScheduler("control", Polling.IMMEDIATE, random);
    LoopScheduler data = createScheduler("data", createPolling(DATA_TICK_PHASE), random);
    schedulers.put(Lane.Kind.CONTROL, control);
    schedulers.put(
        Lane.Kind.STATE,
        masterEligible ? createScheduler("state", Polling.IMMEDIATE, random) : control);
    schedulers.put(Lane.Kind.DATA, data);
    schedulers.put(
        Lane.Kind.SEARCH, createScheduler("client", createPolling(CLIENT_TICK_PHASE), random));
    schedulers.put(Lane.Kind.RECOVERY, createScheduler("recovery", Polling.COALESCED, random));
    getScheduler(Lane.Kind.RECOVERY)
        .executeTask(
            () -> ThreadPriorities.lowerPriority(ThreadPriorities.RECOVERY_NICE_INCREMENT));
    transport =
        new Transport(identity, dataDirectory.format(), this::getScheduler, security, sockets);
    KnownHostsFile knownHosts = new KnownHostsFile(dataDirectory.disk());
    transport.restoreIpAddresses(knownHosts.readAddresses());
    scheduleMaintenance(
        HOSTS_STORE_INTERVAL, () -> knownHosts.storeAddresses(transport.listIpAddresses()));
    schedulers.forEach(
        (kind, scheduler) ->
            lanes.put(
                kind,
                kind == Lane.Kind.RECOVERY
                    ? new Lane(
                        data, new CrossLoopNetwork(transport.getNetwork(kind), data), identity)
                    : new Lane(scheduler, transport.getNetwork(kind), identity)));
    // The recovery loop has a low priority, so it is late whenever the processors are busy.
    watchdog =
        new LoopWatchdog(
            schedulers.values().stream()
                .filter(scheduler -> scheduler != getScheduler(Lane.Kind.RECOVERY))
                .toList());
    scheduleMaintenance(LoopWatchdog.CHECK_INTERVAL, watchdog::checkLoops);
    scheduleMaintenance(StallMonitor.CHECK_INTERVAL, stallMonitor::checkComponents);
    int processorCount = Runtime.getRuntime().availableProcessors();
    createPool(Pool.SYNC, SYNC_THREAD_COUNT);
    // Lookups can wait for the disk, so there are threads to spare on a small machine.
    createPool(Pool.WRITE, Math.max(4, processorCount));
    createPool(Pool.IMPORT, Math.max(2, processorCount));
    createPool(Pool.REFRESH, Math.max(2, processorCount / 2));
    createPool(Pool.REQUEST, Math.max(2, processorCount));
    searchPool =
        new SearchPool(
            Math.max(2, processorCount),
            Math.max(MIN_LONG_SEARCH_LIMIT, LONG_SEARCHES_PER_PROCESSOR * processorCount),
            createThreadFactory(Pool.SEARCH),
            getScheduler(Lane.Kind.SEARCH));
    pools.put(Pool.SEARCH, searchPool.getThreads());
    createPool(Pool.BACKGROUND, Math.max(3, processorCount / 2));
    // The caller bounds the threads of each repository, so that a stalled one blocks no other.
    pools.put(
        Pool.REPOSITORY,
        new SectionReaderPool(
            0,
            Integer.MAX_VALUE,
            IDLE_THREAD_SECONDS,
            new SynchronousQueue<>(),
            createThreadFactory(Pool.REPOSITORY)));
    createPool(Pool.SCRIPT, Math.max(2, processorCount / 2));
    createPool(Pool.COPY, COPY_THREAD_COUNT);
  }

  public void startLoops() {
    started.complete(Unit.INSTANCE);
    watchLoop(SEARCH_LOOP_NAME, Lane.Kind.SEARCH, Duration.ofNanos(SEARCH_LOOP_STALL_NANOS));
    watchLoop("recovery loop", Lane.Kind.RECOVERY, StallMonitor.LONG_STALL_TIMEOUT);
  }

  private void watchLoop(String name, Lane.Kind kind, Duration timeout) {
    LoopScheduler loop = getScheduler(kind);
    stallMonitor.watchLoop(name, loop::executeTask, loop::getStartedTaskCount, timeout);
  }

  public StallMonitor getStallMonitor() {
    return stallMonitor;
  }

  @Override
  public List<String> listStalledComponents() {
    return stallMonitor.listStalledComponents();
  }

  /** Runs {@code task}, which can block, off the loops with {@code interval} between its runs. */
  public void scheduleMaintenance(Duration interval, Runnable task) {
    PeriodicTasks.scheduleTask(maintenance, interval, task);
  }

  public long getLoopStallCount() {
    return watchdog.getStallCount();
  }

  public RequestPacer getRequestPacer() {
    return requestPacer;
  }

  public Transport getTransport() {
    return transport;
  }

  public LoopScheduler getScheduler(Lane.Kind kind) {
    return requireNonNull(schedulers.get(kind));
  }

  public ThreadPoolExecutor getPool(Pool pool) {
    return requireNonNull(pools.get(pool));
  }

  @Override
  public NodeIdentity getIdentity() {
    return identity;
  }

  @Override
  public BackgroundBudget getBackgroundBudget() {
    return backgroundBudget;
  }

  @Override
  public int getProcessorCount() {
    return Runtime.getRuntime().availableProcessors();
  }

  @Override
  public long getBootCount() {
    return dataDirectory.format().getBootRecord().bootCount();
  }

  @Override
  public NodeFormat getFormat() {
    return dataDirectory.format();
  }

  @Override
  public MemoryBudgets getMemory() {
    return memory;
  }

  @Override
  public Lane getLane(Lane.Kind kind) {
    return requireNonNull(lanes.get(kind));
  }

  @Override
  public FileDisk getDisk() {
    return dataDirectory.disk();
  }

  @Override
  public BlockingExecutor getExecutor(Pool pool, Scheduler callbackLoop) {
    Executor executor =
        pool == Pool.SEARCH
            ? task -> searchPool.executeTask(callbackLoop.getNanos(), task)
            : getPool(pool);
    return createBlockingExecutor(executor, callbackLoop);
  }

  @Override
  public BlockingExecutor getShortTaskExecutor(Pool pool, Scheduler callbackLoop) {
    return createBlockingExecutor(
        new ShortTaskExecutor((LoopScheduler) callbackLoop, requireNonNull(pools.get(pool))),
        callbackLoop);
  }

  private static BlockingExecutor createBlockingExecutor(
      Executor executor, Scheduler callbackLoop) {
    return new BlockingExecutor() {
      @Override
      public <T> void submitTask(Task<T> task, Callback<T> callback) {
        executor.execute(
            () -> callbackLoop.executeTask(new BlockingJob<>(task, callback).runJob()));
      }
    };
  }

  @Override
  public PriorityExecutor getSearchExecutor() {
    return searchPool;
  }

  @Override
  public void haltNode(String reason) {
    LOG.error("stopping this node: {}", reason);
    haltAction.run();
  }

  /** Stops the loops, lets running tasks finish without interrupting them, and unlocks the disk. */
  public void close() throws IOException {
    maintenance.close();
    try {
      var terminations = schedulers.values().stream().map(LoopScheduler::shutDown).toList();
      started.complete(Unit.INSTANCE);
      for (var termination : terminations) {
        termination.get();
      }
      pools.values().forEach(ThreadPoolExecutor::close);
    } catch (InterruptedException | ExecutionException exception) {
      throw new IOException("the event loops did not stop", exception);
    } finally {
      dataDirectory.close();
    }
  }

  private Polling createPolling(double tickPhase) {
    return Polling.createTicked(() -> requestPacer.computeTickDelayNanos(tickPhase));
  }

  private LoopScheduler createScheduler(String name, Polling polling, SecureRandom random) {
    LoopScheduler scheduler =
        new LoopScheduler(name, polling, memory::bindTask, random.nextLong(), this::handleDefect);
    scheduler.executeTask(started::join);
    return scheduler;
  }

  private ThreadFactory createThreadFactory(Pool pool) {
    ThreadFactory namingFactory =
        new DefaultThreadFactory(pool.name().toLowerCase(Locale.ROOT), true);
    return task -> {
      Thread thread =
          namingFactory.newThread(
              () -> {
                if (pool == Pool.COPY || pool == Pool.REPOSITORY) {
                  ThreadPriorities.lowerPriority(ThreadPriorities.RECOVERY_NICE_INCREMENT);
                } else if (pool == Pool.IMPORT || pool == Pool.SCRIPT) {
                  ThreadPriorities.lowerPriority(ThreadPriorities.IMPORT_NICE_INCREMENT);
                }
                memory.bindTask(task).run();
              });
      thread.setUncaughtExceptionHandler((_, defect) -> handleDefect(defect));
      return thread;
    };
  }

  private void createPool(Pool pool, int threadCount) {
    // The queue is bounded by the callers; tasks are discarded only once the node has stopped.
    pools.put(
        pool,
        new SectionReaderPool(
            threadCount, threadCount, 0, new LinkedBlockingQueue<>(), createThreadFactory(pool)));
  }

  private void handleDefect(Throwable defect) {
    LOG.error("uncaught exception", defect);
    haltNode(defect.toString());
  }
}
