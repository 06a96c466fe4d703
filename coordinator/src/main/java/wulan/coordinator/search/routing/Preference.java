package wulan.coordinator.search.routing;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import wulan.coordinator.search.SearchRequest;
import wulan.runtime.Wildcards;
import wulan.runtime.WulanException;
import wulan.runtime.codec.TypeId;
import wulan.state.node.NodeInfo;

/**
 * The {@code preference} parameter.
 *
 * @param shardNumbers the shards to search; empty for all
 * @param arguments the node patterns of the rule, or the string of {@link Rule#STICKY}
 */
public record Preference(List<Integer> shardNumbers, Rule rule, List<String> arguments) {
  public static final Preference NONE = new Preference(List.of(), Rule.NONE, List.of());

  /** Which copies are allowed or preferred. */
  public enum Rule {
    @TypeId(0)
    NONE,
    @TypeId(1)
    STICKY,
    @TypeId(2)
    PREFER_NODES,
    @TypeId(3)
    ONLY_NODES,
    @TypeId(4)
    LOCAL,
    @TypeId(5)
    ONLY_LOCAL,
    @TypeId(6)
    PRIMARY_FIRST,
    @TypeId(7)
    PRIMARY,
    @TypeId(8)
    REPLICA_FIRST,
    @TypeId(9)
    REPLICA,
    /** As {@link #STICKY}, but only while no candidate is congested. No client can request it. */
    @TypeId(10)
    BY_QUERY
  }

  /** Parses the parameter; an unknown value that starts with an underscore is a 400. */
  public static Preference parsePreference(@Nullable String text) {
    if (text == null || text.isEmpty()) {
      return NONE;
    } else if (!text.startsWith("_")) {
      return new Preference(List.of(), Rule.STICKY, List.of(text));
    } else if (text.startsWith("_shards:")) {
      String[] parts = text.substring("_shards:".length()).split("\\|", 2);
      if (!parts[0].matches("\\d{1,9}+(?:,\\d{1,9}+)*+")
          || (parts.length == 2 && parts[1].startsWith("_shards:"))) {
        throw WulanException.createIllegalArgument(
            "preference [_shards:] takes one list of shard numbers, but was [" + text + "]");
      }
      Preference rest = parsePreference(parts.length == 2 ? parts[1] : null);
      return new Preference(
          Arrays.stream(parts[0].split(",")).map(Integer::valueOf).toList(),
          rest.rule,
          rest.arguments);
    }
    int nameLength = text.contains(":") ? text.indexOf(':') + 1 : text.length();
    Rule rule =
        switch (text.substring(0, nameLength)) {
          case "_prefer_nodes:" -> Rule.PREFER_NODES;
          case "_only_nodes:" -> Rule.ONLY_NODES;
          case "_local" -> Rule.LOCAL;
          case "_only_local" -> Rule.ONLY_LOCAL;
          case "_primary_first" -> Rule.PRIMARY_FIRST;
          case "_primary" -> Rule.PRIMARY;
          case "_replica_first" -> Rule.REPLICA_FIRST;
          case "_replica" -> Rule.REPLICA;
          default -> throw WulanException.createIllegalArgument("no Preference for [" + text + "]");
        };
    return new Preference(List.of(), rule, List.of(text.substring(nameLength).split(",")));
  }

  /**
   * Returns the preference for a search. Each node has its own clusters of vectors, so two copies
   * can select different neighbors. The pages of a {@code knn} query therefore go to the same
   * copies, through any coordinating node, unless the client has chosen otherwise. All copies agree
   * on any other query.
   *
   * @param source as {@link SearchRequest#source}
   */
  public Preference adaptToSearch(@Nullable JsonNode source) {
    // The encoded query of a wrapper can be a knn query.
    if (rule != Rule.NONE
        || source == null
        || (source.findValue("knn") == null && source.findValue("wrapper") == null)) {
      return this;
    }
    // Unlike that of a record with an enum, the hash code of JSON is the same in every process.
    int hash = 31 * source.path("query").hashCode() + source.path("q").hashCode();
    return new Preference(shardNumbers, Rule.BY_QUERY, List.of(Integer.toString(hash)));
  }

  /**
   * Returns a number from 0 to 1 that is the same for each page of a query. A client's own sticky
   * choice gets 0, so that it does not depend on what a coordinator has observed.
   */
  public double drawTrafficFraction(RandomGenerator random) {
    return switch (rule) {
      case STICKY -> 0;
      case BY_QUERY -> new SplittableRandom(arguments.hashCode()).nextDouble();
      default -> random.nextDouble();
    };
  }

  /** Returns whether copies that {@link #matchesNode} refuses are excluded, not only tried last. */
  public boolean isExclusive() {
    return rule == Rule.ONLY_NODES
        || rule == Rule.ONLY_LOCAL
        || rule == Rule.PRIMARY
        || rule == Rule.REPLICA;
  }

  public boolean matchesNode(NodeInfo node, boolean local, boolean primary) {
    return switch (rule) {
      case NONE, STICKY, BY_QUERY -> true;
      case PREFER_NODES, ONLY_NODES ->
          Wildcards.matchesAny(arguments, node.name())
              || arguments.contains(node.getId().toString())
              || (local && arguments.contains("_local"));
      case LOCAL, ONLY_LOCAL -> local;
      case PRIMARY_FIRST, PRIMARY -> primary;
      case REPLICA_FIRST, REPLICA -> !primary;
    };
  }
}
