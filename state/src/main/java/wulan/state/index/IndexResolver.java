package wulan.state.index;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import wulan.runtime.Failure;
import wulan.runtime.WulanException;
import wulan.state.ClusterState;
import wulan.state.index.IndexSelection.Purpose;

/** Resolves index expressions: names, aliases, wildcards, exclusions and {@code _all}. */
public final class IndexResolver {
  public static final String INDEX_NOT_FOUND = "index_not_found_exception";

  /**
   * An index to search.
   *
   * @param filters alias filters of which a hit must match at least one; empty if unfiltered
   * @param routingValues the routing values whose shards are searched; null for all shards
   */
  public record SearchTarget(
      IndexState index, List<JsonNode> filters, @Nullable List<String> routingValues) {}

  /** The index of a single-document request, with the routing value of the request or alias. */
  public record DocumentTarget(IndexState index, @Nullable String routing) {}

  private IndexResolver() {}

  /** Returns the 404 for a missing index or alias. */
  public static WulanException createIndexNotFound(String name) {
    return new Failure(404, INDEX_NOT_FOUND, "no such index [" + name + "]")
        .withDetail("index", name)
        .withDetail("resource.id", name)
        .withDetail("resource.type", "index_or_alias")
        .withDetail("index_uuid", "_na_")
        .toException();
  }

  /** Returns the indices of {@code expression} in name order. An empty expression means all. */
  public static List<IndexState> resolveIndices(
      ClusterState state, List<String> expression, IndexOptions options) {
    return new IndexSelection(state, expression, options, Purpose.READ).listIndices();
  }

  /**
   * As {@link #resolveIndices}, for a request that changes the indices or their documents. An
   * exclusion that matches an index or one of its aliases, but leaves it selected, is a 400.
   */
  public static List<IndexState> resolveChangedIndices(
      ClusterState state, List<String> expression, IndexOptions options) {
    return new IndexSelection(state, expression, options, Purpose.CHANGE).listIndices();
  }

  /**
   * As {@link #resolveChangedIndices}, but wildcards skip aliases, and naming an alias is a 400.
   */
  public static List<IndexState> resolveConcreteIndices(
      ClusterState state, List<String> expression, IndexOptions options) {
    return new IndexSelection(state, expression, options, Purpose.CHANGE_CONCRETE).listIndices();
  }

  /**
   * Returns the indices of {@code expression} in name order, with the filters and routing of the
   * aliases that name them. {@code routingValues} are those of the request; empty for none. An
   * index is left out if its aliases' search routing excludes all of them.
   */
  public static List<SearchTarget> resolveSearchTargets(
      ClusterState state,
      List<String> expression,
      IndexOptions options,
      List<String> routingValues) {
    List<String> requestRouting = routingValues.isEmpty() ? null : routingValues;
    IndexState namedIndex = expression.size() == 1 ? state.getIndex(expression.getFirst()) : null;
    if (namedIndex != null) {
      return admitSearch(namedIndex, options)
          ? List.of(new SearchTarget(namedIndex, List.of(), requestRouting))
          : List.of();
    }
    List<SearchTarget> targets =
        resolveAliasRestrictions(state, expression, options, routingValues);
    targets.removeIf(
        target ->
            !admitSearch(target.index(), options)
                || (target.routingValues() != null && target.routingValues().isEmpty()));
    return targets;
  }

  /** As {@link #resolveSearchTargets}, but checks no block and leaves out no index. */
  public static List<SearchTarget> resolveAliasRestrictions(
      ClusterState state,
      List<String> expression,
      IndexOptions options,
      List<String> routingValues) {
    List<String> requestRouting = routingValues.isEmpty() ? null : routingValues;
    IndexSelection selection = new IndexSelection(state, expression, options, Purpose.READ);
    List<SearchTarget> targets = new ArrayList<>();
    for (IndexState index : selection.listIndices()) {
      Set<String> names = selection.getSelectingNames(index);
      targets.add(
          names.contains(index.metadata().name())
              ? new SearchTarget(index, List.of(), requestRouting)
              : combineAliases(index, names, requestRouting));
    }
    return targets;
  }

  /**
   * Returns the index that a write to {@code name} goes to, or null if there is no such index or
   * alias. An alias without a write index, or one that contradicts {@code routing}, is a 400.
   */
  public static @Nullable DocumentTarget findWriteTarget(
      ClusterState state, String name, @Nullable String routing) {
    IndexState namedIndex = state.getIndex(name);
    if (namedIndex != null) {
      return new DocumentTarget(namedIndex, routing);
    }
    List<IndexState> indices = state.getAliasedIndices(name);
    if (indices.isEmpty()) {
      return null;
    }
    for (IndexState index : indices) {
      Alias alias = requireNonNull(index.metadata().aliases().get(name));
      if (isWriteIndex(alias, indices.size())) {
        return applyIndexRouting(index, alias, routing);
      }
    }
    throw WulanException.createIllegalArgument(
        "no write index is defined for alias ["
            + name
            + "]. The write index may be explicitly disabled using is_write_index=false or the alias points to multiple indices without one being designated as a write index");
  }

  /** Returns whether a write to {@code name} goes to {@code index}. */
  public static boolean isWriteTarget(ClusterState state, String name, IndexState index) {
    Alias alias = index.metadata().aliases().get(name);
    return alias == null
        ? index.metadata().name().equals(name)
        : isWriteIndex(alias, state.getAliasedIndices(name).size());
  }

  private static boolean isWriteIndex(Alias alias, int indexCount) {
    return Objects.requireNonNullElse(alias.writeIndex(), indexCount == 1);
  }

  /** Returns the index of a get. A missing name is a 404, an alias of several indices a 400. */
  public static DocumentTarget resolveReadTarget(
      ClusterState state, String name, @Nullable String routing) {
    IndexState namedIndex = state.getIndex(name);
    if (namedIndex != null) {
      return new DocumentTarget(namedIndex, routing);
    }
    List<IndexState> indices = state.getAliasedIndices(name);
    if (indices.isEmpty()) {
      throw createIndexNotFound(name);
    }
    if (indices.size() > 1) {
      throw WulanException.createIllegalArgument(
          "alias ["
              + name
              + "] has more than one index associated with it "
              + indices.stream().map(index -> index.metadata().name()).sorted().toList()
              + ", can't execute a single index op");
    }
    IndexState index = indices.getFirst();
    return applyIndexRouting(index, requireNonNull(index.metadata().aliases().get(name)), routing);
  }

  /**
   * Returns false for a closed index that {@code options} ignore; throws for any other that cannot
   * be read.
   */
  private static boolean admitSearch(IndexState index, IndexOptions options) {
    if (options.ignoreUnavailable() && IndexBlock.CLOSED.isSet(index.metadata())) {
      return false;
    }
    IndexBlock.checkReadable(index.metadata());
    return true;
  }

  private static DocumentTarget applyIndexRouting(
      IndexState index, Alias alias, @Nullable String routing) {
    if (alias.indexRouting() == null) {
      return new DocumentTarget(index, routing);
    }
    if (routing != null && !routing.equals(alias.indexRouting())) {
      throw WulanException.createIllegalArgument(
          "Alias [%s] has index routing [%s], but the request has routing [%s]"
              .formatted(alias.name(), alias.indexRouting(), routing));
    }
    return new DocumentTarget(index, alias.indexRouting());
  }

  private static SearchTarget combineAliases(
      IndexState index, Set<String> names, @Nullable List<String> requestRouting) {
    List<JsonNode> filters = new ArrayList<>();
    Set<String> aliasRouting = new TreeSet<>();
    boolean unfiltered = false;
    boolean unrouted = false;
    for (Alias alias : index.metadata().aliases().values()) {
      if (!names.contains(alias.name())) {
        continue;
      }
      if (alias.filter() == null) {
        unfiltered = true;
      } else {
        filters.add(alias.filter());
      }
      if (alias.searchRouting() == null) {
        unrouted = true;
      } else {
        aliasRouting.addAll(Arrays.asList(alias.searchRouting().split(",")));
      }
    }
    if (requestRouting != null) {
      aliasRouting.retainAll(requestRouting);
    }
    return new SearchTarget(
        index,
        unfiltered ? List.of() : filters,
        unrouted ? requestRouting : List.copyOf(aliasRouting));
  }
}
