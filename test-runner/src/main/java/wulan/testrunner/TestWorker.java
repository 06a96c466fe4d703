package wulan.testrunner;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.junit.platform.engine.FilterResult;
import org.junit.platform.engine.TestDescriptor;
import org.junit.platform.engine.TestExecutionResult;
import org.junit.platform.engine.discovery.DiscoverySelectors;
import org.junit.platform.engine.reporting.ReportEntry;
import org.junit.platform.engine.support.descriptor.ClassSource;
import org.junit.platform.engine.support.descriptor.MethodSource;
import org.junit.platform.launcher.PostDiscoveryFilter;
import org.junit.platform.launcher.TestExecutionListener;
import org.junit.platform.launcher.TestIdentifier;
import org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder;
import org.junit.platform.launcher.core.LauncherFactory;

/**
 * The main class of a forked test JVM. Its arguments are the report file, and then {@code
 * CLASS#METHOD_PATTERN}s. It writes the report after the last test, so a missing report means that
 * the JVM ended early. Each line of the report is a {@link TestResult}.
 */
public final class TestWorker implements TestExecutionListener {
  private final Map<TestIdentifier, Long> startNanos = new ConcurrentHashMap<>();
  private final List<String> reportLines = new ArrayList<>();

  private TestWorker() {}

  public static void main(String[] arguments) throws IOException {
    Map<String, List<String>> methodPatterns = new TreeMap<>();
    for (String selector : Arrays.asList(arguments).subList(1, arguments.length)) {
      String[] parts = selector.split("#", 2);
      methodPatterns.computeIfAbsent(parts[0], _ -> new ArrayList<>()).add(parts[1]);
    }
    PostDiscoveryFilter filter = test -> FilterResult.includedIf(isSelected(test, methodPatterns));
    TestWorker listener = new TestWorker();
    int status = 1;
    try {
      LauncherFactory.create()
          .execute(
              LauncherDiscoveryRequestBuilder.request()
                  .selectors(
                      methodPatterns.keySet().stream()
                          .map(DiscoverySelectors::selectClass)
                          .toList())
                  .filters(filter)
                  .build(),
              listener);
      listener.writeReport(Path.of(arguments[0]));
      status = 0;
    } catch (RuntimeException | Error e) {
      System.err.println(formatFailure(e));
    }
    System.exit(status); // A test can leave a thread that is not a daemon.
  }

  private static boolean isSelected(TestDescriptor test, Map<String, List<String>> methodPatterns) {
    return !(test.getSource().orElse(null) instanceof MethodSource method)
        || methodPatterns.getOrDefault(getOuterName(method.getClassName()), List.of("*")).stream()
            .anyMatch(pattern -> TestSelector.matchesGlob(pattern, method.getMethodName()));
  }

  private static String getOuterName(String className) {
    return className.split("\\$", -1)[0];
  }

  @Override
  public void executionStarted(TestIdentifier test) {
    startNanos.put(test, System.nanoTime());
    if (test.isTest()) {
      System.out.println("=== " + test.getUniqueId());
    }
  }

  @Override
  public void reportingEntryPublished(TestIdentifier test, ReportEntry entry) {
    entry.getKeyValuePairs().forEach((key, value) -> System.out.println(key + " = " + value));
  }

  @Override
  public void executionSkipped(TestIdentifier test, String reason) {
    addResult(test, TestResult.Status.SKIPPED, "");
  }

  @Override
  public void executionFinished(TestIdentifier test, TestExecutionResult result) {
    switch (result.getStatus()) {
      case SUCCESSFUL -> {
        if (test.isTest()) {
          addResult(test, TestResult.Status.PASSED, "");
        }
      }
      case ABORTED -> addResult(test, TestResult.Status.SKIPPED, "");
      case FAILED ->
          addResult(
              test,
              TestResult.Status.FAILED,
              result.getThrowable().map(TestWorker::formatFailure).orElse(""));
    }
  }

  private synchronized void addResult(TestIdentifier test, TestResult.Status status, String text) {
    String name =
        switch (test.getSource().orElse(null)) {
          case MethodSource method ->
              getOuterName(method.getClassName()) + "#" + method.getMethodName();
          case ClassSource type -> getOuterName(type.getClassName());
          case null, default -> test.getDisplayName();
        };
    long nowNanos = System.nanoTime();
    long durationNanos = nowNanos - startNanos.getOrDefault(test, nowNanos);
    String message = text.isEmpty() ? "" : test.getDisplayName() + "\n" + text;
    if (!message.isEmpty()) {
      System.out.println(message);
    }
    reportLines.add(new TestResult(status, name, durationNanos, message).formatLine());
  }

  private synchronized void writeReport(Path file) throws IOException {
    Files.write(file, reportLines);
  }

  /** Returns the stack trace without the frames of the test frameworks and of reflection. */
  private static String formatFailure(Throwable failure) {
    StringWriter trace = new StringWriter();
    failure.printStackTrace(new PrintWriter(trace));
    return trace
        .toString()
        .lines()
        .filter(
            line ->
                !line.matches(
                    "\\s+at (org\\.junit|net\\.jqwik|wulan\\.testrunner\\.TestWorker"
                        + "|java\\.base/(jdk\\.internal\\.reflect|java\\.util\\.stream)).*"))
        .collect(Collectors.joining("\n"));
  }
}
