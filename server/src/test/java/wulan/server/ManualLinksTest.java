package wulan.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The manual refers only to files, headings and classes that exist. */
class ManualLinksTest {
  private static final Path HOME = Path.of("..");
  private static final Pattern LINK = Pattern.compile("\\]\\(([\\w./-]*)(?:#([\\w-]+))?\\)");
  private static final Pattern HEADING = Pattern.compile("(?m)^#+ (.*)");
  private static final Pattern CLASS_NAME = Pattern.compile("`([A-Z][a-z]\\w*)`");

  @Test
  void linksLeadToExistingFilesAndHeadings() throws IOException {
    List<Path> pages = new ArrayList<>(listFiles(HOME.resolve("docs"), ".md"));
    Stream.of("README.md", "CHANGELOG.md", "examples/README.md")
        .map(HOME::resolve)
        .forEach(pages::add);
    List<String> brokenLinks = new ArrayList<>();
    int linkCount = 0;
    for (Path page : pages) {
      for (Matcher link = LINK.matcher(Files.readString(page)); link.find(); linkCount++) {
        Path target = link.group(1).isEmpty() ? page : page.resolveSibling(link.group(1));
        if (!Files.exists(target)
            || (link.group(2) != null && !readAnchors(target).contains(link.group(2)))) {
          brokenLinks.add(page + ": " + link.group());
        }
      }
    }

    assertThat(linkCount).isGreaterThan(100);
    assertThat(brokenLinks).isEmpty();
  }

  @Test
  void codePathsNameExistingClasses() throws IOException {
    List<String> fileNames = new ArrayList<>();
    try (Stream<Path> modules = Files.list(HOME)) {
      for (Path sources :
          modules.map(module -> module.resolve("src")).filter(Files::exists).toList()) {
        listFiles(sources, ".java").forEach(file -> fileNames.add(file.getFileName().toString()));
      }
    }
    String page = Files.readString(HOME.resolve("docs/internals/code-paths.md"));

    assertThat(CLASS_NAME.matcher(page).results().map(name -> name.group(1) + ".java"))
        .isNotEmpty()
        .filteredOn(fileName -> !fileNames.contains(fileName))
        .isEmpty();
  }

  private static List<Path> listFiles(Path directory, String suffix) throws IOException {
    try (Stream<Path> files = Files.walk(directory)) {
      return files.filter(file -> file.toString().endsWith(suffix)).toList();
    }
  }

  /** Returns the anchors that GitHub derives from the headings of {@code page}. */
  private static Set<String> readAnchors(Path page) throws IOException {
    return HEADING
        .matcher(Files.readString(page))
        .results()
        .map(
            heading ->
                heading
                    .group(1)
                    .toLowerCase(Locale.ROOT)
                    .replaceAll("[^\\w -]", "")
                    .replace(' ', '-'))
        .collect(Collectors.toSet());
  }
}
