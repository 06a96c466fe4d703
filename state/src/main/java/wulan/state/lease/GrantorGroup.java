package wulan.state.lease;

import java.util.List;
import org.jspecify.annotations.Nullable;
import wulan.runtime.Invariants;
import wulan.runtime.NodeId;
import wulan.runtime.codec.Since;
import wulan.runtime.codec.TypeId;

/**
 * Nodes of which more than half can grant a state lease.
 *
 * @param createdVersion the first state version that has this group
 * @param replacedVersion the first state version in which nodes no longer use this group, or 0
 * @param largeQuorum how many witnesses must have confirmed a round or be open if no voter has
 *     confirmed it, or 0 if a majority always suffices
 * @param minorityIds the witnesses outside a zone or host that has over half of them, of which one
 *     must have confirmed a round or be open; or none if that is not needed
 * @param mandatoryId a witness that must confirm each round even if it is open, or null
 */
public record GrantorGroup(
    Kind kind,
    List<Grantor> members,
    long createdVersion,
    long replacedVersion,
    @Since(5) int largeQuorum,
    @Since(5) List<NodeId> minorityIds,
    @Since(5) @Nullable NodeId mandatoryId) {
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
    minorityIds = List.copyOf(minorityIds);
    Invariants.checkInvariant(
        !members.isEmpty() && members.stream().distinct().count() == members.size(),
        "members must be distinct and not empty, but was %s",
        members);
  }

  /** Creates a group of which a majority always suffices. */
  public GrantorGroup(Kind kind, List<Grantor> members, long createdVersion, long replacedVersion) {
    this(kind, members, createdVersion, replacedVersion, 0, List.of(), null);
  }

  /** Returns whether a witness that reports {@code openedVersion} is open for this group. */
  public boolean isOpenedBy(long openedVersion) {
    return openedVersion >= createdVersion;
  }

  /** Returns whether fewer than half of the members can acknowledge a version while closed. */
  public boolean hasClosedQuorum() {
    return largeQuorum > 0 || !minorityIds.isEmpty();
  }

  public List<Grantor> listMinority() {
    return members.stream().filter(member -> minorityIds.contains(member.id())).toList();
  }

  public @Nullable Grantor findMandatoryWitness() {
    return mandatoryId == null
        ? null
        : members.stream().filter(member -> member.id().equals(mandatoryId)).findAny().orElse(null);
  }

  public boolean isCurrent() {
    return replacedVersion == 0;
  }

  public GrantorGroup withReplacedVersion(long version) {
    return new GrantorGroup(
        kind, members, createdVersion, version, largeQuorum, minorityIds, mandatoryId);
  }

  public GrantorGroup withMembers(List<Grantor> newMembers) {
    return new GrantorGroup(
        kind, newMembers, createdVersion, replacedVersion, largeQuorum, minorityIds, mandatoryId);
  }
}
