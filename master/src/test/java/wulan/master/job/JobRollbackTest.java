package wulan.master.job;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import wulan.master.allocation.ModelMaster;
import wulan.runtime.Unit;
import wulan.state.StateChange;
import wulan.state.job.Job;
import wulan.state.node.NodeInfo;

class JobRollbackTest {
  @Test
  void cancelsARunningJobInTheStateChangeOfTheRollback() {
    ModelMaster master = new ModelMaster(1);
    NodeInfo node = master.addNodes(1, 1).getFirst();
    JobComponent component = new JobComponent(master, _ -> {});
    Job.Header header =
        new Job.Header(
            1, node.getId(), "delete", "", "", 0, true, List.of(), null, null, List.of(), 0);
    master.commitBatch(
        builder ->
            builder.applyChange(new StateChange.PutJob(Job.createJob(header, Unit.INSTANCE, 1))));

    master.commitBatch(
        builder -> {
          builder.applyChange(new StateChange.AcceptRollback(1));
          component.reconcileState(builder);
        });

    Job job = master.getState().jobs().findJob(1);
    assertThat(job.cancelled()).isTrue();
    assertThat(job.findCancellationCause(master.getState()).status()).isEqualTo(409);
  }
}
