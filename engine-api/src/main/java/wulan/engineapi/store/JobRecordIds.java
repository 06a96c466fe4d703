package wulan.engineapi.store;

import org.jspecify.annotations.Nullable;
import wulan.runtime.IndexUuid;
import wulan.runtime.Limit;

/** The IDs under which a store keeps the records of jobs. No client can write one of them. */
public final class JobRecordIds {
  public static final String ROOT_ID = "";
  public static final String PAGE_ID_PREFIX = "#".repeat(Limit.MAX_ID_BYTES + 1);

  /** The record of a document that the script of a reindex has skipped. */
  public static final String SKIP_ID_PREFIX = PAGE_ID_PREFIX + "skip:";

  /** The routing of such a record while the job counts its document. */
  public static final String COUNTED_ROUTING = "counted";

  private JobRecordIds() {}

  /** Returns the ID of the skip record of a document with {@code routing} in {@code source}. */
  public static String createSkipId(
      long jobId, IndexUuid source, @Nullable String routing, String id) {
    return SKIP_ID_PREFIX
        + jobId
        + ":"
        + source
        + ":"
        + (routing == null ? ":" : routing.length() + ":" + routing)
        + id;
  }

  /** Returns whether {@code id} is that of the root of the cursors, a page or a skip. */
  public static boolean isRecordId(String id) {
    return id.equals(ROOT_ID) || id.startsWith(PAGE_ID_PREFIX);
  }
}
