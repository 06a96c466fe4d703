package wulan.api.write;

import org.jspecify.annotations.Nullable;
import wulan.runtime.Failure;
import wulan.runtime.codec.TypeId;

/** The outcome of one {@link WriteItem}. */
public sealed interface WriteResult {
  /** The {@code result} field of a response. */
  enum Kind {
    @TypeId(0)
    CREATED,
    @TypeId(1)
    UPDATED,
    @TypeId(2)
    DELETED,
    @TypeId(3)
    NOT_FOUND,
    @TypeId(4)
    NOOP
  }

  /**
   * An acknowledged write. For {@code NOOP}, the numbers are those of the unchanged document and
   * the copy counts are 0. If a {@link WriteFilter} finds no document, the version is 0.
   *
   * @param totalCopyCount the configured number of copies
   * @param successfulCopyCount the copies that hold the write durably
   * @param source the parts of the updated source that an update asked for; null otherwise, and for
   *     a recognized retry whose version the primary no longer has
   */
  @TypeId(1)
  record Success(
      Kind kind,
      long version,
      long seqNo,
      long primaryTerm,
      int totalCopyCount,
      int successfulCopyCount,
      byte @Nullable [] source)
      implements WriteResult {}

  /** A final failure, to pass to the client. */
  @TypeId(2)
  record Failed(Failure failure) implements WriteResult {}
}
