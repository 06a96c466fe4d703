package wulan.state;

import java.util.ArrayList;
import java.util.List;

/**
 * The leaderships that committed a cluster state, which identify its history. Masters whose disks
 * were restored reuse versions and terms, but they continue under a new leadership ID.
 *
 * @param earlierPositions the last position of each recent leadership before the current, in order
 */
public record StateLineage(List<Position> earlierPositions, Position position) {
  public static final StateLineage EMPTY = new StateLineage(List.of(), Position.START);

  private static final int MAX_LEADERSHIP_COUNT = 1024;

  /**
   * A point in the history of the cluster state.
   *
   * @param generation grows whenever an operator accepts the loss of committed versions
   * @param leadershipId random for each elected master, or 0 for one that did not choose an ID
   * @param version the latest version that changed the state
   */
  public record Position(long generation, long leadershipId, long version) {
    public static final Position START = new Position(0, 0, 0);
  }

  /** Returns whether this history passes through {@code other}, or is too long to tell. */
  public boolean containsPosition(Position other) {
    if (other.leadershipId == 0 || other.leadershipId == position.leadershipId) {
      return other.leadershipId == 0 || other.version <= position.version;
    }
    for (Position end : earlierPositions.reversed()) {
      if (end.leadershipId == other.leadershipId) {
        return other.version <= end.version;
      }
    }
    return earlierPositions.size() == MAX_LEADERSHIP_COUNT
        && other.version < earlierPositions.getFirst().version;
  }

  /** Returns whether this history has {@code applied}, or an operator has accepted its loss. */
  public boolean admitsPosition(Position applied) {
    return applied.generation < position.generation || containsPosition(applied);
  }

  /**
   * Returns whether {@code version} precedes the latest rollback that an operator has accepted, or
   * the history is too long to tell. The lost versions can have built on such a version.
   */
  public boolean precedesRollback(long version) {
    if (position.generation == 0) {
      return false;
    }
    return earlierPositions.reversed().stream()
        .filter(end -> end.generation < position.generation)
        .findFirst()
        .or(() -> earlierPositions.stream().findFirst())
        .map(end -> version <= end.version)
        .orElse(true);
  }

  StateLineage startLeadership(long leadershipId) {
    List<Position> positions = new ArrayList<>(earlierPositions);
    positions.add(position);
    if (positions.size() > MAX_LEADERSHIP_COUNT) {
      positions.removeFirst();
    }
    return new StateLineage(
        List.copyOf(positions), new Position(position.generation, leadershipId, position.version));
  }

  StateLineage advancePosition(long generation, long version) {
    return new StateLineage(
        earlierPositions, new Position(generation, position.leadershipId, version));
  }
}
