package wulan.state.lease;

import java.util.List;
import org.jspecify.annotations.Nullable;
import wulan.runtime.NodeIdentity;

/**
 * Every group from which some node can obtain a state lease.
 *
 * @param groups the current groups, and each replaced one until its replacement is acknowledged
 * @param legacyEndVersion the first version that has groups, until it is acknowledged, and
 *     otherwise 0. A node that lacks that version uses the 5 s lease of format version 3
 */
public record GrantorTable(List<GrantorGroup> groups, long legacyEndVersion) {
  /** The table of a cluster of format version 3. */
  public static final GrantorTable EMPTY = new GrantorTable(List.of(), 0);

  public GrantorTable {
    groups = List.copyOf(groups);
  }

  /** Returns whether a node that has applied this table uses the lease of format version 3. */
  public boolean isLegacy() {
    return groups.isEmpty();
  }

  /** Returns whether any node can still hold a lease of format version 3. */
  public boolean allowsLegacyLease() {
    return isLegacy() || legacyEndVersion != 0;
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

  /** Returns whether a group lists the node ID of {@code process} at another address. */
  public boolean listsOtherAddress(NodeIdentity process) {
    return groups.stream()
        .flatMap(group -> group.members().stream())
        .anyMatch(
            member ->
                member.id().equals(process.id()) && !member.address().equals(process.address()));
  }
}
