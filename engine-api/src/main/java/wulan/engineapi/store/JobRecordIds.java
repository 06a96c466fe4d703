package wulan.engineapi.store;

import wulan.runtime.Limit;

/** The IDs under which a store keeps the cursors of jobs. No client can write one of them. */
public final class JobRecordIds {
  public static final String ROOT_ID = "";
  public static final String PAGE_ID_PREFIX = "#".repeat(Limit.MAX_ID_BYTES + 1);

  private JobRecordIds() {}

  /** Returns whether {@code id} is that of the root or of a page. */
  public static boolean isRecordId(String id) {
    return id.equals(ROOT_ID) || id.startsWith(PAGE_ID_PREFIX);
  }
}
