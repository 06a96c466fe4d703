package wulan.bench;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import wulan.bench.FeaturesCommand.Phase;
import wulan.bench.http.HttpClient;
import wulan.bench.run.CpuMeter;
import wulan.bench.vector.Embeddings;
import wulan.bench.vector.VectorCatalog;
import wulan.bench.vector.VectorCatalog.FilterKind;
import wulan.bench.vector.VectorIndex;
import wulan.bench.vector.VectorRun;

@Command(
    name = "vectors",
    mixinStandardHelpOptions = true,
    sortOptions = false,
    description =
        "Sends filtered knn searches and edits, and compares every answer with exact search."
            + " Prints Markdown rows. Exits with 1 after a wrong answer.")
final class VectorsCommand implements Callable<Integer> {
  private static final int MAX_PRINTED_ANSWER_COUNT = 10;

  @Spec
  @SuppressWarnings("NullAway.Init") // Injected by picocli.
  CommandSpec spec;

  @Mixin TargetOptions target = new TargetOptions();

  @Option(
      names = "--embeddings",
      required = true,
      paramLabel = "FILE",
      description = "A .npy matrix of float16 or float32 values: 500 queries, then the listings.")
  @SuppressWarnings("NullAway.Init") // Injected by picocli.
  Path embeddingsFile;

  @Option(
      names = "--index",
      paramLabel = "NAME",
      description = "The index, which is deleted and created. Default: bench-vectors.")
  String indexName = "bench-vectors";

  @Option(names = "--listings", paramLabel = "N", description = "Default: all of the file.")
  int maxListingCount = Integer.MAX_VALUE;

  @Option(names = "--shards", paramLabel = "N", description = "Default: 10.")
  int shardCount = 10;

  @Option(names = "--replicas", paramLabel = "N", description = "Default: 0.")
  int replicaCount;

  @Option(names = "--compression-level", paramLabel = "LEVEL", description = "For example 4x.")
  @Nullable String compressionLevel;

  @Option(
      names = "--ef-search",
      split = ",",
      paramLabel = "N",
      description = "Measures each filter with each of these values of a graph's ef_search.")
  List<Integer> efSearchValues = new ArrayList<>(List.of(100));

  @Option(names = "--phase", paramLabel = "NAME", description = "LOAD, RUN, or ALL (default).")
  Phase phase = Phase.ALL;

  @Option(names = "--rate", paramLabel = "N", description = "Searches a second. Default: 100.")
  double searchRate = 100;

  @Option(names = "--edit-rate", paramLabel = "N", description = "Edits a second. Default: 50.")
  double editRate = 50;

  @Option(
      names = "--warmup",
      paramLabel = "TIME",
      converter = DurationConverter.class,
      description = "Unmeasured requests, divided among the filters. Default: 3m.")
  Duration warmup = Duration.ofMinutes(3);

  @Option(
      names = "--duration",
      paramLabel = "TIME",
      converter = DurationConverter.class,
      description = "The measured time of each filter. Default: 20s.")
  Duration duration = Duration.ofSeconds(20);

  @Override
  public Integer call() {
    try (HttpClient client = new HttpClient(target.readClientSettings())) {
      VectorCatalog catalog = new VectorCatalog(new Embeddings(embeddingsFile), maxListingCount);
      VectorIndex index = new VectorIndex(client, catalog, indexName);
      if (phase != Phase.RUN) {
        CpuMeter meter = new CpuMeter(target.readPidFiles());
        index.loadListings(shardCount, replicaCount, compressionLevel);
        printLine(
            "Loaded %d listings with %.0f microseconds of the nodes' CPU time for each.",
            catalog.getListingCount(), 1e6 * readCpuSeconds(meter) / catalog.getListingCount());
      }
      return phase == Phase.LOAD ? 0 : runFilters(index);
    } catch (IOException | UncheckedIOException | IllegalArgumentException exception) {
      return BenchCommand.reportFailure(spec, exception);
    }
  }

  private int runFilters(VectorIndex index) throws IOException {
    VectorRun run = new VectorRun(index, compressionLevel == null ? 1e-5 : 1e-2);
    List<String> wrongAnswers = new ArrayList<>();
    for (FilterKind kind : FilterKind.values()) {
      Duration time = warmup.dividedBy(FilterKind.values().length);
      wrongAnswers.addAll(
          run.runPhase(kind, efSearchValues.getFirst(), searchRate, editRate, time).wrongAnswers);
    }
    CpuMeter editMeter = new CpuMeter(target.readPidFiles());
    run.runPhase(null, 0, 0, editRate, duration);
    double editSeconds = readCpuSeconds(editMeter);
    printLine(
        "The edits alone took %.0f ms of CPU time a second, which the rows exclude.%n",
        1e6 * editSeconds / duration.toMillis());
    printLine("| filter | ef_search | recall@10 | CPU ms | median ms | p99 ms | errors |");
    printLine("|---|---|---|---|---|---|---|");
    for (FilterKind kind : FilterKind.values()) {
      for (int efSearch : efSearchValues) {
        CpuMeter meter = new CpuMeter(target.readPidFiles());
        VectorRun.Outcome outcome = run.runPhase(kind, efSearch, searchRate, editRate, duration);
        printLine(
            "| %s | %d | %.3f | %.2f | %.2f | %.2f | %d |",
            kind.label,
            efSearch,
            outcome.getRecall(),
            1e3 * (readCpuSeconds(meter) - editSeconds) / outcome.latencyNanos.getTotalCount(),
            (double) outcome.latencyNanos.getValueAtPercentile(50) / 1e6,
            (double) outcome.latencyNanos.getValueAtPercentile(99) / 1e6,
            outcome.errorCount);
        wrongAnswers.addAll(outcome.wrongAnswers);
      }
    }
    run.relistAll();
    wrongAnswers.stream()
        .limit(MAX_PRINTED_ANSWER_COUNT)
        .forEach(answer -> printLine("WRONG %s", answer));
    printLine("%nRESULT wrong_answers=%d", wrongAnswers.size());
    return wrongAnswers.isEmpty() ? 0 : BenchCommand.EXIT_WRONG_ANSWER;
  }

  /** Returns NaN unless a manifest names nodes of this machine. */
  private static double readCpuSeconds(CpuMeter meter) {
    meter.sampleNodes();
    return meter.getSecondsByNode().values().stream().reduce(Double::sum).orElse(Double.NaN);
  }

  @SuppressWarnings("AnnotateFormatMethod")
  private void printLine(String format, Object... arguments) {
    PrintWriter out = spec.commandLine().getOut();
    out.println(String.format(Locale.ROOT, format, arguments));
    out.flush();
  }
}
