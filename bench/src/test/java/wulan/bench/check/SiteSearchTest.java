package wulan.bench.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import wulan.bench.check.Violation.Reason;
import wulan.bench.workload.Dataset;
import wulan.bench.workload.Filter;
import wulan.bench.workload.Listing;
import wulan.bench.workload.OperationKind;
import wulan.bench.workload.Partition;
import wulan.bench.workload.Query;
import wulan.bench.workload.Sort;

/** Tests the checks of the searches that only the profile {@code site} sends. */
class SiteSearchTest {
  private static final int LISTING_COUNT = 400;
  private static final Query COLLAPSED_QUERY =
      new Query(OperationKind.COLLAPSE, 0, List.of(), new Sort.Cheapest(), 0);

  private final Model model =
      new Model(
          new Dataset(1, "test-", 1, 1, LISTING_COUNT),
          new Partition(LISTING_COUNT, 0, 1),
          Duration.ofSeconds(3));
  private final List<Listing> listingsByPrice =
      IntStream.range(0, LISTING_COUNT)
          .mapToObj(model.getIndex(0)::getAcknowledgedListing)
          .sorted(Comparator.comparingLong(Listing::price))
          .toList();

  @Test
  void acceptsTheBestListingOfEachSeller() {
    SearchAnswer answer = createAnswer(listCollapsedPage());
    assertThat(new AnswerChecker(model).checkSearch(COLLAPSED_QUERY, answer, 0)).isNull();
    assertThat(compareExactly(answer)).isNull();
  }

  @Test
  void rejectsPageThatIsNotCollapsed() {
    SearchAnswer answer = createAnswer(listingsByPrice.subList(0, Query.PAGE_SIZE));
    assertThat(new AnswerChecker(model).checkSearch(COLLAPSED_QUERY, answer, 0).description())
        .contains("occurs twice");
    assertThat(compareExactly(answer).reason()).isEqualTo(Reason.WRONG_ORDER);
  }

  @Test
  void exactComparisonRejectsCollapsedPageThatLacksItsLastSeller() {
    SearchAnswer answer = createAnswer(listCollapsedPage().subList(0, Query.PAGE_SIZE - 1));
    assertThat(compareExactly(answer).reason()).isEqualTo(Reason.WRONG_COUNT);
  }

  @ParameterizedTest
  @CsvSource({
    "murah honda, true",
    "honda mu, false",
    "hondas murah, false",
    "honda samurai, false"
  })
  void requiresEveryWordAndThePrefix(String title, boolean isMatch) {
    Filter filter = new Filter.TitlePrefix(List.of("honda"), "mur");
    assertThat(filter.mayMatch(createListing(title))).isEqualTo(isMatch);
  }

  /** More than 50 words are at most two edits from {@code sakana}, so a shard can omit some. */
  @ParameterizedTest
  @CsvSource({
    "hodna, honda, true, true",
    "hodan, honda, false, false",
    "smsunk, samsung, true, true",
    "smsnk, samsung, false, false",
    "di, dia, false, false",
    "sakana, saka, true, false"
  })
  void boundsTheExpansionsOfAFuzzyWord(
      String word, String title, boolean mayMatch, boolean mustMatch) {
    Filter filter = new Filter.FuzzyTitle(List.of(word));
    assertThat(filter.mayMatch(createListing(title))).isEqualTo(mayMatch);
    assertThat(filter.mustMatch(createListing(title))).isEqualTo(mustMatch);
  }

  private static Listing createListing(String title) {
    return new Listing(0, 0, title, "", "", "", "", "", 0, 0, "", 0, Listing.ACTIVE, 0);
  }

  private List<Listing> listCollapsedPage() {
    Set<String> sellers = new HashSet<>();
    List<Listing> page = new ArrayList<>();
    for (Listing listing : listingsByPrice) {
      if (page.size() < Query.PAGE_SIZE && sellers.add(listing.seller())) {
        page.add(listing);
      }
    }
    return page;
  }

  private static SearchAnswer createAnswer(List<Listing> page) {
    SearchAnswer answer = new SearchAnswer();
    answer.totalShardCount = 1;
    answer.successfulShardCount = 1;
    answer.totalHitCount = LISTING_COUNT;
    answer.isTotalExact = true;
    for (Listing listing : page) {
      answer.hits.add(
          new SearchAnswer.Hit(Integer.toString(listing.id()), listing, (double) listing.price()));
    }
    return answer;
  }

  private Violation compareExactly(SearchAnswer answer) {
    ExpectedAnswer expected = new ExpectedAnswer(COLLAPSED_QUERY);
    listingsByPrice.reversed().forEach(expected::addListing);
    return expected.compareWith(answer);
  }
}
