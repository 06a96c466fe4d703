package wulan.engine.store.segment;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.Collection;
import java.util.Set;
import org.apache.lucene.store.BaseDirectory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.store.NoLockFactory;
import wulan.engine.store.file.BlockFile;
import wulan.engine.store.file.Section;

/** The read-only Lucene files inside a segment file of layout 2, each of which is a section. */
public final class EmbeddedDirectory extends BaseDirectory {
  public static final String SECTION_PREFIX = "lucene/";

  private final BlockFile file;

  EmbeddedDirectory(BlockFile file) {
    super(NoLockFactory.INSTANCE);
    this.file = file;
  }

  @Override
  public String[] listAll() {
    return file.listSections().stream()
        .filter(name -> name.startsWith(SECTION_PREFIX))
        .map(name -> name.substring(SECTION_PREFIX.length()))
        .sorted()
        .toArray(String[]::new);
  }

  @Override
  public long fileLength(String name) throws IOException {
    return getSection(name).getLength();
  }

  @Override
  public IndexInput openInput(String name, IOContext context) throws IOException {
    return getSection(name).openInput();
  }

  private Section getSection(String name) throws NoSuchFileException {
    if (!file.hasSection(SECTION_PREFIX + name)) {
      throw new NoSuchFileException(name);
    }
    return file.getSection(SECTION_PREFIX + name);
  }

  @Override
  public Set<String> getPendingDeletions() {
    return Set.of();
  }

  @Override
  public void close() {}

  @Override
  public void deleteFile(String name) {
    throw new UnsupportedOperationException();
  }

  @Override
  public IndexOutput createOutput(String name, IOContext context) {
    throw new UnsupportedOperationException();
  }

  @Override
  public IndexOutput createTempOutput(String prefix, String suffix, IOContext context) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void sync(Collection<String> names) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void syncMetaData() {
    throw new UnsupportedOperationException();
  }

  @Override
  public void rename(String source, String target) {
    throw new UnsupportedOperationException();
  }
}
