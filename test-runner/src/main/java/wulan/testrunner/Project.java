package wulan.testrunner;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The modules of a checkout, as its poms and the class paths that Maven has resolved say. */
record Project(Path root) {
  List<String> getModules() {
    return findElements(root, "module");
  }

  /** Returns the options that Surefire gives the test JVMs of {@code module}. */
  List<String> getTestJvmOptions(String module) {
    String moduleOptions = String.join(" ", findElements(root.resolve(module), "test.jvm.options"));
    String options =
        findElements(root, "argLine").getFirst().replace("${test.jvm.options}", moduleOptions);
    return List.of(options.strip().split("\\s+"));
  }

  /** Returns the path prefixes of the files in the test jar of {@code module}. */
  List<String> getTestJarPrefixes(String module) {
    return findElements(root.resolve(module), "include").stream()
        .map(pattern -> pattern.replace("**", ""))
        .toList();
  }

  /** Returns the source sets that must be compiled before {@code sourceSet}. */
  List<SourceSet> getDependencies(SourceSet sourceSet) {
    List<SourceSet> dependencies = new ArrayList<>();
    if (sourceSet.isTest()) {
      dependencies.add(new SourceSet(root, sourceSet.module(), false));
    }
    for (Path entry : readClassPath(sourceSet.module())) {
      if (isModuleOutput(entry)) {
        String name = entry.getFileName().toString();
        boolean isTest = name.equals("test-classes") || name.endsWith("-tests.jar");
        dependencies.add(new SourceSet(root, root.relativize(entry).getName(0).toString(), isTest));
      }
    }
    return dependencies;
  }

  List<Path> getLibraries(String module) {
    return readClassPath(module).stream().filter(entry -> !isModuleOutput(entry)).toList();
  }

  private boolean isModuleOutput(Path entry) {
    return entry.startsWith(root) && root.relativize(entry).getName(1).toString().equals("target");
  }

  private List<Path> readClassPath(String module) {
    String classPath = readFile(root.resolve(module).resolve("target/class-path.txt"));
    return Arrays.stream(classPath.split(File.pathSeparator)).map(Path::of).toList();
  }

  /** Returns the text of each element {@code name} in the pom of {@code directory}. */
  private static List<String> findElements(Path directory, String name) {
    return Pattern.compile("<" + Pattern.quote(name) + ">([^<]*)<")
        .matcher(readFile(directory.resolve("pom.xml")))
        .results()
        .map(match -> match.group(1))
        .toList();
  }

  static String readFile(Path file) {
    try {
      return Files.readString(file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the sorted files below {@code directory}, or none if it does not exist. */
  static List<Path> listFiles(Path directory) {
    if (!Files.isDirectory(directory)) {
      return List.of();
    }
    try (Stream<Path> paths = Files.walk(directory)) {
      return paths.filter(Files::isRegularFile).sorted().toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
