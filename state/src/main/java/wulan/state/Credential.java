package wulan.state;

import java.util.List;
import wulan.runtime.Wildcards;
import wulan.runtime.codec.Since;
import wulan.runtime.codec.TypeId;
import wulan.state.index.IndexMetadata;

/**
 * A user or API key. The secret itself is never stored.
 *
 * @param secretHash the SHA-256 of a generated 192-bit secret, in hexadecimal
 */
public record Credential(String secretHash, List<Grant> grants) {
  /** What a credential may do; each role includes those before it. */
  public enum Role {
    @TypeId(3)
    @Since(4)
    MONITOR,
    @TypeId(0)
    READ,
    @TypeId(1)
    WRITE,
    @TypeId(2)
    ADMIN
  }

  /** A role on the indices and aliases whose names match {@code indexPattern}. */
  public record Grant(Role role, String indexPattern) {}

  /** Returns whether a grant covers {@code index}, or one of its aliases that has no filter. */
  public boolean canReadAllDocuments(IndexMetadata index) {
    List<String> patterns =
        grants.stream()
            .filter(grant -> grant.role.compareTo(Role.READ) >= 0)
            .map(Grant::indexPattern)
            .toList();
    return Wildcards.matchesAny(patterns, index.name())
        || index.aliases().values().stream()
            .anyMatch(
                alias -> alias.filter() == null && Wildcards.matchesAny(patterns, alias.name()));
  }
}
