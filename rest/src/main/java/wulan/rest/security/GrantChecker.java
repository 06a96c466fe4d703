package wulan.rest.security;

import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import wulan.rest.http.Access;
import wulan.runtime.Wildcards;
import wulan.runtime.WulanException;
import wulan.state.ClusterState;
import wulan.state.Credential;
import wulan.state.index.Alias;
import wulan.state.index.IndexMetadata;
import wulan.state.index.IndexState;

/**
 * Checks requests against the grants of one credential, in one cluster state. A grant on a filtered
 * alias, without one on its index, covers only searches, because no other request applies the
 * filter.
 */
record GrantChecker(String name, Credential credential, ClusterState state) {
  /**
   * A requested wildcard is covered when a grant matches its text, since the grant then matches
   * every name that it can expand to. An exclusion after the first part only narrows the request.
   */
  void checkAccess(Access access, String indexExpression) {
    List<String> patterns = listPatterns(access);
    String[] parts = indexExpression.split(",", -1);
    for (int i = 0; i < parts.length; i++) {
      String part = parts[i].isEmpty() || parts[i].equals("_all") ? "*" : parts[i];
      boolean isExclusion = part.startsWith("-");
      if (isExclusion && i > 0) {
        continue;
      }
      if (!Wildcards.matchesAny(patterns, isExclusion ? "*" : part)) {
        throw createRefusal(
            "has no ["
                + getRole(access).name().toLowerCase(Locale.ROOT)
                + "] role on ["
                + part
                + "]");
      }
      String alias = access == Access.SEARCH ? null : findRestrictingAlias(patterns, part, access);
      if (alias != null && access == Access.ADMIN_OF_INDICES) {
        throw createRefusal("has no [admin] role on the index of the alias [" + alias + "]");
      }
      if (alias != null) {
        throw createRefusal(
            "is limited to the documents of the filtered alias ["
                + alias
                + "], and this request would not apply that filter; it needs a role on the alias's index");
      }
    }
  }

  private static Credential.Role getRole(Access access) {
    return switch (access) {
      case MONITOR -> Credential.Role.MONITOR;
      case SEARCH, READ -> Credential.Role.READ;
      case WRITE -> Credential.Role.WRITE;
      case ADMIN, ADMIN_OF_INDICES -> Credential.Role.ADMIN;
    };
  }

  private List<String> listPatterns(Access access) {
    return credential.grants().stream()
        .filter(grant -> grant.role().compareTo(getRole(access)) >= 0)
        .map(Credential.Grant::indexPattern)
        .toList();
  }

  /**
   * Returns an alias that {@code part} names, and whose index is outside the patterns but needs to
   * be within them.
   */
  private @Nullable String findRestrictingAlias(List<String> patterns, String part, Access access) {
    if (patterns.contains("*")) {
      return null;
    }
    Stream<String> aliases =
        part.contains("*")
            ? state.aliasIndices().keySet().stream()
                .filter(alias -> Wildcards.matchesAny(List.of(part), alias))
            : Stream.of(part);
    return aliases
        .filter(
            alias ->
                state.getAliasedIndices(alias).stream()
                    .map(IndexState::metadata)
                    .anyMatch(
                        index ->
                            (access == Access.ADMIN_OF_INDICES || hasFilter(index, alias))
                                && !Wildcards.matchesAny(patterns, index.name())))
        .findFirst()
        .orElse(null);
  }

  private static boolean hasFilter(IndexMetadata index, String aliasName) {
    Alias alias = index.aliases().get(aliasName);
    return alias != null && alias.filter() != null;
  }

  private WulanException createRefusal(String problem) {
    return new WulanException(403, "security_exception", "credential [" + name + "] " + problem);
  }
}
