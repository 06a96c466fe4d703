package wulan.state.node;

import wulan.runtime.codec.Since;
import wulan.runtime.codec.TypeId;
import wulan.state.MasterRequest;

/**
 * Replaces the problems of the sending process. The sender repeats it while its applied state has
 * other ones, which also corrects a delayed attempt.
 */
@TypeId(224)
@Since(4)
public record ReportProblemsRequest(NodeProblems problems) implements MasterRequest {
  @Override
  public boolean isConditional() {
    return true;
  }
}
