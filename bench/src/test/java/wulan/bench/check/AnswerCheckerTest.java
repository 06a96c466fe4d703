package wulan.bench.check;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import wulan.bench.check.Violation.Reason;
import wulan.bench.workload.Dataset;
import wulan.bench.workload.Facet;
import wulan.bench.workload.Filter;
import wulan.bench.workload.Filter.KeywordField;
import wulan.bench.workload.Listing;
import wulan.bench.workload.OperationKind;
import wulan.bench.workload.Partition;
import wulan.bench.workload.Query;
import wulan.bench.workload.Sort;
import wulan.bench.workload.Write;

class AnswerCheckerTest {
  private static final Dataset DATASET = new Dataset(1, "test-", 1, 2, 200);
  private static final Query QUERY =
      new Query(
          OperationKind.FACETS,
          0,
          List.of(new Filter.Term(KeywordField.CITY, "jakarta")),
          new Sort.Cheapest(),
          0);

  private final Model model = createModel();
  private final IndexModel index = model.getIndex(0);
  private final AnswerChecker checker = new AnswerChecker(model);
  private final List<Listing> listings =
      IntStream.range(0, 400).mapToObj(index::getAcknowledgedListing).toList();
  private final List<Listing> matches =
      listings.stream()
          .filter(QUERY::mayMatch)
          .sorted(Comparator.comparingLong(Listing::price))
          .toList();
  private final List<Listing> page = new ArrayList<>(matches.subList(0, Query.PAGE_SIZE));

  @Test
  void acceptsTheRightAnswer() throws IOException {
    assertThat(checkSearch(formatResponse(), 0)).isNull();
    assertThat(compareExactly(formatResponse())).isNull();
  }

  @Test
  void rejectsMissingShardThatIsNotReportedAsFailed() throws IOException {
    String response = formatResponse().replace("\"successful\":2", "\"successful\":1");
    assertThat(checkSearch(response, 0)).isEqualTo(Reason.SHARD_ACCOUNTING);
    assertThat(checkSearch(response.replace("\"failed\":0", "\"failed\":1"), 0)).isNull();
  }

  @Test
  void rejectsHitOutsideTheFilter() throws IOException {
    page.set(
        0, listings.stream().filter(listing -> !QUERY.mayMatch(listing)).findFirst().orElseThrow());
    assertThat(checkSearch(formatResponse(), 0)).isEqualTo(Reason.FILTER_MISMATCH);
  }

  @Test
  void rejectsHitsOutOfOrder() throws IOException {
    Collections.swap(page, 2, 15);
    assertThat(checkSearch(formatResponse(), 0)).isEqualTo(Reason.WRONG_ORDER);
  }

  @Test
  void rejectsSortValueThatDiffersFromTheSource() throws IOException {
    String response =
        formatResponse().replace("\"sort\":[" + page.getFirst().price(), "\"sort\":[1");
    assertThat(checkSearch(response, 0)).isEqualTo(Reason.WRONG_ORDER);
  }

  @Test
  void rejectsRepeatedHitAndShortPage() throws IOException {
    page.set(1, page.getFirst());
    assertThat(checkSearch(formatResponse(), 0)).isEqualTo(Reason.WRONG_COUNT);
    page.remove(1);
    assertThat(checkSearch(formatResponse(), 0)).isEqualTo(Reason.WRONG_COUNT);
  }

  @Test
  void rejectsChangedContent() throws IOException {
    String response = formatResponse().replace(page.getLast().title(), "lain");
    assertThat(checkSearch(response, 0)).isEqualTo(Reason.WRONG_CONTENT);
  }

  @Test
  void acceptsPendingRevisionUntilItsWriteIsRejected() throws IOException {
    int position = findPositionOfNextBump();
    Write write = index.beginEdit(page.get(position).id(), 5);
    page.set(position, write.listing());
    assertThat(checkSearch(formatResponse(), 0)).isNull();
    index.cancelWrite(write.listing().id());
    assertThat(checkSearch(formatResponse(), 0)).isEqualTo(Reason.UNWRITTEN_REVISION);
  }

  @Test
  void rejectsReplacedHitOnlyAfterTheVisibilityBound() throws IOException {
    index.acknowledgeWrite(index.beginEdit(page.getFirst().id(), 5).listing(), 1000);
    assertThat(checkSearch(formatResponse(), 4001)).isEqualTo(Reason.STALE_HIT);
    assertThat(checkSearch(formatResponse(), 4000)).isNull();
  }

  @Test
  void rejectsEveryReplacedHitIfWritesAreImmediatelyVisible() throws IOException {
    model.requireImmediateVisibility();
    index.acknowledgeWrite(index.beginEdit(page.getFirst().id(), 5).listing(), 1000);
    assertThat(checkSearch(formatResponse(), 1001)).isEqualTo(Reason.STALE_HIT);
    assertThat(checkSearch(formatResponse(), 1000)).isNull();
  }

  @Test
  void rejectsGetThatMissesAnAcknowledgedWrite() {
    Listing loaded = page.get(findPositionOfNextBump());
    Listing bumped = index.beginEdit(loaded.id(), 5).listing();
    assertThat(checker.checkGet(0, loaded.id(), 0, loaded)).isNull();
    assertThat(checker.checkGet(0, loaded.id(), 0, bumped)).isNull();
    index.acknowledgeWrite(bumped, 0);
    assertThat(checker.checkGet(0, loaded.id(), 1, loaded).reason()).isEqualTo(Reason.STALE_READ);
    assertThat(checker.checkGet(0, loaded.id(), 1, null).reason()).isEqualTo(Reason.STALE_READ);
    assertThat(checker.checkGet(0, loaded.id(), 1, page.getLast()).reason())
        .isEqualTo(Reason.STALE_READ);
  }

  @Test
  void rejectsGetThatReturnsAnotherListing() {
    assertThat(checker.checkGet(0, 1, 0, listings.get(2)).reason()).isEqualTo(Reason.WRONG_CONTENT);
  }

  @Test
  void exactComparisonRejectsOmittedHit() throws IOException {
    page.removeFirst();
    page.add(matches.get(Query.PAGE_SIZE));
    assertThat(checkSearch(formatResponse(), 0)).isNull();
    assertThat(compareExactly(formatResponse())).isEqualTo(Reason.WRONG_ORDER);
  }

  @Test
  void exactComparisonRejectsWrongTotalAndFacet() throws IOException {
    assertThat(compareExactly(formatResponse().replace("\"value\":", "\"value\":1")))
        .isEqualTo(Reason.WRONG_COUNT);
    assertThat(compareExactly(formatResponse().replace("\"key\":\"low\"", "\"key\":\"other\"")))
        .isEqualTo(Reason.WRONG_COUNT);
  }

  @Test
  void doesNotWriteListingWithPendingWrite() {
    assertThat(index.beginEdit(399, 5).listing().id()).isEqualTo(399);
    Write next = index.beginEdit(399, 5);
    assertThat(next.listing().id()).isZero();
    assertThat(next.kind()).isNotEqualTo(OperationKind.CREATE);
  }

  @Test
  void restoresSavedModel(@TempDir Path directory) throws IOException {
    Listing created = index.beginCreate(5).listing();
    index.acknowledgeWrite(created, 0);
    index.beginEdit(3, 6);
    model.saveState(directory.resolve("model"));
    Model restored = createModel();
    restored.restoreState(directory.resolve("model"));
    assertThat(restored.getIndex(0).getAcknowledgedListing(400)).isEqualTo(created);
    assertThat(restored.getIndex(0).getIssuedRevision(3)).isEqualTo(1);
    assertThat(restored.getIndex(0).getAcknowledgedRevision(3)).isZero();
  }

  private static Model createModel() {
    return new Model(DATASET, new Partition(400, 0, 1), Duration.ofSeconds(3));
  }

  private int findPositionOfNextBump() {
    return IntStream.range(0, page.size())
        .filter(
            position ->
                model.getGenerator().getWriteKind(0, page.get(position).id(), 1)
                    == OperationKind.BUMP)
        .findFirst()
        .orElseThrow();
  }

  private Reason checkSearch(String response, int startMillis) throws IOException {
    Violation violation =
        checker.checkSearch(
            QUERY, ResponseParser.parseSearch(response.getBytes(UTF_8)), startMillis);
    return violation == null ? null : violation.reason();
  }

  private Reason compareExactly(String response) throws IOException {
    ExpectedAnswer expected = new ExpectedAnswer(QUERY);
    listings.forEach(expected::addListing);
    Violation violation =
        expected.compareWith(ResponseParser.parseSearch(response.getBytes(UTF_8)));
    return violation == null ? null : violation.reason();
  }

  private String formatResponse() {
    String hits =
        page.stream()
            .map(
                listing ->
                    "{\"_id\":\"%d\",\"_score\":null,\"_source\":%s,\"sort\":[%d]}"
                        .formatted(
                            listing.id(), listing.appendJson(new StringBuilder()), listing.price()))
            .collect(Collectors.joining(","));
    String facets =
        List.of(Facet.values()).stream().map(this::formatFacet).collect(Collectors.joining(","));
    return """
        {"took":1,"timed_out":false,"_shards":{"total":2,"successful":2,"skipped":0,"failed":0},
         "hits":{"total":{"value":%d,"relation":"eq"},"hits":[%s]},"aggregations":{%s}}"""
        .formatted(matches.size(), hits, facets);
  }

  private String formatFacet(Facet facet) {
    return matches.stream()
        .collect(Collectors.groupingBy(facet::getBucketKey, TreeMap::new, Collectors.counting()))
        .entrySet()
        .stream()
        .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
        .limit(Facet.MAX_BUCKET_COUNT)
        .map(
            bucket ->
                "{\"key\":\"%s\",\"doc_count\":%d}".formatted(bucket.getKey(), bucket.getValue()))
        .collect(Collectors.joining(",", "\"" + facet.getField() + "\":{\"buckets\":[", "]}"));
  }
}
