package wulan.api.job;

import wulan.runtime.Failure;

/** The failure of one write of a job. */
public record ItemFailure(String index, String id, Failure failure) {
  /** Only a concurrent delete makes the document of a match missing, so that is a conflict too. */
  public boolean isConflict() {
    return failure.status() == 409 || failure.type().equals("document_missing_exception");
  }
}
