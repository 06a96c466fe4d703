package wulan.jobs;

import static java.util.Objects.requireNonNull;

import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import wulan.coordinator.document.DocumentCoordinator;
import wulan.coordinator.search.SearchCoordinator;
import wulan.runtime.Callback;
import wulan.runtime.IndexUuid;
import wulan.runtime.Nanos;
import wulan.runtime.NodeId;
import wulan.runtime.WulanException;
import wulan.runtime.task.BlockingExecutor;
import wulan.runtime.task.Scheduler;
import wulan.state.ClusterView;
import wulan.state.MasterClient;
import wulan.state.index.IndexMetadata;
import wulan.state.index.IndexResolver;
import wulan.state.index.IndexState;
import wulan.state.job.Job;

/**
 * What the parts of the job service share. Data loop only.
 *
 * @param scanListener gets the size of each scan's response, and throws a 429 to drop it
 */
record JobContext(
    NodeId localNodeId,
    Scheduler scheduler,
    BlockingExecutor executor,
    ClusterView clusterView,
    MasterClient masterClient,
    DocumentCoordinator documents,
    SearchCoordinator searches,
    Map<Long, DocumentJob> definitions,
    LongConsumer scanListener) {
  /** The timeout of one call to a primary or the master. A job repeats a call that times out. */
  static final long CALL_TIMEOUT_NANOS = Nanos.ofSeconds(30);

  /** Calls {@code nextStep} with a result, and fails {@code callback} if it throws. */
  static <S> Callback<S> continueWith(Callback<?> callback, Consumer<S> nextStep) {
    return callback.onResult(
        result -> {
          try {
            nextStep.accept(result);
          } catch (WulanException failure) {
            callback.onFailure(failure);
          }
        });
  }

  JobContext withScanListener(LongConsumer listener) {
    return new JobContext(
        localNodeId,
        scheduler,
        executor,
        clusterView,
        masterClient,
        documents,
        searches,
        definitions,
        listener);
  }

  /** Returns the definition of a running job, which this node decodes once. */
  DocumentJob getDefinition(Job job) {
    return definitions.computeIfAbsent(
        job.getId(), _ -> requireNonNull(job.definition()).decodeMessage(DocumentJob.class));
  }

  /** Returns an index of the applied state, or throws a 404. */
  IndexMetadata requireIndex(IndexUuid uuid) {
    IndexState index = clusterView.getState().getIndex(uuid);
    if (index == null) {
      throw IndexResolver.createIndexNotFound(uuid.toString());
    }
    return index.metadata();
  }
}
