package wulan.engine.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.spell.DirectSpellChecker;
import org.apache.lucene.search.spell.JaroWinklerDistance;
import org.apache.lucene.search.spell.SuggestMode;
import org.apache.lucene.search.spell.SuggestWordFrequencyComparator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.api.suggest.Suggestion;
import wulan.engine.store.ShardSnapshot;

/** The suggesters on sealed segments and tails, with and without deleted documents. */
class SuggesterTest {
  private static final String PROPERTIES =
      "{\"title\":{\"type\":\"text\",\"analyzer\":\"whitespace\"}}";

  /**
   * Few letters, of 1 to 4 bytes and partly with equal leading bytes, so that many words are
   * similar.
   */
  private static final List<String> LETTERS = List.of("a", "a", "b", "b", "c", "é", "è", "語", "😀");

  private static final List<String> MODES = List.of("missing", "popular", "always");
  private static final List<SuggestMode> LUCENE_MODES =
      List.of(
          SuggestMode.SUGGEST_WHEN_NOT_IN_INDEX,
          SuggestMode.SUGGEST_MORE_POPULAR,
          SuggestMode.SUGGEST_ALWAYS);

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void correctsWordsAsLuceneDoes(int seed, @TempDir Path directory) throws IOException {
    SplittableRandom random = new SplittableRandom(seed);
    int optionCount = 0;
    try (SearchedShard shard = new SearchedShard(directory, PROPERTIES)) {
      shard.addDocuments(3000, _ -> createSource(drawText(random, 3)));
      shard.getStore().commitStore(new byte[0]);
      shard.addDocuments(300, _ -> createSource(drawText(random, 3)));
      for (int round = 0; round < 600; round++) {
        optionCount += compareWithLucene(shard, random);
      }
    }
    assertThat(optionCount).isGreaterThan(600);
  }

  /** Returns the number of options of one random request. */
  private static int compareWithLucene(SearchedShard shard, SplittableRandom random)
      throws IOException {
    DirectSpellChecker checker = new DirectSpellChecker();
    checker.setMaxEdits(random.nextInt(1, 3));
    checker.setMinPrefix(random.nextInt(3));
    checker.setMinQueryLength(random.nextInt(1, 4));
    checker.setMaxInspections(random.nextInt(1, 6));
    checker.setAccuracy(random.nextBoolean() ? 0.5f : 0.1f);
    checker.setMaxQueryFrequency(random.nextBoolean() ? 0.01f : 500);
    checker.setThresholdFrequency(List.of(0f, 0f, 2f, 0.002f).get(random.nextInt(4)));
    boolean sortsByFrequency = random.nextBoolean();
    boolean usesJaroWinkler = random.nextInt(4) == 0;
    if (sortsByFrequency) {
      checker.setComparator(new SuggestWordFrequencyComparator());
    }
    if (usesJaroWinkler) {
      checker.setDistance(new JaroWinklerDistance());
    }
    String word = drawText(random, 1);
    int size = List.of(1, 5, 200).get(random.nextInt(3));
    int modeIndex = random.nextInt(MODES.size());
    String request =
        """
        {"suggest": {"s": {"text": "%s", "term": {"field": "title", "shard_size": %d, "suggest_mode": "%s", "max_edits": %d,
          "prefix_length": %d, "min_word_length": %d, "max_inspections": %d, "accuracy": %s, "max_term_freq": %s,
          "min_doc_freq": %s, "sort": "%s", "string_distance": "%s"}}}}"""
            .formatted(
                word,
                size,
                MODES.get(modeIndex),
                checker.getMaxEdits(),
                checker.getMinPrefix(),
                checker.getMinQueryLength(),
                checker.getMaxInspections(),
                checker.getAccuracy(),
                checker.getMaxQueryFrequency(),
                checker.getThresholdFrequency(),
                sortsByFrequency ? "frequency" : "score",
                usesJaroWinkler ? "jaro_winkler" : "internal");
    try (ShardSnapshot snapshot = shard.acquireSnapshot()) {
      List<Suggestion.Option> expected =
          Arrays.stream(
                  checker.suggestSimilar(
                      new Term("title", word),
                      size,
                      snapshot.getReader(),
                      LUCENE_MODES.get(modeIndex)))
              .map(
                  option ->
                      new Suggestion.Option(option.string, option.score, option.freq, null, null))
              .toList();
      assertThat(runSuggesters(shard, request).getFirst().entries().getFirst().options())
          .as(request)
          .isEqualTo(expected);
      return expected.size();
    }
  }

  @Test
  void countsOnlyLiveDocuments(@TempDir Path directory) throws IOException {
    SplittableRandom random = new SplittableRandom(3);
    List<String> sources =
        IntStream.range(0, 2000).mapToObj(_ -> createSource(drawText(random, 8))).toList();
    try (SearchedShard edited = new SearchedShard(directory.resolve("edited"), PROPERTIES);
        SearchedShard fresh = new SearchedShard(directory.resolve("fresh"), PROPERTIES)) {
      edited.addDocuments(1800, sources::get);
      edited.getStore().commitStore(new byte[0]);
      edited.addDocuments(200, sources::get);
      List<String> liveSources = new ArrayList<>();
      for (int id = 0; id < sources.size(); id++) {
        if (random.nextInt(4) == 0) {
          edited.deleteDocument(Integer.toString(id));
        } else {
          liveSources.add(sources.get(id));
        }
      }
      fresh.addDocuments(liveSources.size(), liveSources::get);
      int optionCount = 0;
      for (int round = 0; round < 100; round++) {
        String request =
            """
            {"suggest": {"text": "%s", "t": {"term": {"field": "title", "suggest_mode": "always", "size": 50}},
              "p": {"phrase": {"field": "title", "confidence": 0}}}}"""
                .formatted(drawText(random, 3));
        List<Suggestion> expected = runSuggesters(fresh, request);
        assertThat(runSuggesters(edited, request)).as(request).isEqualTo(expected);
        optionCount += expected.getLast().entries().getFirst().options().size();
      }
      assertThat(optionCount).isGreaterThan(300);
    }
  }

  @Test
  void refusesAnExponentialNumberOfPhrases(@TempDir Path directory) throws IOException {
    try (SearchedShard shard = new SearchedShard(directory, PROPERTIES)) {
      shard.addDocuments(1, _ -> createSource("worda wordb wordc wordd worde"));
      String request =
          "{\"suggest\":{\"s\":{\"text\":\"%s\",\"phrase\":{\"field\":\"title\",\"token_limit\":99,\"max_errors\":40}}}}";

      assertThatThrownBy(() -> runSuggesters(shard, request.formatted("wordx ".repeat(40))))
          .hasMessageContaining("lower its [max_errors]");
    }
  }

  @Test
  void collatesASuggestionAsText(@TempDir Path directory) throws IOException {
    try (SearchedShard shard = new SearchedShard(directory, PROPERTIES)) {
      shard.addDocuments(1, _ -> createSource("monitor\\\"24\\\\"));
      String request =
          """
          {"suggest": {"s": {"text": "monitor24\\\\", "phrase": {"field": "title",
            "collate": {"query": {"source": {"term": {"title": "{{suggestion}}"}}}}}}}}""";

      assertThat(runSuggesters(shard, request).getFirst().entries().getFirst().options())
          .extracting(Suggestion.Option::text)
          .containsExactly("monitor\"24\\");
    }
  }

  private static List<Suggestion> runSuggesters(SearchedShard shard, String request)
      throws IOException {
    return shard.runSearch(request, () -> {}).suggestions();
  }

  private static String createSource(String title) {
    return "{\"title\":\"" + title + "\"}";
  }

  /** Some words are longer than their signatures. */
  private static String drawText(SplittableRandom random, int wordCount) {
    return IntStream.range(0, wordCount)
        .mapToObj(
            _ ->
                (random.nextInt(6) == 0 ? LETTERS.getFirst().repeat(13) : "")
                    + random
                        .ints(random.nextInt(1, 8), 0, LETTERS.size())
                        .mapToObj(LETTERS::get)
                        .collect(Collectors.joining()))
        .collect(Collectors.joining(" "));
  }
}
