package wulan.snapshot.repository;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import wulan.runtime.Ids;
import wulan.runtime.codec.FormatVersions;

/**
 * The owner token and the marks of the cluster {@code ownerId} in a repository. A cluster on copied
 * data directories has the same ID, and so uses the same register. It is separate from the root,
 * which clusters of earlier releases must read. Every method blocks.
 */
public record RetentionRegister(Repository repository, long ownerId) {
  /**
   * A snapshot that its policy no longer retains, and that is still listed and restorable.
   *
   * @param rootGeneration that of the root when it was marked, which every later snapshot's
   *     sequence number exceeds
   * @param deletionMillis the wall time before which it is not deleted
   */
  public record Mark(long runId, long rootGeneration, long deletionMillis) {}

  /**
   * The stored record.
   *
   * @param token see {@link wulan.state.backup.RetentionState}
   * @param contested whether a cluster has found a token or a snapshot of another. It then has no
   *     marks
   * @param rootGeneration that of the root which the last retention has read
   */
  public record Content(long token, boolean contested, long rootGeneration, List<Mark> marks) {
    /** Returns the content of a contested register. */
    public static Content createContested(long token) {
      return new Content(token, true, 0, List.of());
    }

    public @Nullable Mark findMark(long runId) {
      return marks.stream().filter(mark -> mark.runId == runId).findAny().orElse(null);
    }
  }

  /** The content of the register, and the tag that its replacement must name. */
  public record Stored(Content content, String tag) {}

  /** Returns null before the first retention, and after a claim. */
  public @Nullable Stored readContent() throws IOException {
    BlobStore.Register register = repository.store().readRegister(formatName());
    return register == null
        ? null
        : new Stored(
            RepositoryFormat.decodeRecord(
                formatName(),
                RepositoryFormat.RETENTION,
                register.bytes(),
                FormatVersions.getLatest()),
            register.tag());
  }

  /** Stores {@code content} if the register still has {@code expected}, and otherwise throws. */
  public void replaceContent(@Nullable Stored expected, Content content) throws IOException {
    repository.definition().checkWritable();
    byte[] bytes =
        RepositoryFormat.encodeRecord(
            formatName(),
            RepositoryFormat.RETENTION,
            content,
            RepositoryFormat.SHARED_FORMAT_VERSION);
    if (!repository
        .store()
        .replaceRegister(formatName(), expected == null ? null : expected.tag, bytes)) {
      throw new IOException("[" + formatName() + "] has changed since it was read");
    }
  }

  /** Ends a contest and every grace period. The next retention creates the register again. */
  public void deleteContent() throws IOException {
    repository.definition().checkWritable();
    repository.readRoot(); // A bare mount point lacks the register too.
    repository.store().deleteRegister(formatName());
  }

  private String formatName() {
    return "retention-" + Ids.formatId(ownerId);
  }
}
