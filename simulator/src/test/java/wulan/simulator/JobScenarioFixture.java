package wulan.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import wulan.api.document.DocumentRead;
import wulan.api.document.DocumentWrite;
import wulan.api.document.SourceFilter;
import wulan.api.document.WriteOptions;
import wulan.api.query.Query;
import wulan.api.search.SortKey;
import wulan.api.write.WriteItem;
import wulan.api.write.WriteResult;
import wulan.coordinator.document.ReadOutcome;
import wulan.coordinator.search.SearchScope;
import wulan.engineapi.store.StoredDocument;
import wulan.jobs.JobAction;
import wulan.jobs.JobParameters;
import wulan.jobs.JobService;
import wulan.jobs.JobSummary;
import wulan.lease.LeaseReply;
import wulan.runtime.Callback;
import wulan.runtime.Cancellable;
import wulan.runtime.Json;
import wulan.runtime.Nanos;
import wulan.runtime.network.Message;
import wulan.runtime.network.NodeAddress;
import wulan.simulation.Simulation;
import wulan.simulator.cluster.ClusterShape;
import wulan.simulator.cluster.NodeProcess;
import wulan.simulator.cluster.SimulatedNode;
import wulan.simulator.fault.MessageKinds;
import wulan.state.ClusterState;
import wulan.state.MasterClient;
import wulan.state.MasterRequest;
import wulan.state.index.Alias;
import wulan.state.index.CreateIndexRequest;
import wulan.state.job.IndexSwap;
import wulan.state.job.IndexSwap.Phase;
import wulan.state.job.Job;
import wulan.state.job.JobRequest;
import wulan.state.settings.Settings;

/** A simulated cluster with the indices of a job, and requests to it. */
abstract class JobScenarioFixture {
  static final long TIMEOUT_NANOS = Nanos.ofSeconds(90);
  static final double PAUSED_RATE = 1e-6;
  static final List<String> IDS = List.of("a", "b", "c", "d", "e", "f");
  static final JobAction SWAP = new JobAction.Mirror("new", SourceFilter.ALL, "listings");

  final CheckedCluster checked =
      new CheckedCluster(new Simulation(1), ClusterShape.createShape(4, 1));
  final Simulation simulation = checked.simulation;

  @BeforeEach
  void createIndices() {
    checked.supervisor.superviseNodes();
    checked.waitUntilGreen(_ -> true);
    CreateIndexRequest old = checked.admin.describeIndex("old", 1, 1, Settings.EMPTY);
    submitRequest(
        new CreateIndexRequest(
            old.uuid(),
            "old",
            old.settings(),
            old.mapping(),
            List.of(new Alias("listings", null, null, null, null, null))));
    submitRequest(checked.admin.describeIndex("new", 2, 1, Settings.EMPTY));
    checked.waitUntilGreen(_ -> true);
    IDS.forEach(id -> assertThat(writeDocument(id)).isOne());
  }

  NodeProcess findFollower() {
    return checked.cluster.listMasters().stream()
        .map(SimulatedNode::getProcess)
        .filter(process -> !process.equals(getClient()))
        .findFirst()
        .orElseThrow();
  }

  /**
   * Cuts off the follower {@code receiver}, except for its gets. For 5 s it keeps its state lease,
   * because the other follower gets no state either, and the two are a majority of the voters.
   */
  void keepOutdated(NodeProcess receiver) {
    long endNanos = simulation.getNanos() + Nanos.ofSeconds(5);
    simulation
        .getNetwork()
        .addFilter(
            (_, destination, message) ->
                destination.equals(receiver.getIdentity().address())
                    ? hasKind(message, "GetResponse") || message instanceof LeaseReply
                    : !(MessageKinds.carriesState(message)
                        && checked.cluster.getNode(destination).isMasterEligible()
                        && simulation.getNanos() < endNanos));
  }

  static JobAction createCopy(String destination) {
    return new JobAction.Copy(
        destination, SourceFilter.ALL, false, JobAction.VersionType.UNSET, "keep", false, null);
  }

  Job startJob(JobAction action, double rate) {
    return startJob(action, List.of(), 2, Long.MAX_VALUE, rate);
  }

  Job startJob(
      JobAction action, List<SortKey> sort, int batchSize, long maxDocumentCount, double rate) {
    return startJob(
        createParameters(action, sort, batchSize, maxDocumentCount, Long.MAX_VALUE), rate);
  }

  static JobParameters createParameters(
      JobAction action,
      List<SortKey> sort,
      int batchSize,
      long maxDocumentCount,
      long timeoutNanos) {
    return new JobParameters(
        action,
        SearchScope.createScope(List.of("listings")),
        Query.MATCH_ALL,
        sort,
        batchSize,
        maxDocumentCount,
        1,
        false,
        false,
        1,
        timeoutNanos,
        Nanos.ofSeconds(10));
  }

  Job startJob(JobParameters parameters, double rate) {
    return awaitResult(
        getClient(),
        done -> getClient().services().getJobService().startJob(parameters, rate, true, done));
  }

  /** Returns a job that has written its first batch, of two documents. */
  Job startPausedJob(JobAction action) {
    Job job = startJob(action, PAUSED_RATE);
    simulation.runFor(Nanos.ofSeconds(2));
    return job;
  }

  JobSummary resumeJob(Job job) {
    submitRequest(
        new JobRequest.Rethrottle(job.getId() + 1, job.getId(), Double.POSITIVE_INFINITY));
    return waitForOutcome(job);
  }

  JobSummary waitForOutcome(Job job) {
    simulation.runUntil(
        () -> getState().jobs().findJob(job.getId()).outcome() != null, TIMEOUT_NANOS);
    return new JobService.JobStatus(getState().jobs().findJob(job.getId()), null).findSummary();
  }

  void waitForPhase(String index, Phase phase) {
    simulation.runUntil(
        () -> IndexSwap.hasPhase(getState().getIndex(index).metadata(), phase), TIMEOUT_NANOS);
  }

  long writeDocument(String id) {
    return this.<Long>awaitResult(getClient(), done -> sendWrite(id, done));
  }

  void sendWrite(String id, Callback<Long> callback) {
    sendWrite(getClient(), id, callback);
  }

  static void sendWrite(NodeProcess coordinator, String id, Callback<Long> callback) {
    DocumentWrite write =
        new DocumentWrite(
            "listings",
            id,
            null,
            new WriteItem.Index(Json.toBytes(Json.createObject())),
            WriteItem.Condition.NONE,
            true);
    coordinator
        .services()
        .getDocumentCoordinator()
        .writeDocuments(
            List.of(write),
            WriteOptions.DEFAULT,
            callback.onResult(
                outcomes ->
                    callback.onSuccess(
                        ((WriteResult.Success) outcomes.getFirst().result()).version())));
  }

  long readVersion(String index, String id) {
    return readVersion(getClient(), index, id);
  }

  long readVersion(NodeProcess process, String index, String id) {
    return readDocument(process, index, id).version();
  }

  StoredDocument readDocument(NodeProcess process, String index, String id) {
    List<ReadOutcome> outcomes =
        awaitResult(
            process,
            done ->
                process
                    .services()
                    .getDocumentCoordinator()
                    .readDocuments(List.of(new DocumentRead(index, id, null, false)), done));
    return outcomes.getFirst().document();
  }

  void submitRequest(MasterRequest request) {
    this.<ClusterState>awaitResult(
        getClient(),
        done ->
            getClient()
                .getMasterClient()
                .submitRequest(request, MasterClient.Completion.ACKNOWLEDGED, TIMEOUT_NANOS, done));
  }

  <T> T awaitResult(NodeProcess process, Consumer<Callback<T>> call) {
    return simulation.awaitResult(
        done -> process.executeTask(() -> call.accept(done)), TIMEOUT_NANOS);
  }

  Cancellable dropMessages(String kind, NodeAddress receiver) {
    return simulation
        .getNetwork()
        .addFilter(
            (_, destination, message) -> !destination.equals(receiver) || !hasKind(message, kind));
  }

  static boolean hasKind(Message message, String kind) {
    return MessageKinds.computeKind(message).endsWith(kind);
  }

  /** Returns the elected master, which holds no shard and owns the jobs that it starts. */
  NodeProcess getClient() {
    return checked.cluster.findLeader();
  }

  ClusterState getState() {
    return checked.checker.getLatestState();
  }

  SimulatedNode getPrimary() {
    ClusterState state = getState();
    return checked.cluster.getNode(
        state
            .getNode(state.getIndex("old").shards().getFirst().findActivePrimary(state).nodeId())
            .getAddress());
  }
}
