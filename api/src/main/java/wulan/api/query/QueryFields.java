package wulan.api.query;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import wulan.runtime.WildcardLimits;
import wulan.runtime.Wildcards;
import wulan.runtime.codec.RecordTrees;

/**
 * The fields that a query can read, whatever the mapping. It can include fields that are not read.
 *
 * @param patterns names and wildcard patterns
 */
public record QueryFields(Set<String> patterns) {
  /** The patterns below can take quadratic time, so a longer query string counts for all fields. */
  private static final int MAX_SCANNED_LENGTH = 4096;

  /** The field of a clause in a query string, or the argument of {@code _exists_}. */
  private static final Pattern NAMED_FIELD =
      Pattern.compile("_exists_:\\s*+([^\\s()]++)|([^\\s()+!:-][^\\s():]*+)\\s*+:");

  /** A query string whose clauses all name their field. */
  private static final Pattern QUALIFIED_CLAUSE =
      Pattern.compile(
          "[^\\s():]++:\\s*+(?:\"[^\"]*+\"|\\([^()]*+\\)|[\\[{][^\\]}]*+[\\]}]|[^\\s()]++)|\\b(?:AND|OR|NOT)\\b|[\\s()!&|+-]");

  /** A wildcard that can be a part of a clause's field in a query string. */
  private static final Pattern FIELD_WILDCARD = Pattern.compile("\\\\\\*|\\*\\s*+:");

  public static QueryFields collectFields(Query query) {
    Set<String> patterns = new TreeSet<>();
    List<Object> qualifiedMatches = new ArrayList<>();
    RecordTrees.containsRecord(
        query,
        part -> {
          switch (part) {
            case Query.Exists exists -> patterns.add(exists.field() + ".*");
            case Query.QueryString string
                when string.match().text().length() > MAX_SCANNED_LENGTH ->
                patterns.add("*");
            case Query.QueryString string -> {
              String text = string.match().text();
              NAMED_FIELD
                  .matcher(text)
                  .results()
                  .forEach(
                      result ->
                          patterns.add(
                              (result.group(1) != null ? result.group(1) + "*" : result.group(2))
                                  .replace("\\", "")));
              if (QUALIFIED_CLAUSE.matcher(text).replaceAll("").isEmpty()) {
                qualifiedMatches.add(string.match());
              }
            }
            case Query.MultiMatch match when !qualifiedMatches.remove(match) ->
                patterns.addAll(
                    (match.fields().isEmpty() ? Map.of("*", 1f) : match.fields()).keySet());
            default -> {}
          }
          return false;
        });
    RecordTrees.listComponents(query, "field").forEach(name -> patterns.add(name.toString()));
    return new QueryFields(patterns);
  }

  /** Applies {@link WildcardLimits} to a query that is compiled without a deadline. */
  public static void checkWildcardCount(Query query) {
    List<Collection<String>> patternLists = new ArrayList<>();
    RecordTrees.containsRecord(
        query,
        part -> {
          if (part instanceof Query.MultiMatch match) {
            patternLists.add(match.fields().keySet());
          } else if (part instanceof Query.MoreLikeThis similar) {
            patternLists.add(similar.fields());
          } else if (part instanceof Query.QueryString string) {
            patternLists.add(
                FIELD_WILDCARD
                    .matcher(string.match().text())
                    .results()
                    .limit(WildcardLimits.MAX_COUNT_PER_REQUEST + 1)
                    .map(_ -> "*")
                    .toList());
          }
          return false;
        });
    WildcardLimits.checkTotal("fields", patternLists);
  }

  /** A key of a {@code flat_object} is read from that field. */
  public boolean mayReadField(String path, String typeName) {
    return patterns.stream()
        .anyMatch(
            pattern ->
                Wildcards.matchesPattern(pattern, path)
                    || (typeName.equals("flat_object") && pattern.startsWith(path + ".")));
  }
}
