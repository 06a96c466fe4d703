package wulan.rest.indices;

import java.util.List;
import java.util.function.Function;
import wulan.rest.http.RestRequest;
import wulan.runtime.IndexUuid;
import wulan.runtime.Wildcards;
import wulan.runtime.WulanException;
import wulan.state.ClusterState;
import wulan.state.index.IndexOptions;
import wulan.state.index.IndexResolver;
import wulan.state.index.IndexState;
import wulan.state.settings.ClusterSettings;

/** Parses the request parameters that select indices. */
public final class IndexParameters {
  private IndexParameters() {}

  /** Reads {@code ignore_unavailable}, {@code allow_no_indices} and {@code expand_wildcards}. */
  public static IndexOptions parseOptions(RestRequest request, IndexOptions defaults) {
    request.getBoolean("ignore_throttled", true); // No index is throttled.
    IndexOptions options =
        new IndexOptions(
            request.getBoolean("ignore_unavailable", defaults.ignoreUnavailable()),
            request.getBoolean("allow_no_indices", defaults.allowNoIndices()),
            defaults.expandVisible(),
            defaults.expandHidden(),
            defaults.expandClosed());
    return request.getString("expand_wildcards") == null
        ? options
        : options.withExpandWildcards(request.getList("expand_wildcards"));
  }

  /** Reads the {@code index} expression and its options, to be resolved against a state later. */
  public static Function<ClusterState, List<IndexState>> parseIndices(
      RestRequest request, IndexOptions defaults) {
    List<String> expression = request.getList("index");
    IndexOptions options = parseOptions(request, defaults);
    return state -> IndexResolver.resolveIndices(state, expression, options);
  }

  /** As {@link #parseIndices}, for a request that changes the indices. */
  static Function<ClusterState, List<IndexState>> parseChangedIndices(
      RestRequest request, IndexOptions defaults) {
    List<String> expression = request.getList("index");
    IndexOptions options = parseOptions(request, defaults);
    return state -> IndexResolver.resolveChangedIndices(state, expression, options);
  }

  /** Matches {@code name} against wildcards, {@code _all} and exclusions. No patterns match all. */
  public static boolean matchName(List<String> patterns, String name) {
    return Wildcards.matchesExpression(patterns, name);
  }

  static List<IndexUuid> listUuids(List<IndexState> indices) {
    return indices.stream().map(index -> index.metadata().uuid()).toList();
  }

  /**
   * As {@link #checkDestructive}. Unless the setting is explicitly false, it also refuses an {@code
   * expression} that selects every index.
   */
  static void checkDeletion(ClusterState state, List<String> expression) {
    checkDestructive(state, expression);
    if (!ClusterSettings.DESTRUCTIVE_REQUIRES_NAME.isSet(state)
        && expression.stream().anyMatch(name -> name.matches("_all|\\*+"))
        && expression.stream().noneMatch(name -> name.startsWith("-"))) {
      throw WulanException.createIllegalArgument(
          "%s would delete every index; name the indices, use a narrower pattern, or set [%s] to false"
              .formatted(expression, ClusterSettings.DESTRUCTIVE_REQUIRES_NAME.key()));
    }
  }

  /** Throws a 400 if {@code expression} is more than names, and the cluster requires names. */
  static void checkDestructive(ClusterState state, List<String> expression) {
    if (ClusterSettings.DESTRUCTIVE_REQUIRES_NAME.getValue(state)
        && (expression.isEmpty()
            || expression.contains("_all")
            || expression.stream().anyMatch(Wildcards::isPattern))) {
      throw WulanException.createIllegalArgument(
          "Wildcard expressions or all indices are not allowed, because [%s] is true; name the indices instead of %s"
              .formatted(ClusterSettings.DESTRUCTIVE_REQUIRES_NAME.key(), expression));
    }
  }
}
