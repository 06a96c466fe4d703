package wulan.state.job;

import java.util.List;
import org.jspecify.annotations.Nullable;
import wulan.runtime.Failure;
import wulan.runtime.IndexUuid;
import wulan.runtime.NodeId;
import wulan.runtime.NodeIdentity;
import wulan.runtime.WulanException;
import wulan.runtime.codec.EncodedMessage;
import wulan.runtime.codec.Since;
import wulan.runtime.network.Message;
import wulan.state.ClusterState;
import wulan.state.Credential;

/**
 * A long operation that survives the restart of any node. The masters know who runs it and whether
 * it has ended; only its owner interprets the definition and the outcome.
 *
 * @param definition null once the job has ended
 * @param owner the process that drives the job; null until the master has chosen one
 * @param startCount how many owners the job has had
 * @param rate the throttle in documents a second, or infinity
 * @param outcome null until the job has ended
 * @param precedesRollback whether {@code force-master} has cancelled the job
 */
public record Job(
    Header header,
    @Nullable EncodedMessage definition,
    @Nullable NodeIdentity owner,
    int startCount,
    double rate,
    boolean cancelled,
    @Nullable EncodedMessage outcome,
    @Since(value = 5, droppable = true) boolean precedesRollback) {
  public Job(
      Header header,
      @Nullable EncodedMessage definition,
      @Nullable NodeIdentity owner,
      int startCount,
      double rate,
      boolean cancelled,
      @Nullable EncodedMessage outcome) {
    this(header, definition, owner, startCount, rate, cancelled, outcome, false);
  }

  /**
   * The parts of a job that never change.
   *
   * @param originNodeId the node that received the request
   * @param action OpenSearch's name for the kind of task
   * @param target the index expression to which a client needs write access to see the job
   * @param detached whether the client polls for the outcome instead of waiting for it
   * @param credential of the client, or null if it cannot be deleted or the format version was 3
   * @param readIndices the sources of a reindex that is not live, unless a swap had replaced them
   *     before it was planned
   * @param decodedBytes the estimated heap of the client's part of the decoded definition
   */
  public record Header(
      long id,
      NodeId originNodeId,
      String action,
      String description,
      String target,
      long startMillis,
      boolean detached,
      List<IndexUuid> writtenIndices,
      @Nullable Swap swap,
      @Since(4) @Nullable CredentialId credential,
      @Since(value = 5, droppable = true) List<IndexUuid> readIndices,
      @Since(value = 5, droppable = true) long decodedBytes) {}

  /** The hash distinguishes a credential from a later one with the same name. */
  public record CredentialId(String name, String secretHash) {
    /**
     * Returns the ID that {@code name} has in {@code state}; it exists nowhere if that has none.
     */
    public static @Nullable CredentialId findInState(ClusterState state, @Nullable String name) {
      if (name == null) {
        return null;
      }
      Credential credential = state.credentials().get(name);
      return new CredentialId(name, credential == null ? "" : credential.secretHash());
    }

    /** Throws a 401 unless the credential {@link #existsIn} {@code state}. */
    public void checkExists(ClusterState state) {
      if (!existsIn(state)) {
        throw new WulanException(
            401, "security_exception", "the credential [" + name + "] was deleted");
      }
    }

    public boolean existsIn(ClusterState state) {
      Credential credential = state.credentials().get(name);
      return credential != null && credential.secretHash().equals(secretHash);
    }
  }

  /** The alias that a live reindex moves from {@code source} to {@code destination}. */
  public record Swap(String alias, IndexUuid source, IndexUuid destination) {}

  public static Job createJob(Header header, Message definition, double rate) {
    return new Job(header, EncodedMessage.encodeMessage(definition), null, 0, rate, false, null);
  }

  public long getId() {
    return header.id();
  }

  /** Returns the encoded size of the parts whose size a client controls. */
  public long estimateBytes() {
    return (long) header.description().length()
        + header.target().length()
        + (definition == null ? 0 : definition.getEncodedSize())
        + (outcome == null ? 0 : outcome.getEncodedSize());
  }

  /** Returns the 401 of a job whose credential {@code state} no longer has, or else null. */
  public @Nullable Failure findRevocation(ClusterState state) {
    CredentialId id = header.credential;
    return id == null || id.existsIn(state)
        ? null
        : new Failure(
            401, "security_exception", "the job's credential [" + id.name + "] was deleted");
  }

  /** Returns why the master has cancelled the job, or null if a client has. */
  public @Nullable Failure findCancellationCause(ClusterState state) {
    if (!precedesRollback) {
      return findRevocation(state);
    }
    return new Failure(
        409,
        "illegal_state_exception",
        "force-master can have lost the end of this job, so it does not continue; check its results before you start it again"
            + (header.swap == null
                ? ""
                : ". Do not delete the destination: it can have had the alias, and the only copy of later writes"));
  }

  /** Returns the ID by which clients know the job. */
  public String formatTaskId() {
    return header.originNodeId() + ":" + header.id();
  }

  public Job withOwner(NodeIdentity newOwner) {
    return new Job(
        header, definition, newOwner, startCount + 1, rate, cancelled, outcome, precedesRollback);
  }

  public Job withRate(double newRate) {
    return new Job(
        header, definition, owner, startCount, newRate, cancelled, outcome, precedesRollback);
  }

  public Job withCancellation() {
    return new Job(header, definition, owner, startCount, rate, true, outcome, precedesRollback);
  }

  public Job withRollback() {
    return new Job(header, definition, owner, startCount, rate, true, outcome, true);
  }

  public Job withOutcome(EncodedMessage newOutcome) {
    return new Job(header, null, owner, startCount, rate, cancelled, newOutcome, precedesRollback);
  }
}
