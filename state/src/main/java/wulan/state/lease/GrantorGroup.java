package wulan.state.lease;

import java.util.List;
import wulan.runtime.Invariants;
import wulan.runtime.codec.TypeId;

/**
 * Nodes of which more than half can grant a state lease.
 *
 * @param createdVersion the first state version that has this group
 * @param replacedVersion the first state version in which nodes no longer use this group, or 0
 */
public record GrantorGroup(
    Kind kind, List<Grantor> members, long createdVersion, long replacedVersion) {
  /** A state has at most one current group of each kind. */
  public enum Kind {
    /** The voters of the Raft group. */
    @TypeId(1)
    VOTERS,
    /** Data nodes, which grant leases while the voters do not. */
    @TypeId(2)
    WITNESSES
  }

  public GrantorGroup {
    members = List.copyOf(members);
    Invariants.checkInvariant(
        !members.isEmpty() && members.stream().distinct().count() == members.size(),
        "members must be distinct and not empty, but was %s",
        members);
  }

  public boolean isCurrent() {
    return replacedVersion == 0;
  }

  public GrantorGroup withReplacedVersion(long version) {
    return new GrantorGroup(kind, members, createdVersion, version);
  }

  public GrantorGroup withMembers(List<Grantor> newMembers) {
    return new GrantorGroup(kind, newMembers, createdVersion, replacedVersion);
  }
}
