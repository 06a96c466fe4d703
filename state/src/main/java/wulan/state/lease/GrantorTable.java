package wulan.state.lease;

import java.util.List;
import org.jspecify.annotations.Nullable;
import wulan.runtime.NodeId;
import wulan.runtime.NodeIdentity;

/**
 * Every group from which some node can obtain a state lease.
 *
 * @param groups the current groups, and each replaced one until its replacement is acknowledged
 * @param legacyEndVersion read only by release 0.4.0, and written as 0
 */
public record GrantorTable(List<GrantorGroup> groups, long legacyEndVersion) {
  /** The table before the first version that a master of format version 4 or later commits. */
  public static final GrantorTable EMPTY = new GrantorTable(List.of(), 0);

  public GrantorTable {
    groups = List.copyOf(groups);
  }

  public boolean isEmpty() {
    return groups.isEmpty();
  }

  public @Nullable GrantorGroup findCurrentGroup(GrantorGroup.Kind kind) {
    for (GrantorGroup group : groups) {
      if (group.kind() == kind && group.isCurrent()) {
        return group;
      }
    }
    return null;
  }

  /** Returns the members of the current group of {@code kind}, or none. */
  public List<Grantor> listCurrentMembers(GrantorGroup.Kind kind) {
    GrantorGroup group = findCurrentGroup(kind);
    return group == null ? List.of() : group.members();
  }

  public boolean listsNode(NodeId nodeId) {
    return groups.stream()
        .flatMap(group -> group.members().stream())
        .anyMatch(member -> member.id().equals(nodeId));
  }

  /** Returns whether a group lists the node ID of {@code process} at another address. */
  public boolean listsOtherAddress(NodeIdentity process) {
    return groups.stream()
        .flatMap(group -> group.members().stream())
        .anyMatch(
            member ->
                member.id().equals(process.id()) && !member.address().equals(process.address()));
  }
}
