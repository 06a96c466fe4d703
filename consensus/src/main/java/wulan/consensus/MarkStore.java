package wulan.consensus;

import java.io.IOException;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;
import wulan.runtime.Callback;
import wulan.runtime.NodeId;
import wulan.runtime.NodeIdentity;
import wulan.runtime.NodeRuntime;
import wulan.runtime.Unit;
import wulan.runtime.WulanException;
import wulan.runtime.codec.Since;
import wulan.runtime.codec.TypeId;
import wulan.runtime.network.Lane;
import wulan.runtime.network.Message;
import wulan.runtime.network.NodeAddress;
import wulan.runtime.network.Request;
import wulan.runtime.network.Rpc;

/**
 * Stores the witness marks of the voters in a {@link QuorumRegister}. Runs on every node, on the
 * control loop.
 *
 * <p>A mark is the sequence number of a record in a voter's log file. A restarted voter whose file
 * ends before one of its marks has an old disk.
 */
public final class MarkStore {
  /** The failure type of a read from a holder whose file was corrupt. */
  static final String MARKS_LOST = "witness_marks_lost_exception";

  /** Identifies the refusal of a copy, whose failure type is also that of a failed connection. */
  private static final String COPY_REFUSAL_REASON = "--masters lacks the new address ";

  /** Stores the sender's mark. The reply follows the fsync. */
  @TypeId(405)
  record StoreMark(long sequence) implements Request<Mark> {}

  /**
   * From a voter to its own node, whose disk may have lost the marks of the other voters: replaces
   * them by the sequence numbers that those voters have reached. The reply follows the fsync.
   */
  @TypeId(420)
  record RestoreMarks(SortedMap<NodeId, Long> sequences) implements Request<Unit> {}

  /** Reads the sender's mark, unless the sending process has stored it itself. */
  @TypeId(404)
  record ReadMark() implements Request<Mark> {}

  /** The highest mark that {@code holder} has of the sender, or 0. */
  @TypeId(403)
  record Mark(NodeId holder, long sequence) implements Message {}

  /** {@code complete} is false if earlier marks were lost with a corrupt file. */
  record StoredMarks(SortedMap<NodeId, StoredMark> marks, boolean complete) {}

  record StoredMark(
      long sequence,
      long bootId,
      @Since(value = 3, droppable = true) @Nullable NodeAddress address) {}

  private final NodeRuntime runtime;
  private final QuorumRegister<StoredMarks> register;
  private final SortedMap<NodeId, StoredMark> marks;
  private final boolean complete;

  /**
   * Reads the stored marks and starts to serve the voters.
   *
   * @param copyTest takes a sender, and the address of its node ID's last mark. It is true for a
   *     possible copy of a voter, whose marks would make the original's disk look old
   */
  public static void registerHandlers(
      NodeRuntime runtime, BiPredicate<NodeIdentity, NodeAddress> copyTest) throws IOException {
    MarkStore store = new MarkStore(runtime);
    Rpc rpc = runtime.getLane(Lane.Kind.CONTROL).rpc();
    rpc.registerHandler(
        StoreMark.class,
        (sender, request, reply) -> {
          StoredMark last = store.marks.get(sender.id());
          if (copyTest.test(
              sender,
              Objects.requireNonNullElse(last == null ? null : last.address(), sender.address()))) {
            throw new WulanException(
                503,
                "node_not_connected_exception",
                COPY_REFUSAL_REASON + sender.address() + " of " + sender.id());
          }
          store.storeMark(sender, request, reply);
        });
    rpc.registerHandler(
        RestoreMarks.class, (_, request, reply) -> store.restoreMarks(request, reply));
    rpc.registerHandler(
        ReadMark.class, (sender, _, reply) -> reply.onSuccess(store.getEarlierMark(sender)));
  }

  /** Returns whether a holder has refused a mark because its sender can be a copy of a voter. */
  static boolean isCopyRefusal(WulanException failure) {
    return failure.getFailure().reason().contains(COPY_REFUSAL_REASON);
  }

  private MarkStore(NodeRuntime runtime) throws IOException {
    this.runtime = runtime;
    register =
        new QuorumRegister<>(
            runtime,
            runtime.getLane(Lane.Kind.CONTROL).scheduler(),
            "marks",
            StoredMarks.class,
            runtime.getFormat()::getVersion,
            this::copyMarks);
    FrameFile.Content<StoredMarks> content = register.readRecords();
    StoredMarks stored =
        content.damaged() || content.records().isEmpty()
            ? new StoredMarks(new TreeMap<>(), !content.damaged())
            : content.records().getLast();
    marks = new TreeMap<>(stored.marks());
    complete = stored.complete();
    register.allocateFile(stored);
  }

  private StoredMarks copyMarks() {
    return new StoredMarks(new TreeMap<>(marks), complete);
  }

  private Mark getEarlierMark(NodeIdentity voter) {
    StoredMark mark = marks.get(voter.id());
    if (!complete && mark == null) {
      throw new WulanException(
          503, MARKS_LOST, "the mark of " + voter.id() + " was in a corrupt file");
    }
    return new Mark(
        runtime.getIdentity().id(),
        mark == null || mark.bootId() == voter.bootId() ? 0 : mark.sequence());
  }

  private void storeMark(NodeIdentity sender, StoreMark request, Callback<Mark> reply) {
    StoredMark highest =
        raiseMark(
            sender.id(), new StoredMark(request.sequence(), sender.bootId(), sender.address()));
    Mark mark = new Mark(runtime.getIdentity().id(), highest.sequence());
    register.awaitDurable(reply.onResult(_ -> reply.onSuccess(mark)));
  }

  private void restoreMarks(RestoreMarks request, Callback<Unit> reply) {
    request
        .sequences()
        .forEach((voterId, sequence) -> raiseMark(voterId, new StoredMark(sequence, 0, null)));
    register.awaitDurable(reply);
  }

  private StoredMark raiseMark(NodeId voterId, StoredMark mark) {
    return marks.merge(
        voterId,
        mark,
        (known, received) -> received.sequence() > known.sequence() ? received : known);
  }
}
