package wulan.engine.store.file;

import java.io.IOException;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.IndexOutput;

/**
 * The optional section with the IDs of the frames that already failed their checksums when they
 * were copied into a {@link BlockFile}. They do not make that file damaged.
 */
public final class LostFrames {
  private static final String SECTION = "lost";

  private LostFrames() {}

  public static void writeIds(BlockFileWriter writer, Collection<Long> ids) throws IOException {
    if (!ids.isEmpty()) {
      try (IndexOutput output = writer.createSectionWithParity(SECTION)) {
        for (long id : ids) {
          output.writeLong(id);
        }
      }
    }
  }

  public static Set<Long> readIds(BlockFile file) throws IOException {
    Set<Long> ids = new HashSet<>();
    if (file.hasSection(SECTION)) {
      IndexInput input = file.getSection(SECTION).openInput();
      while (input.getFilePointer() < input.length()) {
        ids.add(input.readLong());
      }
    }
    return Set.copyOf(ids);
  }
}
