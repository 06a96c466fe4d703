package wulan.coordinator.search.phase;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import wulan.api.query.MatchOptions;
import wulan.api.query.Query;
import wulan.api.search.Collapse;
import wulan.api.search.Hit;
import wulan.api.search.HitContent;
import wulan.api.search.Hits;
import wulan.api.search.HitsRequest;
import wulan.api.search.SearchBody;
import wulan.coordinator.search.SearchFailures;
import wulan.runtime.Callback;
import wulan.runtime.WulanException;
import wulan.runtime.memory.ResponseBudget;
import wulan.state.mapping.FieldMapping;
import wulan.state.mapping.FieldType;

/**
 * Searches the inner hits of each collapsed hit, a few groups at a time. After a timeout, the
 * response lacks the remaining groups. Any other failure restarts the search on other copies, or
 * fails it.
 */
final class ExpandPhase implements SearchPhase {
  private static final int MAX_CONCURRENT_SEARCHES = 16;

  /** A map entry with a result that has no hits. */
  private static final long BYTES_PER_GROUP = 100;

  private static final MatchOptions LENIENT_OPTIONS =
      new MatchOptions(
          false, null, null, null, 0, MatchOptions.DEFAULT_MAX_EXPANSIONS, true, false, false);

  private final SearchAttempt attempt;
  private final Collapse collapse;
  private final List<Map.Entry<String, HitsRequest>> requests;
  private final ResponseBudget budget;
  private long deadlineNanos;
  private long groupCount;
  private long startedCount;
  private long finishedCount;

  ExpandPhase(SearchAttempt attempt, Collapse collapse) {
    this.attempt = attempt;
    this.budget = attempt.services.memory().createResponseBudget();
    this.collapse = collapse;
    this.requests = List.copyOf(collapse.innerHits().entrySet());
  }

  @Override
  public void runPhase() {
    attempt.page.hits().forEach(this::checkUniqueNames);
    attempt.innerHits =
        attempt.page.hits().stream().<Map<String, Hits>>map(_ -> new TreeMap<>()).toList();
    attempt.task.addEndListener(_ -> budget.close());
    deadlineNanos = attempt.computeRoundDeadlineNanos();
    groupCount = (long) attempt.page.hits().size() * requests.size();
    if (groupCount == 0) {
      attempt.completePhase();
    }
    for (int i = 0; i < Math.min(collapse.maxConcurrentSearches(), MAX_CONCURRENT_SEARCHES); i++) {
      searchNextGroup();
    }
  }

  /** The inner hits of the collapse and of {@code nested} queries share one JSON object. */
  private void checkUniqueNames(Hit hit) {
    JsonNode extras = hit.content() == null ? null : hit.content().extras();
    for (String name : collapse.innerHits().keySet()) {
      if (extras != null && extras.path("inner_hits").has(name)) {
        throw WulanException.createIllegalArgument(
            "[collapse] and a [nested] query both have [inner_hits] with the name [" + name + "]");
      }
    }
  }

  private void searchNextGroup() {
    if (attempt.task.isEnded() || attempt.expansionTimedOut || startedCount == groupCount) {
      return;
    }
    long timeoutNanos = deadlineNanos - attempt.getNanos();
    if (timeoutNanos <= 0) {
      handleFailure(SearchFailures.createTimeout().toException());
      return;
    }
    int hitIndex = (int) (startedCount / requests.size());
    Map.Entry<String, HitsRequest> request = requests.get((int) (startedCount++ % requests.size()));
    Hit hit = attempt.page.hits().get(hitIndex);
    Object key = hit.collapseKey();
    Query filter =
        key != null
            ? createKeyFilter(key)
            : new Query.Bool(
                List.of(), List.of(), List.of(), List.of(new Query.Exists(collapse.field())), null);
    SearchExecution.executeSubsearch(
        attempt,
        getGroupBody(hit)
            .toGroupSearch(
                filter, request.getValue(), collapse.innerCollapses().get(request.getKey())),
        timeoutNanos,
        Callback.createCallback(
            response ->
                runUnlessTimedOut(() -> addGroup(hitIndex, request.getKey(), response.hits())),
            failure -> runUnlessTimedOut(() -> handleFailure(failure))));
  }

  /**
   * A number from one index can be beyond the range of another's type, and matches nothing there.
   */
  private Query createKeyFilter(Object key) {
    List<FieldType> types =
        attempt.targets.indices().stream()
            .map(index -> ClientSortValues.findField(index.metadata().mapping(), collapse.field()))
            .filter(Objects::nonNull)
            .map(FieldMapping::type)
            .distinct()
            .toList();
    return types.size() > 1 && types.stream().allMatch(FieldType::isNumeric)
        ? new Query.Match(
            collapse.field(), key.toString(), Query.MatchType.BOOLEAN, LENIENT_OPTIONS)
        : new Query.Term(collapse.field(), key, false);
  }

  /**
   * The group of a promoted hit includes that hit, even if the search's query does not match it.
   */
  private SearchBody getGroupBody(Hit hit) {
    SearchBody body = attempt.request.body();
    if (!PageComposition.isPromoted(hit)) {
      return body;
    }
    HitContent content = requireNonNull(hit.content());
    Query hitQuery =
        Query.Bool.createFiltered(
            new Query.Ids(List.of(content.id())), new Query.Term("_index", content.index(), false));
    return body.withQuery(
        Query.Bool.createUnion(List.of(body.query(), new Query.Boosted(hitQuery, 0))));
  }

  private void runUnlessTimedOut(Runnable step) {
    if (!attempt.expansionTimedOut) {
      attempt.runStep(step);
    }
  }

  private void addGroup(int hitIndex, String name, Hits hits) {
    budget.reserveBytes(BYTES_PER_GROUP + hits.estimateContentBytes());
    attempt.innerHits.get(hitIndex).put(name, hits);
    if (++finishedCount == groupCount) {
      attempt.completePhase();
    } else {
      searchNextGroup();
    }
  }

  private void handleFailure(WulanException failure) {
    if (SearchFailures.isTimeout(failure.getFailure())) {
      attempt.expansionTimedOut = true;
      attempt.completePhase();
    } else if (!attempt.tryRestartUnpinned(failure.getFailure())) {
      throw failure;
    }
  }
}
