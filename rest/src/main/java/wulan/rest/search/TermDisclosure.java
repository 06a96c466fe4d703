package wulan.rest.search;

import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import wulan.api.aggregation.AggregationType;
import wulan.api.query.Fuzziness;
import wulan.api.query.MatchOptions;
import wulan.api.query.Query;
import wulan.api.search.FetchOptions;
import wulan.api.search.HitsRequest;
import wulan.api.search.SearchBody;
import wulan.api.search.SortKey;
import wulan.runtime.codec.RecordTrees;

/**
 * Detects searches whose response can depend on documents that an alias's filter excludes. It
 * inspects the parsed search, because a {@code wrapper} query encodes its part of the JSON, and it
 * visits every record, so that no position of a query can be omitted.
 */
final class TermDisclosure {
  /** A tilde after a quotation mark is the slop of a phrase. */
  private static final Pattern FUZZY_OPERATOR = Pattern.compile("(?<!\")~|\\\\\"~");

  /** Lucene's {@code SimpleQueryParser.PHRASE_OPERATOR}. */
  private static final int PHRASE_FLAG_BIT = 1 << 4;

  private static final String SEQ_NO = "_seq_no";

  /** An escape sequence of a query string, which can also spell the name of a field. */
  private static final Pattern ESCAPE = Pattern.compile("\\\\(?:u([0-9a-fA-F]{4}))?");

  private TermDisclosure() {}

  /**
   * Returns {@code body} with {@code _id} in place of the sort key {@code _doc}. Clients select
   * that key for any stable order, and its values are sequence numbers. A scroll that needs no
   * scores gets equal scores instead, which keep that order and spare it a comparison of IDs for
   * each page.
   */
  static SearchBody replaceDocOrder(SearchBody body, boolean isScroll) {
    HitsRequest hits = body.hits();
    if (hits.sort().stream().noneMatch(SortKey.Doc.class::isInstance)) {
      return body;
    }
    if (isScroll
        && hits.sort().equals(List.of(new SortKey.Doc(false)))
        && !hits.trackScores()
        && body.minScore() == null
        && body.aggregations().isEmpty()
        && body.composition() == null) {
      return body.withQuery(new Query.ConstantScore(body.query()))
          .withHits(new HitsRequest(hits.from(), hits.size(), List.of(), false, hits.fetch()));
    }
    List<SortKey> sort =
        hits.sort().stream()
            .map(
                key ->
                    key instanceof SortKey.Doc
                        ? SortKey.Field.createKey("_id", key.descending())
                        : key)
            .toList();
    return body.withHits(
        new HitsRequest(hits.from(), hits.size(), sort, hits.trackScores(), hits.fetch()));
  }

  static boolean revealsUnmatchedDocuments(SearchBody body) {
    return RecordTrees.containsRecord(body, part -> isDisclosure(part) || readsSeqNo(part));
  }

  /** The gaps between sequence numbers count the writes of the excluded documents. */
  private static boolean readsSeqNo(Record part) {
    return switch (part) {
      case SortKey.Doc _, SortKey.ShardDoc _ -> true;
      case FetchOptions fetch -> fetch.includeSeqNo();
      case FetchOptions.FormattedField field -> field.pattern().equals(SEQ_NO);
      case Query.QueryString query -> decodeEscapes(query.match().text()).contains(SEQ_NO);
      default -> RecordTrees.hasComponent(part, "field", SEQ_NO);
    };
  }

  private static String decodeEscapes(String queryString) {
    return ESCAPE
        .matcher(queryString)
        .replaceAll(
            escape ->
                escape.group(1) == null
                    ? ""
                    : Matcher.quoteReplacement(
                        Character.toString(Integer.parseInt(escape.group(1), 16))));
  }

  private static boolean isDisclosure(Record part) {
    return switch (part) {
      // These show terms: as buckets without documents, or in an explanation.
      case AggregationType.Terms terms -> terms.minDocCount() == 0;
      case HitsRequest hits -> hits.fetch().explain();
      // This evaluates its functions, which can fail, before the filter has excluded a document.
      case Query.FunctionScore score -> score.minScore() != null;
      case Query.ScriptScore score -> score.minScore() != null;
      // These select a limited number of terms from the whole shard.
      case Query.MoreLikeThis _ -> true;
      case Query.Prefix prefix -> limitsTerms(prefix.rewrite());
      case Query.Wildcard wildcard -> limitsTerms(wildcard.rewrite());
      case Query.Regexp regexp -> limitsTerms(regexp.rewrite());
      case Query.Fuzzy fuzzy -> limitsTerms(fuzzy.fuzziness());
      case MatchOptions options -> options.fuzziness() != null && limitsTerms(options.fuzziness());
      case Query.Match match -> match.type() == Query.MatchType.PHRASE_PREFIX;
      case Query.MultiMatch match -> match.type() == Query.MultiMatchType.PHRASE_PREFIX;
      case Query.QueryString query ->
          limitsTerms(query.rewrite()) || limitsTerms(query.match().text(), query.fuzziness());
      case Query.SimpleQueryString query ->
          hasPhraseFlag(query.flags())
              ? limitsTerms(query.match().text(), query.fuzziness())
              : limitsTerms(query.fuzziness()) && query.match().text().contains("~");
      default -> false;
    };
  }

  /** Without this flag, a quotation mark is a character of a term, which can be fuzzy. */
  private static boolean hasPhraseFlag(String flags) {
    return flags.matches("-?\\d{1,9}")
        ? (Integer.parseInt(flags) & PHRASE_FLAG_BIT) != 0
        : Arrays.stream(flags.split("\\|")).anyMatch(name -> name.matches("(?i)ALL|PHRASE|"));
  }

  private static boolean limitsTerms(@Nullable String rewrite) {
    return rewrite != null && !rewrite.equals("constant_score");
  }

  private static boolean limitsTerms(Fuzziness fuzziness) {
    return !"constant_score".equals(fuzziness.rewrite());
  }

  private static boolean limitsTerms(String queryString, Fuzziness fuzziness) {
    return limitsTerms(fuzziness) && FUZZY_OPERATOR.matcher(queryString).find();
  }
}
