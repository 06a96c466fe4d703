package wulan.api.job;

import wulan.runtime.Failure;
import wulan.runtime.FailureKind;

/** The failure of one write of a job. */
public record ItemFailure(String index, String id, Failure failure) {
  /** Only a concurrent delete makes the document of a match missing, so that is a conflict too. */
  public boolean isConflict() {
    return failure.getKind() == FailureKind.CONFLICT
        || failure.type().equals("document_missing_exception");
  }
}
