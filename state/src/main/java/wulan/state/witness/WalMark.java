package wulan.state.witness;

import wulan.runtime.NodeId;
import wulan.runtime.codec.Since;
import wulan.runtime.codec.TypeId;
import wulan.runtime.network.Message;
import wulan.runtime.network.Request;
import wulan.state.ClusterState;

/** The highest WAL position that one of the {@link WalWitnesses} has of a process, or 0. */
@Since(3)
@TypeId(8303)
public record WalMark(long walPosition) implements Message {
  /**
   * A state version. Its number can repeat in a later {@code generation}, after a rollback of the
   * masters.
   */
  public record Version(long generation, long number) implements Comparable<Version> {
    /** Returns {@code number} in the generation of {@code state}. */
    public static Version createVersion(ClusterState state, long number) {
      return new Version(state.lineage().position().generation(), number);
    }

    public boolean isReachedBy(ClusterState state) {
      return compareTo(createVersion(state, state.version())) <= 0;
    }

    @Override
    public int compareTo(Version other) {
      return generation != other.generation
          ? Long.compare(generation, other.generation)
          : Long.compare(number, other.number);
    }
  }

  /**
   * Stores a position of the sending process. The reply follows the fsync.
   *
   * @param witnessId any other node refuses the request
   * @param stateVersion a state version in which the sender has witnesses
   */
  @Since(3)
  @TypeId(8304)
  public record Store(NodeId witnessId, Version stateVersion, long walPosition)
      implements Request<WalMark> {}

  /**
   * Reads the mark of the process {@code bootId} of the sending node. That process can still run on
   * the original of a copied directory, so the witness first fsyncs a fence against its stores.
   *
   * @param witnessId any other node refuses the request
   * @param joinVersion the state version in which the sender has joined. The witness refuses each
   *     later {@link Store} of this node ID with a lower {@code stateVersion}
   */
  @Since(3)
  @TypeId(8305)
  public record Read(NodeId witnessId, long bootId, Version joinVersion)
      implements Request<WalMark> {}
}
