package wulan.consensus;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import wulan.runtime.Nanos;
import wulan.runtime.NodeId;
import wulan.runtime.NodeRuntime;
import wulan.runtime.network.Lane;
import wulan.runtime.network.NodeAddress;
import wulan.simulation.SimulatedDisk;
import wulan.simulation.SimulatedMachine;
import wulan.simulation.SimulatedNetwork;
import wulan.simulation.Simulation;

/**
 * Simulated voters and witnesses. It checks as they run that each term has one leader, that each
 * index commits one entry, and that configurations change by one voter.
 */
final class RaftGroup {
  static final long TIMEOUT_NANOS = Nanos.ofSeconds(60);

  final class Voter implements RaftListener {
    final SimulatedMachine machine;
    NodeRuntime runtime;
    RaftNode raft;
    long appliedIndex;
    long leaderTerm;
    int snapshotCount;

    Voter(String name) {
      machine = simulation.addMachine(name);
    }

    void startVoter() {
      startVoter(voters);
    }

    /** Starts a process whose list of masters has the addresses of {@code listedVoters}. */
    void startVoter(List<Voter> listedVoters) {
      runtime = machine.startProcess();
      appliedIndex = 0;
      leaderTerm = 0;
      try {
        MarkStore.registerHandlers(runtime, (_, _) -> false);
        raft = new RaftNode(runtime, listedVoters.stream().map(Voter::getAddress).toList(), this);
      } catch (IOException exception) {
        throw new UncheckedIOException(exception);
      }
    }

    void restartWithDisk(SimulatedDisk disk) {
      machine.killProcess();
      machine.replaceDisk(disk);
      startVoter();
    }

    NodeAddress getAddress() {
      return machine.getAddress();
    }

    NodeId getId() {
      return runtime.getIdentity().id();
    }

    boolean isLeader() {
      return machine.isRunning() && leaderTerm != 0;
    }

    /** Runs {@code action} on the control loop, unless the process stops first. */
    void executeAction(Runnable action) {
      runtime.getLane(Lane.Kind.CONTROL).scheduler().executeTask(action);
    }

    void proposeEntry(String text) {
      executeAction(() -> raft.proposeEntry(leaderTerm, text.getBytes(UTF_8)));
    }

    /** Compacts the log into a snapshot of {@code byteCount} bytes that names its own index. */
    void compactLog(int byteCount) {
      executeAction(
          () ->
              raft.compactLog(
                  appliedIndex,
                  ByteBuffer.allocate(byteCount).putLong(byteCount - 8, appliedIndex).array()));
    }

    @Override
    public void onSnapshot(Snapshot snapshot) {
      snapshotCount++;
      appliedIndex = snapshot.position().index();
      assertThat(ByteBuffer.wrap(snapshot.data()).getLong(snapshot.data().length - 8))
          .isEqualTo(appliedIndex);
    }

    @Override
    public void onCommitted(List<LogEntry> entries) {
      for (LogEntry entry : entries) {
        assertThat(entry.index()).isEqualTo(++appliedIndex);
        recordCommit(entry);
        executeAction(() -> raft.setWitnesses(entry.term(), listWitnessCandidates()));
      }
    }

    @Override
    public void onLeadershipStarted(long term) {
      leaderTerm = term;
      assertThat(leaderTerms.add(term)).as("term %s has two leaders", term).isTrue();
    }

    @Override
    public void onLeadershipEnded() {
      leaderTerm = 0;
    }

    @Override
    public void onProposalNeeded() {
      proposeEntry("");
    }
  }

  final Simulation simulation;
  final SimulatedNetwork network;
  final List<Voter> voters = new ArrayList<>();
  final List<SimulatedMachine> witnesses = new ArrayList<>();
  final List<LogEntry> committedEntries = new ArrayList<>();
  final Set<Long> leaderTerms = new HashSet<>();
  private final Map<NodeAddress, Member> witnessMembers = new LinkedHashMap<>();
  private Configuration configuration;
  private boolean soleVoterForced;

  /** Starts all nodes, and runs until the first leader is known to all. */
  RaftGroup(long seed, int voterCount, int witnessCount) {
    simulation = new Simulation(seed);
    network = simulation.getNetwork();
    for (int i = 0; i < witnessCount; i++) {
      witnesses.add(simulation.addMachine("witness-" + i));
      startWitness(witnesses.getLast());
    }
    for (int i = 0; i < voterCount; i++) {
      voters.add(new Voter("voter-" + i));
    }
    voters.forEach(Voter::startVoter);
    awaitConvergence();
    runSeconds(1);
  }

  void startWitness(SimulatedMachine machine) {
    NodeRuntime runtime = machine.startProcess();
    witnessMembers.put(
        machine.getAddress(), new Member(runtime.getIdentity().id(), machine.getAddress()));
    try {
      MarkStore.registerHandlers(runtime, (_, _) -> false);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  Voter awaitLeader() {
    runUntil(this::hasLeader);
    return voters.stream()
        .filter(Voter::isLeader)
        .max(Comparator.comparingLong(voter -> voter.leaderTerm))
        .orElseThrow();
  }

  boolean hasLeader() {
    return voters.stream().anyMatch(Voter::isLeader);
  }

  List<Voter> listFollowers() {
    Voter leader = awaitLeader();
    return voters.stream().filter(voter -> voter != leader).toList();
  }

  void commitEntry(String text) {
    awaitLeader().proposeEntry(text);
    runUntil(() -> isCommitted(text));
  }

  boolean isCommitted(String text) {
    byte[] data = text.getBytes(UTF_8);
    return committedEntries.stream().anyMatch(entry -> Arrays.equals(entry.data(), data));
  }

  /** Returns whether there is a leader, and each running node is a voter that has applied all. */
  boolean isConverged() {
    return hasLeader()
        && voters.stream()
            .filter(voter -> voter.machine.isRunning())
            .allMatch(
                voter ->
                    voter.appliedIndex == committedEntries.size()
                        && configuration.containsNode(voter.getId()));
  }

  void awaitConvergence() {
    runUntil(this::isConverged);
  }

  /** Exempts a configuration of one voter from the checks of voter changes. */
  void allowForcedConfiguration() {
    soleVoterForced = true;
  }

  void isolateVoter(Voter isolated) {
    network.partitionNetwork(
        List.of(isolated.getAddress()),
        voters.stream().filter(voter -> voter != isolated).map(Voter::getAddress).toList());
  }

  void runSeconds(int seconds) {
    simulation.runFor(Nanos.ofSeconds(seconds));
  }

  void runUntil(BooleanSupplier condition) {
    assertThat(simulation.tryRunUntil(condition, TIMEOUT_NANOS))
        .as(
            () ->
                voters.stream()
                    .map(
                        voter ->
                            voter.getId()
                                + " applied "
                                + voter.appliedIndex
                                + " halt "
                                + voter.machine.getHaltReason()
                                + " "
                                + voter.raft.getStatus())
                    .collect(Collectors.joining("\n")))
        .isTrue();
  }

  /** Returns the latest node ID at each witness's address, as the cluster state would. */
  private List<WitnessCandidate> listWitnessCandidates() {
    return witnessMembers.values().stream()
        .map(member -> new WitnessCandidate(member, ""))
        .toList();
  }

  private static Set<NodeId> listVoterIds(Configuration configuration) {
    return configuration.voters().stream().map(Member::id).collect(Collectors.toSet());
  }

  private void recordCommit(LogEntry entry) {
    if (entry.index() <= committedEntries.size()) {
      assertThat(entry.term())
          .as("term of entry %s", entry.index())
          .isEqualTo(committedEntries.get((int) entry.index() - 1).term());
      assertThat(entry.data()).isEqualTo(committedEntries.get((int) entry.index() - 1).data());
      return;
    }
    if (entry.configuration() != null
        && configuration != null
        && !(soleVoterForced && entry.configuration().voters().size() == 1)) {
      Set<NodeId> before = listVoterIds(configuration);
      Set<NodeId> after = listVoterIds(entry.configuration());
      assertThat(
              Stream.concat(before.stream(), after.stream())
                  .filter(id -> before.contains(id) != after.contains(id)))
          .hasSizeLessThan(2);
      assertThat(committedEntries.getLast().term())
          .as("a voter change follows an entry of its term")
          .isEqualTo(entry.term());
    }
    configuration = entry.configuration() != null ? entry.configuration() : configuration;
    committedEntries.add(entry);
  }
}
