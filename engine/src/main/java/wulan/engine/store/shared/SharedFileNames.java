package wulan.engine.store.shared;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import wulan.engine.store.file.StoreDirectory;
import wulan.engine.store.file.StoreFiles;
import wulan.runtime.IndexUuid;

/** The names of shared files, which are all that assigns a file to its index. */
final class SharedFileNames {
  private static final Pattern NAME = Pattern.compile("([0-9a-f]{16})-[0-9a-f]{16}");

  private SharedFileNames() {}

  static String createName(IndexUuid index) {
    return StoreFiles.createFileName(HexFormat.of().toHexDigits(index.value()));
  }

  /** Returns the files of each index, oldest first, and deletes those with another kind of name. */
  static Map<IndexUuid, List<String>> scanDirectory(StoreDirectory directory) throws IOException {
    Map<IndexUuid, List<String>> namesByIndex = new HashMap<>();
    Map<String, FileTime> timesByName = new HashMap<>();
    for (String name :
        Files.exists(directory.getPath()) ? directory.listFiles() : List.<String>of()) {
      Matcher matcher = NAME.matcher(name);
      if (matcher.matches()) {
        timesByName.put(name, Files.getLastModifiedTime(directory.getPath().resolve(name)));
        namesByIndex
            .computeIfAbsent(
                new IndexUuid(HexFormat.fromHexDigitsToLong(matcher.group(1))),
                _ -> new ArrayList<>())
            .add(name);
      } else {
        directory.deleteFile(name);
      }
    }
    namesByIndex.values().forEach(names -> names.sort(Comparator.comparing(timesByName::get)));
    return namesByIndex;
  }
}
