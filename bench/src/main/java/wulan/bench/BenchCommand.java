package wulan.bench;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import wulan.bench.http.ClientSettings;
import wulan.bench.http.HttpCall;
import wulan.bench.http.HttpClient;
import wulan.bench.http.HttpResult;
import wulan.bench.report.IntervalLog;
import wulan.bench.report.Measurement;
import wulan.bench.report.TextReport;
import wulan.bench.run.Benchmark;
import wulan.bench.run.ControlFile;
import wulan.bench.run.Loader;
import wulan.bench.run.MaxRateSearch;
import wulan.bench.run.Schedule;
import wulan.bench.workload.Dataset;
import wulan.bench.workload.Partition;
import wulan.bench.workload.Traffic;

/** {@code wulan bench}: the open-loop load generator. */
@Command(
    name = "bench",
    mixinStandardHelpOptions = true,
    sortOptions = false,
    sortSynopsis = false,
    abbreviateSynopsis = true,
    subcommands = {
      MergeCommand.class,
      WindowsCommand.class,
      FeaturesCommand.class,
      AlertsCommand.class,
      VectorsCommand.class
    },
    description =
        "Loads generated listings into Wulan Search or OpenSearch, sends open-loop edits and searches, and checks every answer.",
    exitCodeListHeading = "%nExit codes:%n",
    exitCodeList = {
      "0:No wrong answer and no lost write",
      "1:A wrong answer or a lost write",
      "2:The benchmark could not run"
    })
public final class BenchCommand implements Callable<Integer> {
  static final int EXIT_WRONG_ANSWER = 1;
  private static final int EXIT_FAILURE = 2;
  private static final Duration STEP_WARMUP = Duration.ofSeconds(2);

  @Spec
  @SuppressWarnings("NullAway.Init") // Injected by picocli.
  CommandSpec spec;

  @Mixin TargetOptions target = new TargetOptions();
  @Mixin WorkloadOptions workload = new WorkloadOptions();

  @Option(names = "--phase", paramLabel = "NAME", description = "load, run, or all (default).")
  String phase = "all";

  @Option(
      names = {"--rate", "--start-rate"},
      paramLabel = "R",
      description =
          "Operations per second of all generators together, or the first rate of --find-max. Default: 500.")
  double rate = 500;

  @Option(names = "--find-max", description = "Searches for the highest rate within the bounds.")
  boolean findsMax;

  @Option(
      names = "--max-steps",
      paramLabel = "N",
      description = "The most rates that --find-max tests. Default: 12.")
  int maxStepCount = 12;

  @Option(
      names = "--max-step-factor",
      paramLabel = "F",
      description =
          "The largest ratio of a step's rate to the highest rate that passed. Default: 2.")
  double maxStepFactor = 2;

  @Option(
      names = "--search-time",
      paramLabel = "TIME",
      converter = DurationConverter.class,
      description =
          "The time from the end of the warm-up until --find-max starts no further step. Default: unlimited.")
  @Nullable Duration searchTime;

  @Option(
      names = "--duration",
      paramLabel = "TIME",
      converter = DurationConverter.class,
      description = "The measured time. Default: 30s, or 10s a step with --find-max.")
  @Nullable Duration duration;

  @Option(
      names = "--warmup",
      paramLabel = "TIME",
      converter = DurationConverter.class,
      description = "Unmeasured load before it. Default: 20s.")
  Duration warmup = Duration.ofSeconds(20);

  @Option(
      names = "--warmup-rate",
      paramLabel = "R",
      description = "The rate of the warm-up of --find-max. Default: --start-rate.")
  @Nullable Double warmupRate;

  @Option(
      names = "--visibility-bound",
      paramLabel = "TIME",
      converter = DurationConverter.class,
      description =
          "The time within which a write must be searchable. Default: 3s, and no search may miss"
              + " an acknowledged write if the indices report a default refresh_interval of 0s.")
  Duration visibilityBound = Benchmark.DEFAULT_VISIBILITY_BOUND;

  @Option(
      names = "--threads",
      paramLabel = "N",
      description = "Threads that send and check. Default: 2.")
  int threadCount = 2;

  @Option(
      names = "--load-concurrency",
      paramLabel = "N",
      description = "Bulk requests in flight in the load phase. Default: 8.")
  int loadConcurrency = 8;

  @Option(
      names = "--generator-index",
      paramLabel = "I",
      description = "This process's index among the generators. Default: 0.")
  int generatorIndex;

  @Option(
      names = "--generator-count",
      paramLabel = "N",
      description = "The number of generator processes. Default: 1.")
  int generatorCount = 1;

  @Option(
      names = "--start-at",
      paramLabel = "EPOCH",
      description = "The Unix time, in seconds, at which the warm-up starts.")
  @Nullable Long startEpochSecond;

  @Option(
      names = "--state-directory",
      paramLabel = "DIR",
      description =
          "Where the model is kept between runs on the same load. Default: the temporary directory.")
  Path stateDirectory = Path.of(System.getProperty("java.io.tmpdir"));

  @Option(
      names = "--control-file",
      paramLabel = "FILE",
      description =
          "A JSON file that can change rate, excluded_nodes and stop while the run lasts.")
  @Nullable Path controlPath;

  @Option(
      names = "--interval-log",
      paramLabel = "FILE",
      description = "Appends each second's results while the run lasts, for `bench windows`.")
  @Nullable Path intervalLogPath;

  @Mixin OutputOptions outputOptions = new OutputOptions();

  /** The steps of {@code --find-max}, in order. */
  private final List<Measurement> steps = new ArrayList<>();

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new BenchCommand()).execute(arguments));
  }

  @Override
  public Integer call() {
    try {
      validateOptions();
      try (Benchmark benchmark = new Benchmark(createSettings())) {
        return runPhases(benchmark);
      }
    } catch (IOException
        | UncheckedIOException
        | IllegalArgumentException
        | IllegalStateException e) {
      return reportFailure(spec, e);
    }
  }

  static int reportFailure(CommandSpec spec, Exception failure) {
    spec.commandLine()
        .getErr()
        .println("bench: " + (failure instanceof IOException ? failure : failure.getMessage()));
    return EXIT_FAILURE;
  }

  private void validateOptions() {
    if (!List.of("load", "run", "all").contains(phase)) {
      throw new IllegalArgumentException("--phase must be load, run or all, but was " + phase);
    }
    if (findsMax && generatorCount > 1) {
      throw new IllegalArgumentException(
          "--find-max requires --generator-count 1, but it was " + generatorCount);
    }
    if (findsMax && (controlPath != null || intervalLogPath != null)) {
      throw new IllegalArgumentException(
          "--find-max cannot be combined with --control-file or --interval-log");
    }
    if (warmupRate != null && !(findsMax && warmupRate > 0)) {
      throw new IllegalArgumentException(
          "--warmup-rate requires --find-max and must be positive, but was " + warmupRate);
    }
    if (!(maxStepFactor >= 1.1 && maxStepFactor <= 10)) {
      throw new IllegalArgumentException(
          "--max-step-factor must be from 1.1 to 10, but was " + maxStepFactor);
    }
    if (!(rate > 0) || maxStepCount < 1 || loadConcurrency < 1) {
      throw new IllegalArgumentException(
          "--rate, --max-steps and --load-concurrency must be positive, but were %s, %d and %d"
              .formatted(rate, maxStepCount, loadConcurrency));
    }
  }

  private Benchmark.Settings createSettings() throws IOException {
    ClientSettings clientSettings = target.readClientSettings();
    Traffic traffic = workload.createTraffic();
    Dataset dataset = workload.createDataset(() -> fetchDataNodeCount(clientSettings));
    Partition partition =
        new Partition(dataset.getListingsPerIndex(), generatorIndex, generatorCount);
    printLine(
        "%s: %d indices x %d shards x %d listings, mix %s"
            .formatted(
                workload.profileName,
                dataset.indexCount(),
                dataset.shardCount(),
                dataset.listingsPerShard(),
                workload.mix));
    return new Benchmark.Settings(
        clientSettings,
        dataset,
        partition,
        traffic,
        threadCount,
        visibilityBound,
        target.readPidFiles());
  }

  private static int fetchDataNodeCount(ClientSettings settings) {
    try (HttpClient client = new HttpClient(settings)) {
      HttpResult result = client.sendAndWait(HttpCall.createCall("GET", "/"));
      if (result.status() < 0) {
        throw new IllegalStateException("the cluster is unreachable: " + result);
      }
      return Loader.fetchDataNodeCount(client);
    }
  }

  private int runPhases(Benchmark benchmark) throws IOException {
    ControlFile controlFile =
        controlPath == null
            ? null
            : new ControlFile(controlPath, warning -> printLine("WARNING " + warning));
    Loader loader = benchmark.getLoader();
    long loadedCount = 0;
    double loadSeconds = 0;
    if (!phase.equals("run")) {
      if (generatorCount == 1) {
        loader.deleteIndices();
      }
      loader.createIndices(workload.createIndexSettings());
      long startNanos = System.nanoTime();
      loadedCount = loader.loadListings(loadConcurrency, _ -> {});
      loadSeconds = (System.nanoTime() - startNanos) / 1e9;
      printLine("loaded %d listings in %d s".formatted(loadedCount, Math.round(loadSeconds)));
    }
    Measurement measurement =
        phase.equals("load")
            ? new Measurement(visibilityBound)
            : runAndVerify(benchmark, controlFile);
    measurement.setLoad(loadedCount, loadSeconds);
    outputOptions.writeReport(createResult(measurement), spec.commandLine().getOut());
    return measurement.isCorrect() ? 0 : EXIT_WRONG_ANSWER;
  }

  private Measurement runAndVerify(Benchmark benchmark, @Nullable ControlFile controlFile)
      throws IOException {
    Loader loader = benchmark.getLoader();
    String fileName =
        "wulan-bench-%s-%d-of-%d.model"
            .formatted(
                loader.fetchIndexUuid().replaceAll("\\W", "_"), generatorIndex, generatorCount);
    Path stateFile = Files.createDirectories(stateDirectory).resolve(fileName);
    if (phase.equals("run") && !loader.isUnmodified()) {
      if (!Files.exists(stateFile)) {
        throw new IllegalStateException(
            "the listings differ from a fresh load with these options, and "
                + stateFile
                + " does not exist; run --phase load first");
      }
      benchmark.getModel().restoreState(stateFile);
    }
    if (!spec.commandLine().getParseResult().hasMatchedOption("--visibility-bound")
        && loader.fetchImmediateVisibility()) {
      benchmark.getModel().requireImmediateVisibility();
    }
    Instant start =
        startEpochSecond == null ? Instant.now() : Instant.ofEpochSecond(startEpochSecond);
    if (start.isBefore(Instant.now().minusSeconds(1))) {
      throw new IllegalStateException(
          "--start-at was "
              + startEpochSecond
              + ", but the generator was ready at "
              + Instant.now().getEpochSecond());
    }
    if (intervalLogPath != null) {
      // The measured interval starts at a whole second, so that the logs of all generators align.
      start =
          start.plus(warmup).plusNanos(999_999_999).truncatedTo(ChronoUnit.SECONDS).minus(warmup);
    }
    try (IntervalLog log =
        intervalLogPath == null
            ? null
            : new IntervalLog(intervalLogPath, start.plus(warmup).getEpochSecond())) {
      Files.deleteIfExists(stateFile); // An interrupted run must not leave an outdated model.
      Measurement measurement =
          findsMax
              ? findMaxRate(benchmark, start)
              : runFixedRate(benchmark, start, controlFile, log);
      verifyAndSaveModel(benchmark, measurement, stateFile);
      return measurement;
    }
  }

  private void verifyAndSaveModel(Benchmark benchmark, Measurement measurement, Path stateFile)
      throws IOException {
    try {
      benchmark.verifyResults(measurement);
    } catch (UncheckedIOException e) {
      outputOptions.writeReport(createResult(measurement), spec.commandLine().getOut());
      throw new IllegalStateException(
          "the final verification did not complete: " + e.getMessage(), e);
    } finally {
      benchmark.getModel().saveState(stateFile);
    }
  }

  private Measurement runFixedRate(
      Benchmark benchmark,
      Instant start,
      @Nullable ControlFile controlFile,
      @Nullable IntervalLog log) {
    Duration measuredTime = Objects.requireNonNullElse(duration, Duration.ofSeconds(30));
    printLine(
        "warm-up starts at %d, measurement at %d"
            .formatted(start.getEpochSecond(), start.plus(warmup).getEpochSecond()));
    return benchmark.runSchedule(
        new Schedule(rate / generatorCount, start, warmup, measuredTime, false), controlFile, log);
  }

  /**
   * Returns the fastest step within the bounds, or the last step, with all steps' wrong answers.
   */
  private Measurement findMaxRate(Benchmark benchmark, Instant start) {
    Duration stepDuration = Objects.requireNonNullElse(duration, Duration.ofSeconds(10));
    Measurement warmupRun =
        benchmark.runSchedule(
            new Schedule(
                Objects.requireNonNullElse(warmupRate, rate),
                start,
                warmup,
                Duration.ofMillis(1),
                false));
    Instant searchStart = Instant.now();
    MaxRateSearch.findMaxRate(
        rate,
        maxStepFactor,
        () ->
            steps.size() < maxStepCount
                && (searchTime == null || Instant.now().isBefore(searchStart.plus(searchTime))),
        stepRate -> {
          Measurement step =
              benchmark.runSchedule(
                  new Schedule(stepRate, Instant.now(), STEP_WARMUP, stepDuration, true));
          steps.add(step);
          printLine("STEP " + TextReport.formatPairs(step.createSummary()));
          benchmark.getLoader().refreshIndices(); // Drains the server's indexing backlog.
          return step.isWithinBounds();
        });
    Measurement best =
        steps.reversed().stream()
            .filter(Measurement::isWithinBounds)
            .findFirst()
            .orElse(steps.getLast());
    steps.stream().filter(step -> step != best).forEach(best::addWrongAnswers);
    best.addWrongAnswers(warmupRun);
    return best;
  }

  private ObjectNode createResult(Measurement measurement) {
    ObjectNode result = measurement.toJson();
    ObjectNode summary = result.objectNode().put("profile", workload.profileName);
    if (findsMax && !steps.isEmpty()) {
      summary.put(
          "max_rate", measurement.isWithinBounds() ? Math.round(measurement.getTargetRate()) : 0);
      ArrayNode stepSummaries = result.putArray("steps");
      steps.forEach(step -> stepSummaries.add(step.createSummary()));
    }
    result.set("summary", summary.setAll(measurement.createSummary()));
    return result;
  }

  private void printLine(String line) {
    PrintWriter output = spec.commandLine().getOut();
    output.println(line);
    output.flush();
  }
}
