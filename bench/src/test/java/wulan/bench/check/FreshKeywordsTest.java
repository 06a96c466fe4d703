package wulan.bench.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.bench.check.SearchAnswer.Hit;
import wulan.bench.check.Violation.Reason;
import wulan.bench.workload.Dataset;
import wulan.bench.workload.Filter;
import wulan.bench.workload.FreshnessDecay;
import wulan.bench.workload.Listing;
import wulan.bench.workload.OperationKind;
import wulan.bench.workload.Partition;
import wulan.bench.workload.Query;
import wulan.bench.workload.Sort;
import wulan.bench.workload.Traffic;

/** Tests the request and the checks of a keyword search with a freshness decay. */
class FreshKeywordsTest {
  private static final int LISTING_COUNT = 4000;
  private static final double TEXT_SCORE = 5;
  private static final Instant LOAD_END = Instant.parse("2025-01-01T00:00:00Z");
  private static final FreshnessDecay DECAY =
      new FreshnessDecay(LOAD_END.plusSeconds(1000).toEpochMilli());
  private static final Query QUERY =
      new Query(
          OperationKind.FRESH_KEYWORDS,
          0,
          List.of(
              new Filter.Term(Filter.KeywordField.STATUS, Listing.ACTIVE),
              new Filter.Keywords(List.of("murah"), false)),
          new Sort.FreshRelevance(DECAY, 140),
          0);

  private final Model model =
      new Model(
          new Dataset(1, "test-", 1, 1, LISTING_COUNT),
          new Partition(LISTING_COUNT, 0, 1),
          Duration.ofSeconds(3));
  private final List<Listing> listings =
      IntStream.range(0, LISTING_COUNT)
          .mapToObj(model.getIndex(0)::getAcknowledgedListing)
          .toList();

  @Test
  void wrapsTheKeywordSearchInAFunctionScore() {
    assertThat(QUERY.formatJson(false))
        .isEqualTo(
            """
            {"query":{"function_score":{"query":{"bool":{"must":[{"multi_match":{"query":"murah",\
            "fields":["title^3","description"]}}],"filter":[{"term":{"status":"active"}}]}},\
            "exp":{"bumped_at":{"origin":"1735690600000","offset":"1000000ms","scale":"7d"}}}},\
            "size":20}""");
  }

  @ParameterizedTest
  @ValueSource(strings = {"2026-01-01T00:00:00Z", "2035-06-01T00:00:00Z"})
  void computesTheSameFactorsOnAnyDate(Instant now) {
    FreshnessDecay decay = new FreshnessDecay(now.toEpochMilli());
    assertThat(decay.computeFactor(createListing(now.minusSeconds(60)))).isOne();
    assertThat(decay.computeFactor(createListing(now.plusSeconds(60)))).isOne();
    assertThat(decay.computeFactor(createListing(LOAD_END.minus(Duration.ofDays(14)))))
        .isCloseTo(0.25, within(1e-6));
  }

  @Test
  void acceptsTheRightAnswer() {
    SearchAnswer answer = createAnswer(FreshKeywordsTest::computeScore);
    assertThat(checkSearch(answer)).isNull();
    assertThat(compareExactly(answer)).isNull();
  }

  @Test
  void rejectsScoresWithoutTheDecay() {
    assertThat(checkSearch(createAnswer(_ -> TEXT_SCORE)))
        .returns(Reason.WRONG_ORDER, Violation::reason)
        .extracting(Violation::description)
        .asString()
        .contains("above 0 and at most");
  }

  @Test
  void rejectsZeroScores() {
    assertThat(checkSearch(createAnswer(_ -> 0)).reason()).isEqualTo(Reason.WRONG_ORDER);
  }

  @Test
  void rejectsHitsOutOfOrder() {
    SearchAnswer answer = createAnswer(FreshKeywordsTest::computeScore);
    Collections.swap(answer.hits, 2, 15);
    assertThat(checkSearch(answer).reason()).isEqualTo(Reason.WRONG_ORDER);
  }

  @Test
  void exactComparisonRejectsTotalThatOmitsAListing() {
    SearchAnswer answer = createAnswer(FreshKeywordsTest::computeScore);
    answer.totalHitCount--;
    assertThat(compareExactly(answer).reason()).isEqualTo(Reason.WRONG_COUNT);
  }

  @Test
  void appendsFreshQueriesToTheFinalSampleOnlyOnRequest() {
    FinalVerifier verifier = new FinalVerifier(null, model, _ -> {});
    Traffic traffic = Traffic.parseMix("0:1", 1, false);
    List<Query> plainQueries = verifier.sampleQueries(0, traffic);
    List<Query> queries = verifier.sampleQueries(0, traffic.withQueryOptions(25, false));
    assertThat(queries.subList(0, 23)).isEqualTo(plainQueries);
    assertThat(queries.subList(23, queries.size()))
        .hasSize(3)
        .allMatch(query -> query.sort() instanceof Sort.FreshRelevance);
  }

  private static double computeScore(Listing listing) {
    return TEXT_SCORE * DECAY.computeFactor(listing);
  }

  private Listing createListing(Instant bumpTime) {
    return model.getGenerator().generateListing(0, 0, 0, (int) bumpTime.getEpochSecond());
  }

  private SearchAnswer createAnswer(ToDoubleFunction<Listing> scorer) {
    List<Listing> matches = listings.stream().filter(QUERY::mayMatch).toList();
    SearchAnswer answer = new SearchAnswer();
    answer.totalShardCount = 1;
    answer.successfulShardCount = 1;
    answer.totalHitCount = matches.size();
    answer.isTotalExact = true;
    matches.stream()
        .map(listing -> new Hit("" + listing.id(), listing, scorer.applyAsDouble(listing)))
        .sorted(Comparator.comparingDouble(Hit::sortValue).reversed())
        .limit(Query.PAGE_SIZE)
        .forEach(answer.hits::add);
    return answer;
  }

  private Violation checkSearch(SearchAnswer answer) {
    return new AnswerChecker(model).checkSearch(QUERY, answer, 0);
  }

  private Violation compareExactly(SearchAnswer answer) {
    ExpectedAnswer expected = new ExpectedAnswer(QUERY);
    listings.forEach(expected::addListing);
    return expected.compareWith(answer);
  }
}
