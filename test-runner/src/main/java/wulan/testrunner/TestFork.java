package wulan.testrunner;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import wulan.testrunner.TestSelector.Selection;

/** One JVM that runs test classes of one module, with Surefire's options and class path. */
record TestFork(Project project, List<Selection> selections, List<String> jvmOptions) {
  /** Returns the results. A JVM that ends early and a method that is not found are failures. */
  List<TestResult> runTests(Path logFile, boolean inheritsOutput)
      throws IOException, InterruptedException {
    Path reportFile = Path.of(logFile + ".report");
    ProcessBuilder builder =
        new ProcessBuilder(createCommand(reportFile))
            .directory(project.root().resolve(getSourceSet().module()).toFile())
            .redirectErrorStream(true)
            .redirectOutput(
                inheritsOutput
                    ? ProcessBuilder.Redirect.INHERIT
                    : ProcessBuilder.Redirect.to(logFile.toFile()));
    int exitStatus = builder.start().waitFor();
    if (exitStatus != 0 || !Files.exists(reportFile)) {
      String message = "the JVM exited with status " + exitStatus + " before its last test ended";
      return selections.stream().map(test -> createFailure(test.className(), message)).toList();
    }
    List<TestResult> results = new ArrayList<>();
    Files.readAllLines(reportFile).forEach(line -> results.add(TestResult.parseLine(line)));
    Files.delete(reportFile);
    for (String selector : listSelectors()) {
      if (!selector.endsWith("#*")
          && results.stream()
              .noneMatch(
                  result ->
                      TestSelector.matchesGlob(selector, result.name())
                          || selector.startsWith(result.name() + "#"))) {
        results.add(createFailure(selector, "no test method has this name"));
      }
    }
    return results;
  }

  private static TestResult createFailure(String name, String message) {
    return new TestResult(TestResult.Status.FAILED, name, 0, message);
  }

  private SourceSet getSourceSet() {
    return selections.getFirst().sourceSet();
  }

  private List<String> listSelectors() {
    return selections.stream()
        .flatMap(
            test -> test.methodPatterns().stream().map(method -> test.className() + "#" + method))
        .toList();
  }

  private List<String> createCommand(Path reportFile) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.add("-ea");
    command.addAll(project.getTestJvmOptions(getSourceSet().module()));
    command.add("-Dwulan.home=" + project.root());
    command.add("-Djunit.jupiter.execution.timeout.default=10m");
    command.addAll(jvmOptions);
    command.addAll(
        List.of("-cp", createClassPath(), "wulan.testrunner.TestWorker", reportFile.toString()));
    command.addAll(listSelectors());
    return command;
  }

  /** The tested module is in directories, and the others are in jars. */
  private String createClassPath() {
    SourceSet tests = getSourceSet();
    List<Path> entries = new ArrayList<>();
    entries.addAll(List.of(tests.getClassDirectory(), tests.getResourceDirectory()));
    for (SourceSet dependency : project.getDependencies(tests)) {
      entries.addAll(
          dependency.module().equals(tests.module())
              ? List.of(dependency.getClassDirectory(), dependency.getResourceDirectory())
              : List.of(dependency.getJar()));
    }
    entries.addAll(project.getLibraries(tests.module()));
    entries.add(Path.of(System.getProperty("java.class.path")));
    return entries.stream()
        .filter(Files::exists)
        .map(Path::toString)
        .collect(Collectors.joining(File.pathSeparator));
  }
}
