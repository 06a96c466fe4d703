package wulan.testrunner;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import wulan.testrunner.TestResult.Status;
import wulan.testrunner.TestSelector.Selection;

/** The main class of {@code bin/test}. It exits with 1 for a failure and with 2 for bad usage. */
public final class TestCommand {
  private static final String USAGE =
      """
      Usage: bin/test [OPTION...] SELECTOR...
      Compiles the stale sources of all modules that the selected tests need, and runs those tests.

        SELECTOR         CLASS, CLASS#method or MODULE. CLASS can have a package, and * matches any text.
        --jobs N         Runs N JVMs at once. The default is 1, with one JVM for each module.
        --except MODULE  Selects no test of MODULE.
        --verbose        Prints the output of the tests, which otherwise goes to target/test-logs.
        --compile-only   Runs no test.
        -D..., -X...     An option of the test JVMs.
      """;

  /** More forks end closer together, and fewer forks repeat less JIT compilation. */
  private static final int FORKS_PER_JOB = 10;

  private static final int MAX_MESSAGE_LINE_COUNT = 60;
  private static final int MAX_MESSAGE_LINE_LENGTH = 2000;

  private final Project project = new Project(Path.of("").toAbsolutePath());
  private final List<String> selectors = new ArrayList<>();
  private final List<String> excludedModules = new ArrayList<>();
  private final List<String> jvmOptions = new ArrayList<>();
  private final List<TestResult> results = new ArrayList<>();
  private final List<String> failureSummaries = new ArrayList<>();
  private int jobCount = 1;
  private boolean isVerbose;
  private boolean isCompileOnly;

  private TestCommand() {}

  public static void main(String[] arguments)
      throws IOException, InterruptedException, ExecutionException {
    if (arguments.length == 0 || List.of(arguments).contains("--help")) {
      System.out.print(USAGE);
      System.exit(arguments.length == 0 ? 2 : 0);
    }
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(
                () ->
                    ProcessHandle.current().descendants().forEach(ProcessHandle::destroyForcibly)));
    TestCommand command = new TestCommand();
    try {
      command.parseArguments(new ArrayDeque<>(List.of(arguments)));
      System.exit(command.runSelectedTests() ? 0 : 1);
    } catch (IllegalArgumentException e) {
      System.err.println("bin/test: " + e.getMessage());
      System.exit(2);
    } catch (CompletionException e) {
      if (!(e.getCause() instanceof SourceSetCompiler.CompilationException failure)) {
        throw e;
      }
      System.err.print(failure.getMessage());
      System.exit(1);
    }
  }

  private void parseArguments(Deque<String> arguments) {
    while (!arguments.isEmpty()) {
      String argument = arguments.remove();
      switch (argument) {
        case "--jobs" -> jobCount = Integer.parseInt(takeValue(argument, arguments));
        case "--except" -> excludedModules.add(takeValue(argument, arguments));
        case "--verbose" -> isVerbose = true;
        case "--compile-only" -> isCompileOnly = true;
        default -> {
          if (argument.startsWith("--")) {
            throw new IllegalArgumentException("unknown option " + argument);
          }
          // As in Maven, a property without a value is true.
          String option = argument.matches("-D[^=]+") ? argument + "=true" : argument;
          (argument.startsWith("-") ? jvmOptions : selectors).add(option);
        }
      }
    }
    if (jobCount < 1) {
      throw new IllegalArgumentException("--jobs must be at least 1, but was " + jobCount);
    }
  }

  private static String takeValue(String option, Deque<String> arguments) {
    if (arguments.isEmpty()) {
      throw new IllegalArgumentException(option + " needs a value");
    }
    return arguments.remove();
  }

  /** Returns whether a test ran or was skipped, and none failed. */
  private boolean runSelectedTests() throws IOException, InterruptedException, ExecutionException {
    long startNanos = System.nanoTime();
    List<Selection> selections = TestSelector.selectTests(project, selectors, excludedModules);
    Map<SourceSet, List<Selection>> moduleSelections =
        selections.stream()
            .collect(
                Collectors.groupingBy(
                    Selection::sourceSet, LinkedHashMap::new, Collectors.toList()));
    ProjectCompiler.compileAll(project, moduleSelections.keySet());
    if (isCompileOnly) {
      return true;
    }
    int classesPerFork =
        jobCount == 1
            ? Integer.MAX_VALUE
            : Math.ceilDiv(selections.size(), jobCount * FORKS_PER_JOB);
    List<Future<Void>> forks = new ArrayList<>();
    try (ExecutorService executor = Executors.newFixedThreadPool(jobCount)) {
      for (List<Selection> tests : moduleSelections.values()) {
        tests.stream()
            .gather(Gatherers.windowFixed(Math.min(classesPerFork, tests.size())))
            .forEach(batch -> forks.add(executor.submit(() -> runFork(batch), null)));
      }
    }
    for (Future<Void> fork : forks) {
      fork.get();
    }
    failureSummaries.forEach(System.out::println);
    System.out.println("Total: " + formatCounts(results, System.nanoTime() - startNanos));
    return !results.isEmpty() && failureSummaries.isEmpty();
  }

  private void runFork(List<Selection> batch) {
    try {
      Path logDirectory = Files.createDirectories(project.root().resolve("target/test-logs"));
      String className = batch.getFirst().className();
      String prefix = className.substring(className.lastIndexOf('.') + 1) + "-";
      Path logFile = Files.createTempFile(logDirectory, prefix, ".log");
      printResults(new TestFork(project, batch, jvmOptions).runTests(logFile, isVerbose), logFile);
    } catch (IOException | InterruptedException e) {
      throw new IllegalStateException("cannot run the test JVM of " + batch, e);
    }
  }

  private synchronized void printResults(List<TestResult> forkResults, Path logFile) {
    results.addAll(forkResults);
    forkResults.stream()
        .collect(
            Collectors.groupingBy(
                result -> result.name().split("#", 2)[0], TreeMap::new, Collectors.toList()))
        .forEach(
            (className, classResults) -> {
              long nanos = classResults.stream().mapToLong(TestResult::durationNanos).sum();
              System.out.println(className + ": " + formatCounts(classResults, nanos));
            });
    for (TestResult result : forkResults) {
      if (result.status() == Status.FAILED) {
        System.out.println("--- " + result.name());
        result
            .message()
            .lines()
            .limit(MAX_MESSAGE_LINE_COUNT)
            .map(line -> line.substring(0, Math.min(line.length(), MAX_MESSAGE_LINE_LENGTH)))
            .forEach(System.out::println);
        failureSummaries.add(
            "FAILED " + result.name() + " (" + project.root().relativize(logFile) + ")");
      }
    }
  }

  private static String formatCounts(List<TestResult> results, long nanos) {
    Map<Status, Long> counts =
        results.stream().collect(Collectors.groupingBy(TestResult::status, Collectors.counting()));
    return String.format(
        Locale.ROOT,
        "%d passed, %d failed, %d skipped in %.1f s",
        counts.getOrDefault(Status.PASSED, 0L),
        counts.getOrDefault(Status.FAILED, 0L),
        counts.getOrDefault(Status.SKIPPED, 0L),
        nanos / 1e9);
  }
}
