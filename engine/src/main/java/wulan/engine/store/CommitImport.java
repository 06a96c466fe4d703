package wulan.engine.store;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;
import wulan.engine.store.file.StoreFiles;
import wulan.engine.store.file.SyncingStream;
import wulan.engine.store.transfer.ShardDirectory;
import wulan.engine.store.value.ValueFile;
import wulan.engine.store.value.ValueFileWriter;
import wulan.engineapi.store.StoreExport;
import wulan.engineapi.store.StoreFile;
import wulan.engineapi.store.StoreImport;

/**
 * Builds a store in the staging directory of a shard. The value files differ from those of the
 * exported commit, so it writes a new commit that names them.
 */
final class CommitImport implements StoreImport {
  /** The garbage collection rewrites whole files, so they stay about this small. */
  private static final long VALUE_FILE_BYTES = 64 << 20;

  private final ShardDirectory directory;
  private final StoreFiles files;
  private final List<ValueFile> valueFiles = new ArrayList<>();
  private @Nullable SyncingStream fileStream;
  private @Nullable ValueFileWriter valueWriter;
  private int lastGroup = -1;

  /** {@code files} are those of the empty staging directory of {@code directory}. */
  CommitImport(ShardDirectory directory, StoreFiles files) {
    this.directory = directory;
    this.files = files;
  }

  @Override
  public void writeFile(StoreFile file, byte[] bytes, int length) throws IOException {
    if (fileStream == null) {
      fileStream =
          new SyncingStream(files.getDirectory(), ShardDirectory.checkFileName(file.name()));
    }
    fileStream.write(bytes, 0, length);
    if (fileStream.getLength() == file.length()) {
      fileStream.close();
      fileStream = null;
      files.getDirectory().syncFile(file.name());
    }
  }

  @Override
  public void writeValue(StoreExport.Value value, byte[] bytes, int offset) throws IOException {
    // A group is an origin, all of whose values must be in one file.
    if (valueWriter != null
        && value.getGroup() != lastGroup
        && valueWriter.getLength() >= VALUE_FILE_BYTES) {
      finishValueFile();
    }
    if (valueWriter == null) {
      valueWriter = new ValueFileWriter(files);
    }
    lastGroup = value.getGroup();
    valueWriter.addCompressedBytes(value.id(), bytes, offset, value.length());
  }

  @Override
  public void installStore() throws IOException {
    finishValueFile();
    CommitFiles commits = new CommitFiles(files);
    commits.writeCommit(
        commits
            .recoverManifest()
            .withLiveValues(valueFiles.stream().map(ValueFile::getEntry).toList()));
    files.close();
    directory.installStaging();
  }

  @Override
  public void close() throws IOException {
    files.close();
    valueFiles.forEach(ValueFile::releaseReference);
    valueFiles.clear();
    IOUtils.close(fileStream, valueWriter, () -> IOUtils.rm(directory.getStagingPath()));
  }

  private void finishValueFile() throws IOException {
    if (valueWriter != null) {
      valueFiles.add(valueWriter.finishFile());
      valueWriter = null;
    }
  }
}
