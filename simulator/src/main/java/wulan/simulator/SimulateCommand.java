package wulan.simulator;

import static java.util.Objects.requireNonNull;

import ch.qos.logback.classic.Level;
import java.io.PrintWriter;
import java.util.Collections;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;
import wulan.runtime.Unit;

/** The command line of the simulator. */
@Command(
    name = "simulate",
    description =
        "Runs a whole cluster under random faults for each seed, and checks its promises.",
    subcommands = {ScaleCommand.class, NoiseCommand.class},
    showDefaultValues = true)
public final class SimulateCommand implements Callable<Integer> {
  enum Trace {
    NONE,
    LOG,
    MESSAGES
  }

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      description = "Shows this help.")
  boolean help;

  @Option(names = "--seed", description = "The first seed.")
  long firstSeed;

  @Option(names = "--count", description = "The number of consecutive seeds.")
  int seedCount = 1;

  @Option(names = "--threads", description = "The number of seeds that run at once.")
  int threadCount = Runtime.getRuntime().availableProcessors();

  @Option(
      names = "--max-failures",
      description = "Starts no further seed after this many failures.")
  int maxFailureCount = 20;

  @Option(names = "--trace", description = "What to print of a single seed: none, log or messages.")
  Trace trace = Trace.NONE;

  @Option(
      names = "--coverage",
      description = "Prints how often each kind of request, fault and message occurred.")
  boolean coverage;

  @Spec @Nullable CommandSpec spec;

  private final AtomicLong startedCount = new AtomicLong();
  private final AtomicInteger failureCount = new AtomicInteger();
  private final Map<String, Long> counters = new TreeMap<>();
  private long finishedCount;
  private long eventCount;
  private long traceHash;

  public static void main(String[] arguments) {
    System.exit(createCommandLine().execute(arguments));
  }

  static CommandLine createCommandLine() {
    return new CommandLine(new SimulateCommand()).setCaseInsensitiveEnumValuesAllowed(true);
  }

  @Override
  public Integer call() throws InterruptedException, ExecutionException {
    CommandLine commandLine = requireNonNull(spec).commandLine();
    if (seedCount < 1 || threadCount < 1 || maxFailureCount < 1) {
      throw new ParameterException(
          commandLine, "--count, --threads and --max-failures must be at least 1");
    } else if (trace != Trace.NONE && seedCount != 1) {
      throw new ParameterException(commandLine, "--trace needs --count 1, but it was " + seedCount);
    }
    PrintWriter output = commandLine.getOut();
    long startNanos = System.nanoTime();
    try (ExecutorService pool = Executors.newFixedThreadPool(threadCount)) {
      Callable<Unit> worker = () -> runSeeds(output);
      for (Future<Unit> future : pool.invokeAll(Collections.nCopies(threadCount, worker))) {
        future.get();
      }
    }
    if (coverage) {
      counters.forEach((name, count) -> output.printf(Locale.ROOT, "%,14d  %s%n", count, name));
    }
    output.printf(
        Locale.ROOT,
        "%,d seeds, %,d failed, %,d events, %.1f s, trace hash %016x%n",
        finishedCount,
        failureCount.get(),
        eventCount,
        (System.nanoTime() - startNanos) / 1e9,
        traceHash);
    return failureCount.get() == 0 ? 0 : 1;
  }

  private Unit runSeeds(PrintWriter output) {
    for (long offset = startedCount.getAndIncrement();
        offset < seedCount && failureCount.get() < maxFailureCount;
        offset = startedCount.getAndIncrement()) {
      RandomRun run = new RandomRun(firstSeed + offset);
      try (TracePrinter _ =
          trace == Trace.NONE
              ? null
              : new TracePrinter(
                  run.getSimulation(), output, Level.DEBUG, trace == Trace.MESSAGES)) {
        recordResult(run.executeRun(), output);
      }
    }
    return Unit.INSTANCE;
  }

  /** The hashes are added, so the sum does not depend on the order in which seeds finish. */
  private synchronized void recordResult(RandomRun.Result result, PrintWriter output) {
    finishedCount++;
    eventCount += result.eventCount();
    traceHash += result.traceHash();
    result.counters().forEach((name, count) -> counters.merge(name, count, Long::sum));
    Throwable failure = result.failure();
    if (failure == null) {
      return;
    }
    failureCount.incrementAndGet();
    output.printf(
        Locale.ROOT,
        "FAILED --seed %d: %s%n",
        result.seed(),
        failure.toString().lines().findFirst().orElse(""));
    if (seedCount == 1) {
      failure.printStackTrace(output);
    }
  }
}
