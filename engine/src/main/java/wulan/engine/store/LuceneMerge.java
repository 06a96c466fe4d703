package wulan.engine.store;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.apache.lucene.index.CodecReader;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.DocValues;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.NoMergePolicy;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.SerialMergeScheduler;
import org.apache.lucene.index.SlowCodecReaderWrapper;
import org.apache.lucene.index.SortingCodecReader;
import org.apache.lucene.search.Sort;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.FilterDirectory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.store.MMapDirectory;
import org.apache.lucene.store.NoLockFactory;
import org.apache.lucene.util.IORunnable;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;

/**
 * Merges the live documents of segments, without analyzing them again, into a temporary Lucene
 * index of one segment. A small one stays on the heap. One thread.
 */
final class LuceneMerge implements Closeable {
  private static final long MAX_HEAP_INPUT_BYTES = 4 << 20;
  private static final long ABORT_CHECK_BYTES = 1 << 20;
  private static final int FILE_ALIGNMENT = 64;

  private final @Nullable Path temporaryPath;
  private final Directory directory;

  /** {@code abortCheck} is called while files are written, and throws to stop the merge. */
  LuceneMerge(Path temporaryPath, long inputBytes, IORunnable abortCheck) throws IOException {
    if (inputBytes <= MAX_HEAP_INPUT_BYTES) {
      this.temporaryPath = null;
      directory = new ByteBuffersDirectory(NoLockFactory.INSTANCE);
    } else {
      this.temporaryPath = temporaryPath;
      directory = new TemporaryDirectory(temporaryPath, abortCheck);
    }
  }

  /** Without {@code sort}, the documents keep their order. */
  void mergeSegments(List<SegmentView> inputs, @Nullable Sort sort) throws IOException {
    List<CodecReader> readers = new ArrayList<>();
    for (SegmentView input : inputs) {
      if (input.getLiveDocCount() > 0) {
        CodecReader reader = SlowCodecReaderWrapper.wrap(input.openReader());
        boolean needsSort = sort != null && reader.getMetaData().sort() == null;
        readers.add(needsSort ? SortingCodecReader.wrap(reader, sort) : reader);
      }
    }
    if (readers.isEmpty()) {
      return;
    }
    IndexWriterConfig config =
        new IndexWriterConfig(null)
            .setOpenMode(IndexWriterConfig.OpenMode.CREATE)
            .setMergePolicy(NoMergePolicy.INSTANCE)
            .setMergeScheduler(new SerialMergeScheduler())
            .setCommitOnClose(false);
    if (sort != null) {
      config.setIndexSort(sort);
    }
    try (IndexWriter writer = new IndexWriter(directory, config)) {
      writer.addIndexes(readers.toArray(CodecReader[]::new));
      writer.commit();
    }
  }

  /** Returns the sequence number of each merged document; requires at least one. */
  long[] readSeqNos() throws IOException {
    try (DirectoryReader reader = DirectoryReader.open(directory)) {
      NumericDocValues values =
          DocValues.getNumeric(reader.leaves().getFirst().reader(), MetaFields.SEQ_NO);
      long[] seqNos = new long[reader.maxDoc()];
      while (values.nextDoc() != NumericDocValues.NO_MORE_DOCS) {
        seqNos[values.docID()] = values.longValue();
      }
      return seqNos;
    }
  }

  long computeSizeBytes() throws IOException {
    long bytes = 0;
    for (String name : directory.listAll()) {
      bytes += directory.fileLength(name);
    }
    return bytes;
  }

  List<SegmentLayout.LuceneFile> copyFiles(IndexOutput output) throws IOException {
    List<SegmentLayout.LuceneFile> files = new ArrayList<>();
    for (String name : directory.listAll()) {
      try (IndexInput input = directory.openInput(name, IOContext.READONCE)) {
        files.add(
            new SegmentLayout.LuceneFile(
                name, output.alignFilePointer(FILE_ALIGNMENT), input.length()));
        output.copyBytes(input, input.length());
      }
    }
    return files;
  }

  @Override
  public void close() throws IOException {
    directory.close();
    if (temporaryPath != null) {
      IOUtils.rm(temporaryPath);
    }
  }

  /** Skips fsync, and checks for an abort while it writes. */
  private static final class TemporaryDirectory extends FilterDirectory {
    private final IORunnable abortCheck;

    TemporaryDirectory(Path path, IORunnable abortCheck) throws IOException {
      super(new MMapDirectory(path, NoLockFactory.INSTANCE));
      this.abortCheck = abortCheck;
    }

    @Override
    public IndexOutput createOutput(String name, IOContext context) throws IOException {
      return WriteProgress.observeOutput(
          in.createOutput(name, context), ABORT_CHECK_BYTES, abortCheck);
    }

    @Override
    public void sync(Collection<String> names) {}

    @Override
    public void syncMetaData() {}
  }
}
