package wulan.bench.run;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import wulan.bench.check.FinalVerifier;
import wulan.bench.check.Model;
import wulan.bench.http.ClientSettings;
import wulan.bench.http.HttpClient;
import wulan.bench.report.Counter;
import wulan.bench.report.IntervalLog;
import wulan.bench.report.Measurement;
import wulan.bench.workload.Dataset;
import wulan.bench.workload.Partition;
import wulan.bench.workload.Traffic;

/**
 * One generator's load on a cluster: {@link #getLoader load}, any number of {@link #runSchedule
 * runs}, and {@link #verifyResults verification}. The methods block and must not overlap.
 */
public final class Benchmark implements AutoCloseable {
  /** The time within which an acknowledged write must be searchable. */
  public static final Duration DEFAULT_VISIBILITY_BOUND = Duration.ofSeconds(3);

  private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long CPU_SAMPLE_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final double OVERLOAD_BACKLOG_SECONDS = 2;
  private static final int MIN_OVERLOAD_BACKLOG = 100;
  private static final double PROBE_SEARCH_FRACTION = 0.02;
  private static final double MIN_PROBE_SEARCHES_PER_SECOND = 10;
  private static final double MAX_PROBE_SEARCHES_PER_SECOND = 200;
  private static final int UNWRITTEN_SAMPLE_SIZE = 50_000;
  private static final int MAX_QUERIED_INDICES = 8;
  private static final int VERIFICATION_CONCURRENCY = 4;

  /**
   * @param pidFilesByNode the nodes whose CPU time is measured
   */
  public record Settings(
      ClientSettings client,
      Dataset dataset,
      Partition partition,
      Traffic traffic,
      int threadCount,
      Duration visibilityBound,
      Map<String, Path> pidFilesByNode) {
    public Settings {
      if (threadCount < 1 || !visibilityBound.isPositive()) {
        throw new IllegalArgumentException(
            "threadCount and visibilityBound must be positive, but were "
                + threadCount
                + " and "
                + visibilityBound);
      }
    }

    /** Returns the settings of a sole generator with one thread. */
    public static Settings createSettings(ClientSettings client, Dataset dataset, Traffic traffic) {
      Partition partition = new Partition(dataset.getListingsPerIndex(), 0, 1);
      return new Settings(
          client, dataset, partition, traffic, 1, DEFAULT_VISIBILITY_BOUND, Map.of());
    }
  }

  private final Settings settings;
  private final Model model;
  private final OperationSampler sampler;
  private final List<HttpClient> clients;

  public Benchmark(Settings settings) {
    this.settings = settings;
    model = new Model(settings.dataset(), settings.partition(), settings.visibilityBound());
    sampler = new OperationSampler(model, settings.traffic());
    clients =
        Stream.generate(() -> new HttpClient(settings.client()))
            .limit(settings.threadCount())
            .toList();
  }

  public Model getModel() {
    return model;
  }

  public Loader getLoader() {
    return new Loader(clients.getFirst(), model);
  }

  /** Sends the load, and returns when every request is answered or has timed out. */
  public Measurement runSchedule(Schedule schedule) {
    return runSchedule(schedule, null, null);
  }

  /** Also follows {@code controlFile} and writes to {@code log} during the run. */
  public Measurement runSchedule(
      Schedule schedule, @Nullable ControlFile controlFile, @Nullable IntervalLog log) {
    Measurement measurement = new Measurement(settings.visibilityBound(), log);
    RunState run = new RunState(schedule, measurement);
    Runnable controller =
        controlFile == null
            ? () -> {}
            : () -> applyControl(controlFile.readContent(), run, schedule);
    controller.run();
    startWorkers(run, schedule.rate());
    double requestRate = schedule.rate() * settings.traffic().getRequestsPerOperation();
    double maxBacklog =
        schedule.stopsOnOverload()
            ? Math.max(MIN_OVERLOAD_BACKLOG, OVERLOAD_BACKLOG_SECONDS * requestRate)
            : Double.POSITIVE_INFINITY;

    waitUntil(run, run.measurementStartNanos, Double.POSITIVE_INFINITY, controller);
    CpuMeter cpuMeter = new CpuMeter(settings.pidFilesByNode());
    while (run.hasTimeLeft(System.nanoTime())) {
      waitUntil(run, System.nanoTime() + CPU_SAMPLE_NANOS, maxBacklog, controller);
      cpuMeter.sampleNodes();
    }
    measurement.setCpuSeconds(cpuMeter.getSecondsByNode(), cpuMeter.getGeneratorSeconds());
    while (run.outstandingCount.get() > 0) {
      LockSupport.parkNanos(POLL_NANOS);
    }
    double durationSeconds = (run.getEndNanos() - run.measurementStartNanos) / 1e9;
    measurement.setInterval(
        controlFile == null
            ? schedule.rate()
            : (double) measurement.getCount(Counter.OPERATIONS) / durationSeconds,
        schedule.start().plus(schedule.warmup()).toEpochMilli() / 1000.0,
        durationSeconds);
    return measurement;
  }

  /** Compares the cluster with the model, and adds the results to {@code measurement}. */
  public void verifyResults(Measurement measurement) {
    FinalVerifier verifier =
        new FinalVerifier(clients.getFirst(), model, measurement::recordViolation);
    int indexCount = settings.dataset().indexCount();
    int stride =
        (int)
            Math.ceilDiv(
                (long) settings.partition().getLoadedCount() * indexCount, UNWRITTEN_SAMPLE_SIZE);
    ParallelTasks.runAll(
        indexCount,
        VERIFICATION_CONCURRENCY,
        index -> verifyListings(verifier, index, stride, measurement));
    int[] queriedIndices =
        IntStream.range(0, indexCount)
            .filter(index -> index % Math.ceilDiv(indexCount, MAX_QUERIED_INDICES) == 0)
            .toArray();
    ParallelTasks.runAll(
        queriedIndices.length,
        VERIFICATION_CONCURRENCY,
        task ->
            measurement.addCount(
                Counter.VERIFIED_QUERIES,
                verifier.verifyQueries(queriedIndices[task], settings.traffic())));
  }

  @Override
  public void close() {
    clients.forEach(HttpClient::close);
  }

  private static void verifyListings(
      FinalVerifier verifier, int index, int stride, Measurement measurement) {
    List<int[]> batches = verifier.selectSlotBatches(index, stride);
    ParallelTasks.runAll(
        batches.size(),
        VERIFICATION_CONCURRENCY,
        task -> {
          verifier.verifyListings(index, batches.get(task));
          measurement.addCount(Counter.VERIFIED_LISTINGS, batches.get(task).length);
        });
  }

  private void startWorkers(RunState run, double rate) {
    // The slot count differs after each run with writes, so a later run does not replay this one.
    long seed =
        (settings.dataset().seed() * 31 + settings.partition().generatorIndex()) * 1_000_003;
    SplittableRandom random =
        new SplittableRandom(
            (seed + model.getIndex(0).getSlotCount()) ^ Double.doubleToLongBits(rate));
    double probeRate =
        Math.clamp(
            rate * PROBE_SEARCH_FRACTION,
            MIN_PROBE_SEARCHES_PER_SECOND,
            MAX_PROBE_SEARCHES_PER_SECOND);
    long probeTimeoutNanos = 2 * settings.visibilityBound().toNanos();
    for (HttpClient client : clients) {
      VisibilityProber prober =
          new VisibilityProber(run, client, model, probeRate / clients.size(), probeTimeoutNanos);
      OperationSender sender = new OperationSender(run, client, model, prober);
      double workerRate = rate / clients.size();
      double burstRate = workerRate * settings.traffic().getBurstFraction();
      new Worker(run, sender, sampler, settings.traffic(), workerRate - burstRate, random.split())
          .startSending();
      if (burstRate > 0) {
        new BurstSender(run, sender, sampler, burstRate, random.split()).startSending();
      }
    }
  }

  private void applyControl(ControlFile.Content content, RunState run, Schedule schedule) {
    clients.forEach(client -> client.excludeNodes(content.excludedNodes()));
    Double rate = content.rate();
    run.rateFactor =
        rate == null ? 1 : rate / settings.partition().generatorCount() / schedule.rate();
    if (content.stop()) {
      run.stopSending();
    }
  }

  /**
   * Waits for a time or the end of the run, and ends the run if its backlog is too large. Runs
   * {@code controller} at each poll.
   */
  private static void waitUntil(
      RunState run, long deadlineNanos, double maxBacklog, Runnable controller) {
    for (long nowNanos = System.nanoTime();
        run.hasTimeLeft(nowNanos) && nowNanos - deadlineNanos < 0;
        nowNanos = System.nanoTime()) {
      long remainingNanos = Math.min(deadlineNanos - nowNanos, run.getEndNanos() - nowNanos);
      LockSupport.parkNanos(Math.min(POLL_NANOS, remainingNanos));
      controller.run();
      if (run.outstandingCount.get() > maxBacklog) {
        run.stopSending();
      }
    }
  }
}
