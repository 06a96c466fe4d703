package wulan.testrunner;

import java.nio.file.Path;
import java.util.List;

/** The main or the test sources of a module. Their output is separate from Maven's. */
record SourceSet(Path root, String module, boolean isTest) {
  Path getSourceDirectory() {
    return root.resolve(module, "src", getKind(), "java");
  }

  Path getResourceDirectory() {
    return root.resolve(module, "src", getKind(), "resources");
  }

  Path getClassDirectory() {
    return getOutputPath(getKind());
  }

  Path getStateFile() {
    return getOutputPath(getKind() + ".state");
  }

  Path getJar() {
    return getOutputPath("wulan-" + module + (isTest ? "-tests.jar" : ".jar"));
  }

  List<Path> listSources() {
    return Project.listFiles(getSourceDirectory()).stream()
        .filter(file -> file.toString().endsWith(".java"))
        .toList();
  }

  private Path getOutputPath(String name) {
    return root.resolve(module, "target", "out", name);
  }

  private String getKind() {
    return isTest ? "test" : "main";
  }

  @Override
  public String toString() {
    return module + "/src/" + getKind();
  }
}
