package wulan.coordinator.search.phase;

import java.util.List;
import wulan.api.suggest.Suggestion;

/** Merges the suggestions that the nodes have returned with their hits. */
record SuggestPhase(SearchAttempt attempt) implements SearchPhase {
  @Override
  public void runPhase() {
    attempt.reduceResults(
        attempt.hasLargeResults(),
        this::mergeSuggestions,
        suggestions -> {
          attempt.suggestions = suggestions;
          attempt.completePhase();
        });
  }

  /** Can run off the loop. */
  private List<Suggestion> mergeSuggestions(List<NodeResult> results) {
    return Suggestion.selectBestOptions(
        attempt.request.body().suggesters(),
        Suggestion.mergeParts(
            results.stream().map(result -> result.getResult().suggestions()).toList()));
  }
}
