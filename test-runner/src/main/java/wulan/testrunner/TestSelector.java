package wulan.testrunner;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/** Resolves the selectors of the command line to test classes. */
final class TestSelector {
  /** One class, with the names of the methods to run; {@code *} in a name matches any text. */
  record Selection(SourceSet sourceSet, String className, List<String> methodPatterns) {}

  /** The classes that Surefire runs by default. */
  private static final Pattern TEST_CLASS_NAME =
      Pattern.compile(".*\\.(Test\\w*|\\w*Test|\\w*Tests|\\w*TestCase)");

  private TestSelector() {}

  /** Returns the selected classes, those of the last module first, as they take the longest. */
  static List<Selection> selectTests(
      Project project, List<String> selectors, List<String> excludedModules) {
    Map<String, Selection> selections = new LinkedHashMap<>();
    List<String> unmatchedSelectors = new ArrayList<>(selectors);
    for (String module : project.getModules().reversed()) {
      if (excludedModules.contains(module)) {
        continue;
      }
      SourceSet sourceSet = new SourceSet(project.root(), module, true);
      for (Path source : sourceSet.listSources()) {
        String path = sourceSet.getSourceDirectory().relativize(source).toString();
        String className = path.replaceFirst("\\.java$", "").replace('/', '.');
        for (String selector : selectors) {
          String[] parts = selector.split("#", 2);
          if (matchesClass(parts[0], module, className)) {
            unmatchedSelectors.removeIf(selector::equals);
            selections
                .computeIfAbsent(
                    module + " " + className,
                    _ -> new Selection(sourceSet, className, new ArrayList<>()))
                .methodPatterns()
                .add(parts.length == 2 ? parts[1] : "*");
          }
        }
      }
    }
    if (!unmatchedSelectors.isEmpty()) {
      throw new IllegalArgumentException("no test class or module matches " + unmatchedSelectors);
    }
    return List.copyOf(selections.values());
  }

  private static boolean matchesClass(String pattern, String module, String className) {
    boolean matchesName = matchesGlob(pattern, className) || matchesGlob("*." + pattern, className);
    if (pattern.equals(module) || pattern.contains("*")) {
      return (matchesName || pattern.equals(module))
          && TEST_CLASS_NAME.matcher(className).matches();
    }
    return matchesName;
  }

  static boolean matchesGlob(String glob, String text) {
    return text.matches(Pattern.quote(glob).replace("*", "\\E.*\\Q"));
  }
}
