package wulan.engine.store;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.apache.lucene.store.BaseDirectory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.store.NoLockFactory;

/** The read-only Lucene files inside a segment file, as slices of its one memory mapping. */
final class EmbeddedDirectory extends BaseDirectory {
  private final IndexInput input;
  private final SortedMap<String, SegmentLayout.LuceneFile> files = new TreeMap<>();

  EmbeddedDirectory(IndexInput input, List<SegmentLayout.LuceneFile> luceneFiles) {
    super(NoLockFactory.INSTANCE);
    this.input = input;
    luceneFiles.forEach(file -> files.put(file.name(), file));
  }

  @Override
  public String[] listAll() {
    return files.keySet().toArray(String[]::new);
  }

  @Override
  public long fileLength(String name) throws IOException {
    return getFile(name).length();
  }

  @Override
  public IndexInput openInput(String name, IOContext context) throws IOException {
    SegmentLayout.LuceneFile file = getFile(name);
    return input.slice(name, file.offset(), file.length());
  }

  private SegmentLayout.LuceneFile getFile(String name) throws NoSuchFileException {
    SegmentLayout.LuceneFile file = files.get(name);
    if (file == null) {
      throw new NoSuchFileException(name + " in " + input);
    }
    return file;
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
