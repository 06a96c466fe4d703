package wulan.engine.suggest;

import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.lucene.analysis.shingle.ShingleFilter;
import org.apache.lucene.analysis.synonym.SynonymGraphFilter;
import wulan.api.suggest.Suggester;
import wulan.api.suggest.Suggestion;
import wulan.api.suggest.Suggestion.Option;
import wulan.runtime.WulanException;
import wulan.runtime.memory.TaskMemory;

/** Corrects one text on one shard, by a noisy-channel model. Single use. */
final class PhraseSuggester {
  private final Suggester suggester;
  private final Suggester.Phrase request;
  private final ShardSuggester shard;
  private final List<WordGenerator> generators = new ArrayList<>();

  PhraseSuggester(Suggester suggester, Suggester.Phrase request, ShardSuggester shard)
      throws IOException {
    this.suggester = suggester;
    this.request = request;
    this.shard = shard;
    for (Suggester.Generator generator : request.generators()) {
      generators.add(
          new WordGenerator(
              generator,
              shard.openDictionary(generator.field()),
              shard.getAnalyzers(),
              request.realWordErrorLikelihood()));
    }
    generators.removeIf(generator -> !generator.hasTerms());
  }

  Suggestion.Entry correctText(List<AnalyzedToken> tokens, int gramSize) throws IOException {
    List<List<String>> wordsByPosition = groupWords(tokens);
    LanguageModel model = new LanguageModel(shard.openDictionary(suggester.field()), request);
    List<Option> options = new ArrayList<>();
    double cutoffScore = Double.MIN_VALUE;
    if (model.hasTerms()
        && !generators.isEmpty()
        && !wordsByPosition.isEmpty()
        && wordsByPosition.size() < request.tokenLimit()) {
      List<List<Word>> positions = new ArrayList<>();
      for (List<String> words : wordsByPosition) {
        positions.add(listChoices(words));
      }
      PhraseSearch search = new PhraseSearch(model, gramSize, positions);
      cutoffScore = Math.max(cutoffScore, request.confidence() * search.scoreOriginal());
      int maxErrorCount =
          request.maxErrors() >= 1
              ? (int) request.maxErrors()
              : Math.round(request.maxErrors() * positions.size());
      for (PhraseSearch.Phrase phrase :
          search.findBestPhrases(Math.max(1, maxErrorCount), cutoffScore, suggester.shardSize())) {
        addOption(phrase, options);
      }
    }
    return new Suggestion.Entry(
        suggester.text(), 0, suggester.text().length(), cutoffScore, options);
  }

  /** Returns each word of the text, followed by its synonyms. */
  private List<List<String>> groupWords(List<AnalyzedToken> tokens) {
    List<List<String>> wordsByPosition = new ArrayList<>();
    for (AnalyzedToken token : tokens) {
      if (request.forcesUnigrams() && token.type().equals(ShingleFilter.DEFAULT_TOKEN_TYPE)) {
        continue;
      }
      boolean isSynonym =
          token.positionIncrement() == 0 && token.type().equals(SynonymGraphFilter.TYPE_SYNONYM);
      if (!isSynonym || wordsByPosition.isEmpty()) {
        wordsByPosition.add(new ArrayList<>());
      }
      wordsByPosition.getLast().add(token.text());
    }
    if (wordsByPosition.isEmpty() && !tokens.isEmpty()) {
      throw WulanException.createIllegalArgument(
          "the analyzer of the phrase suggester ["
              + suggester.name()
              + "] emits only shingles; set an [analyzer] with unigrams");
    }
    return wordsByPosition;
  }

  /** Returns the first of {@code words}, followed by the best of its synonyms and corrections. */
  private List<Word> listChoices(List<String> words) throws IOException {
    WordGenerator first = generators.getFirst();
    Map<String, Word> alternatives = new LinkedHashMap<>();
    for (String synonym : words.subList(1, words.size())) {
      if (first.countDocuments(synonym) > 0) {
        alternatives.putIfAbsent(
            synonym, first.createWord(synonym, request.realWordErrorLikelihood(), false));
      }
    }
    long docCount = first.countDocuments(words.getFirst());
    for (WordGenerator generator : generators) {
      generator
          .findCorrections(words.getFirst(), docCount)
          .forEach(word -> alternatives.put(word.text(), word));
    }
    List<Word> choices = new ArrayList<>(List.of(first.createWord(words.getFirst(), 1, true)));
    alternatives.values().stream()
        .sorted(Word.BEST_FIRST)
        .limit(suggester.shardSize())
        .forEach(choices::add);
    return choices;
  }

  private void addOption(PhraseSearch.Phrase phrase, List<Option> options) throws IOException {
    String text = joinWords(phrase.words(), "", "");
    Suggester.Collation collation = request.collation();
    boolean matches = collation == null || shard.matchesCollation(collation, text);
    Boolean collateMatch = (collation != null && collation.keepsMismatches()) ? matches : null;
    if (matches || collateMatch != null) {
      String highlighted =
          request.preTag() == null || request.postTag() == null
              ? null
              : joinWords(phrase.words(), request.preTag(), request.postTag());
      options.add(new Option(text, (float) phrase.score(), 0, highlighted, collateMatch));
      TaskMemory.reserveBytes(text.length() + (highlighted == null ? 0L : highlighted.length()));
    }
  }

  /** Encloses each run of corrected words in the tags. */
  private static String joinWords(Word[] words, String preTag, String postTag) {
    StringBuilder text = new StringBuilder();
    for (int i = 0; i < words.length; i++) {
      boolean isCorrected = !words[i].isOriginal();
      text.append(i == 0 ? "" : " ")
          .append(isCorrected && (i == 0 || words[i - 1].isOriginal()) ? preTag : "")
          .append(words[i].text())
          .append(
              isCorrected && (i == words.length - 1 || words[i + 1].isOriginal()) ? postTag : "");
    }
    return text.toString();
  }
}
