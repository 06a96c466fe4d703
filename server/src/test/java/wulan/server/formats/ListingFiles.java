package wulan.server.formats;

import static java.util.stream.Collectors.groupingBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The committed listing of a format version, which has one file for each module. */
final class ListingFiles {
  private ListingFiles() {}

  /** Returns the lines of all modules, in the order of their type names. */
  static List<String> readListing(int version) throws IOException {
    List<String> lines = new ArrayList<>();
    for (Path file : listFiles(version)) {
      lines.addAll(Files.readAllLines(file));
    }
    return lines;
  }

  static void writeListing(int version, List<String> lines) throws IOException {
    Path directory = Files.createDirectories(getDirectory(version));
    for (Path file : listFiles(version)) {
      Files.delete(file);
    }
    for (var module : lines.stream().collect(groupingBy(line -> line.split("\\.")[0])).entrySet()) {
      Files.write(directory.resolve(module.getKey() + ".txt"), module.getValue());
    }
  }

  private static Path getDirectory(int version) {
    return Path.of("src/test/resources/formats/version-" + version);
  }

  private static List<Path> listFiles(int version) throws IOException {
    try (Stream<Path> files = Files.list(getDirectory(version))) {
      return files.sorted().toList();
    }
  }
}
