package wulan.engine.store;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.apache.lucene.util.IOConsumer;
import org.apache.lucene.util.IOSupplier;
import org.jspecify.annotations.Nullable;
import wulan.engine.store.Manifest.SegmentEntry;
import wulan.engine.store.file.StoreFiles;
import wulan.engine.store.segment.DiskSegment;
import wulan.engine.store.segment.SegmentView;
import wulan.engine.store.value.ValueFile;
import wulan.engine.store.value.ValueFileEntry;
import wulan.engine.store.value.ValueFileSet;
import wulan.engine.store.value.ValueReference;
import wulan.engineapi.store.LostDocumentException;
import wulan.engineapi.store.ShardStore;
import wulan.engineapi.store.ShardStore.PinnedCommit;
import wulan.engineapi.store.StoreExport;
import wulan.engineapi.store.StoreFile;
import wulan.engineapi.store.StoreRefusedException;
import wulan.runtime.Unit;
import wulan.runtime.budget.WorkClass;
import wulan.runtime.network.ByteChunk;

/** Reads a pinned commit for a snapshot. It opens the files anew, apart from the live store. */
final class CommitExport implements StoreExport {
  private final StoreFiles files;
  private final PinnedCommit pin;
  private final StoreVerifier verifier;
  private final Manifest manifest;
  private @Nullable ValueFileSet values;

  /** Takes ownership of {@code pin}, unless it throws. */
  CommitExport(StoreFiles files, PinnedCommit pin, StoreVerifier verifier) throws IOException {
    this.files = files;
    this.pin = pin;
    this.verifier = verifier;
    String commitName = pin.listFiles().getFirst().name();
    manifest =
        readVerified(commitName, () -> CommitFiles.readManifest(files.getDirectory(), commitName));
  }

  /**
   * Throws if a live document is lost. A snapshot without it would count as successful, and expire
   * the earlier ones that have it.
   */
  void checkNoLostDocument() throws IOException {
    ValueFileSet opened = openValues();
    for (SegmentEntry entry : manifest.segments()) {
      readVerified(entry.name(), () -> visitSegment(entry, view -> checkSegment(view, opened)));
    }
  }

  @Override
  public ShardStore.Commit getCommit() {
    return new ShardStore.Commit(manifest.seqNo(), manifest.metadata());
  }

  @Override
  public List<StoreFile> listFiles() {
    Set<String> valueNames =
        manifest.valueFiles().stream().map(ValueFileEntry::name).collect(Collectors.toSet());
    return pin.listFiles().stream().filter(file -> !valueNames.contains(file.name())).toList();
  }

  @Override
  public ByteChunk readFile(String name, long offset, int maxLength) throws IOException {
    return readVerified(name, () -> pin.readFile(name, offset, maxLength));
  }

  @Override
  public List<Value> listValues(long minId, int maxCount) throws IOException {
    // Two members of a document can share one stored value.
    NavigableSet<Value> listed = new TreeSet<>(Comparator.comparingLong(Value::id));
    for (SegmentEntry entry :
        manifest.valueFiles().isEmpty() ? List.<SegmentEntry>of() : manifest.segments()) {
      readVerified(
          entry.name(),
          () -> visitSegment(entry, view -> addValues(view, listed, minId, maxCount)));
    }
    return List.copyOf(listed);
  }

  @Override
  public void readValue(Value value, byte[] target, int offset) throws IOException {
    ValueFileSet opened = openValues();
    ValueReference reference = ValueReference.fromCompressedLength(value.id(), value.length());
    readVerified(
        opened.getFile(reference, "").getEntry().name(),
        () -> {
          opened.copyCompressedBytes(reference, target, offset);
          return Unit.INSTANCE;
        });
  }

  @Override
  public void close() throws IOException {
    try (pin;
        ValueFileSet _ = values) {
      values = null;
    }
  }

  private Unit visitSegment(SegmentEntry entry, IOConsumer<SegmentView> visitor)
      throws IOException {
    DiskSegment segment = new DiskSegment(files, entry.name(), false);
    try {
      entry.applyDeletions(segment);
      visitor.accept(segment.createView());
      return Unit.INSTANCE;
    } finally {
      segment.releaseReference();
    }
  }

  private static void checkSegment(SegmentView view, ValueFileSet values) throws IOException {
    LostDocumentException.checkNoIds(LostDocuments.scanSegment(view, values));
  }

  private static void addValues(
      SegmentView view, NavigableSet<Value> listed, long minId, int maxCount) throws IOException {
    view.visitLiveValues(
        (value, _) -> {
          ValueReference reference = value.reference();
          if (reference.id() >= minId) {
            listed.add(
                new Value(
                    reference.id(), reference.getCompressedLength(), value.omitted().digest()));
          }
          if (listed.size() > maxCount) {
            listed.pollLast();
          }
        });
  }

  private ValueFileSet openValues() throws IOException {
    if (values == null) {
      List<ValueFile> opened = new ArrayList<>();
      try {
        for (ValueFileEntry entry : manifest.valueFiles()) {
          opened.add(readVerified(entry.name(), () -> new ValueFile(files, entry)));
        }
        values = new ValueFileSet(opened);
      } finally {
        opened.forEach(ValueFile::releaseReference);
      }
    }
    return values;
  }

  /** Lets the live store repair a file that cannot be read, or fail so that another copy serves. */
  private <T> T readVerified(String name, IOSupplier<T> read) throws IOException {
    try {
      return read.get();
    } catch (StoreRefusedException | LostDocumentException refusal) {
      throw refusal;
    } catch (IOException exception) {
      verifier.verifyFile(name, WorkClass.URGENT);
      throw exception;
    }
  }
}
