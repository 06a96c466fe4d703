package wulan.state.index;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import wulan.runtime.Wildcards;
import wulan.runtime.WulanException;
import wulan.state.ClusterState;

/** Evaluates one index expression from left to right. {@link IndexResolver} is its interface. */
final class IndexSelection {
  /** What the request does with the selected indices. */
  enum Purpose {
    READ,
    /** An exclusion that would leave its index selected is a 400. */
    CHANGE,
    /** As {@link #CHANGE}, but wildcards skip aliases, and naming an alias is a 400. */
    CHANGE_CONCRETE
  }

  private final ClusterState state;
  private final Map<String, Boolean> visibilityByAlias = new HashMap<>();
  private final IndexOptions options;
  private final Purpose purpose;

  /** For each selected index, the names that select it: its own, and those of its aliases. */
  private final SortedMap<String, Set<String>> namesByIndex = new TreeMap<>();

  /** The aliases that the expression has named without a wildcard. */
  private final Set<String> explicitAliases = new HashSet<>();

  /** The aliases that were named since the last exclusion; naming one again changes nothing. */
  private final Set<String> appliedAliases = new HashSet<>();

  private boolean wildcardSeen;

  IndexSelection(
      ClusterState state, List<String> expression, IndexOptions options, Purpose purpose) {
    this.state = state;
    this.options = options;
    this.purpose = purpose;
    boolean selectsAll = expression.isEmpty() || expression.equals(List.of("_all"));
    if (selectsAll || expression.equals(List.of("*"))) {
      addMatches("*", false);
    } else {
      expression.forEach(this::applyPart);
    }
    if (namesByIndex.isEmpty() && !options.allowNoIndices()) {
      throw IndexResolver.createIndexNotFound(selectsAll ? "_all" : String.join(",", expression));
    }
  }

  /** Returns the selected indices in name order. */
  List<IndexState> listIndices() {
    return namesByIndex.keySet().stream().map(this::getIndex).toList();
  }

  /** Returns the names that select {@code index}: its own, and those of its aliases. */
  Set<String> getSelectingNames(IndexState index) {
    return new TreeSet<>(requireNonNull(namesByIndex.get(index.metadata().name())));
  }

  private void applyPart(String part) {
    boolean excludes = part.startsWith("-");
    String name = excludes ? part.substring(1) : part;
    if (part.startsWith("_")) {
      throw IndexNames.createInvalidIndexName(part, "must not start with '_'.");
    } else if (name.startsWith("<") && name.endsWith(">")) {
      throw WulanException.createIllegalArgument(
          "date math in the index name [" + name + "] is not supported; send the resolved name");
    } else if (excludes && wildcardSeen) {
      removeMatches(name);
    } else if (Wildcards.isPattern(part)) {
      wildcardSeen = true;
      if (!addMatches(part, allowsAliases()) && !options.allowNoIndices()) {
        throw IndexResolver.createIndexNotFound(part);
      }
    } else if (checkExists(part)) {
      addName(part);
    }
    if (excludes && purpose != Purpose.READ) {
      checkExcluded(name);
    }
  }

  /** Returns false for a missing name that the options ignore, and throws for any other. */
  private boolean checkExists(String name) {
    boolean isAlias = state.aliasIndices().containsKey(name);
    if (state.getIndex(name) != null || (isAlias && allowsAliases())) {
      return true;
    } else if (options.ignoreUnavailable()) {
      return false;
    }
    throw isAlias
        ? WulanException.createIllegalArgument(
            "The provided expression ["
                + name
                + "] matches an alias, specify the corresponding concrete indices instead.")
        : IndexResolver.createIndexNotFound(name);
  }

  private void addName(String name) {
    IndexState namedIndex = state.getIndex(name);
    if (namedIndex != null) {
      selectIndex(namedIndex, name);
    } else if (appliedAliases.add(name)) {
      explicitAliases.add(name);
      state.getAliasedIndices(name).forEach(index -> selectIndex(index, name));
    }
  }

  /** Returns whether {@code pattern} matched an index. */
  private boolean addMatches(String pattern, boolean includeAliases) {
    boolean matched = false;
    for (IndexState index : state.indices().values()) {
      IndexMetadata metadata = index.metadata();
      if (!(IndexBlock.CLOSED.isSet(metadata) ? options.expandClosed() : options.expandVisible())) {
        continue;
      }
      if (matchesName(
          pattern, metadata.name(), IndexSettings.HIDDEN.getValue(metadata.settings()))) {
        selectIndex(index, metadata.name());
        matched = true;
      }
      for (Alias alias : metadata.aliases().values()) {
        if (includeAliases && matchesAlias(pattern, alias)) {
          selectIndex(index, alias.name());
          matched = true;
        }
      }
    }
    return matched;
  }

  /**
   * An exclusion removes the names that it matches. If it matches an index, or is a wildcard that
   * matches one of its aliases, only an alias that was named in full still selects that index.
   */
  private void removeMatches(String pattern) {
    if (pattern.isEmpty()) {
      throw IndexResolver.createIndexNotFound(pattern);
    }
    boolean isWildcard = Wildcards.isPattern(pattern);
    if (!isWildcard && !checkExists(pattern)) {
      return;
    }
    appliedAliases.clear();
    namesByIndex.forEach(
        (indexName, names) -> {
          names.removeIf(name -> Wildcards.matchesPattern(pattern, name));
          if (Wildcards.matchesPattern(pattern, indexName)
              || (isWildcard && allowsAliases() && hasMatchingAlias(indexName, pattern))) {
            names.retainAll(explicitAliases);
          }
        });
    namesByIndex.values().removeIf(Set::isEmpty);
  }

  private void checkExcluded(String pattern) {
    for (String indexName : namesByIndex.keySet()) {
      if (Wildcards.matchesPattern(pattern, indexName)
          || getIndex(indexName).metadata().aliases().keySet().stream()
              .anyMatch(alias -> Wildcards.matchesPattern(pattern, alias))) {
        throw WulanException.createIllegalArgument(
            "the exclusion [-%s] matches the index [%s] or one of its aliases, but would not exclude that index from this change; select with a wildcard, and then exclude [-%s]"
                .formatted(pattern, indexName, indexName));
      }
    }
  }

  private boolean hasMatchingAlias(String indexName, String pattern) {
    return getIndex(indexName).metadata().aliases().values().stream()
        .anyMatch(alias -> matchesAlias(pattern, alias));
  }

  /** An alias that is hidden on only some of its indices is visible on all, and so stays whole. */
  private boolean matchesAlias(String pattern, Alias alias) {
    return matchesName(pattern, alias.name(), alias.hidden())
        || (Wildcards.matchesPattern(pattern, alias.name())
            && visibilityByAlias.computeIfAbsent(
                alias.name(), name -> Alias.listHiddenFlags(state, name).contains(false)));
  }

  private boolean matchesName(String pattern, String name, @Nullable Boolean hidden) {
    return Wildcards.matchesPattern(pattern, name)
        && (!Boolean.TRUE.equals(hidden) || options.expandHidden() || pattern.startsWith("."));
  }

  private boolean allowsAliases() {
    return purpose != Purpose.CHANGE_CONCRETE;
  }

  private void selectIndex(IndexState index, String name) {
    namesByIndex.computeIfAbsent(index.metadata().name(), _ -> new HashSet<>()).add(name);
  }

  private IndexState getIndex(String name) {
    return requireNonNull(state.getIndex(name));
  }
}
