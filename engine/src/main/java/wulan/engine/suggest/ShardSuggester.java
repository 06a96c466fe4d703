package wulan.engine.suggest;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.lucene.index.IndexReader;
import wulan.api.query.Query;
import wulan.api.suggest.SpellingOptions;
import wulan.api.suggest.Suggester;
import wulan.api.suggest.Suggestion;
import wulan.engine.analysis.IndexAnalyzers;
import wulan.engine.analysis.NamedAnalyzer;
import wulan.engine.document.IndexSchema;
import wulan.engine.document.SchemaField;
import wulan.runtime.WulanException;
import wulan.runtime.codec.RecordTrees;
import wulan.runtime.memory.TaskMemory;
import wulan.runtime.regex.StepBudget;
import wulan.state.mapping.FieldType;

/** Runs the suggesters of a search on one shard. Used by one thread. */
public final class ShardSuggester {
  @FunctionalInterface
  public interface MatchTester {
    /** Returns whether a live top-level document of the shard matches {@code query}. */
    boolean hasMatch(Query query) throws IOException;
  }

  private final IndexSchema schema;
  private final IndexReader reader;
  private final MatchTester tester;
  private final Map<String, FieldDictionary> dictionaries = new HashMap<>();

  public ShardSuggester(IndexSchema schema, IndexReader reader, MatchTester tester) {
    this.schema = schema;
    this.reader = reader;
    this.tester = tester;
  }

  /**
   * A field or an analyzer that the index lacks is a 400. The result counts in the task's memory.
   */
  public List<Suggestion> computeSuggestions(List<Suggester> suggesters) throws IOException {
    List<Suggestion> suggestions = new ArrayList<>();
    for (Suggester suggester : suggesters) {
      suggestions.add(
          StepBudget.createShared(StepBudget.Origin.REQUEST)
              .runInSharedScope(() -> computeSuggestion(suggester)));
    }
    return suggestions;
  }

  private Suggestion computeSuggestion(Suggester suggester) throws IOException {
    SchemaField field = schema.findField(suggester.field());
    if (field == null || field.getType().isContainer()) {
      throw WulanException.createIllegalArgument(
          "no mapping found for field [" + suggester.field() + "]");
    } else if (!field.getType().hasTermValues() || field.getType() == FieldType.IP) {
      throw WulanException.createIllegalArgument(
          "a suggester needs a text or keyword field, but [%s] is of type [%s]"
              .formatted(suggester.field(), field.getMapping().getTypeName()));
    }
    NamedAnalyzer analyzer =
        suggester.analyzer() == null
            ? field.getSearchAnalyzer()
            : getAnalyzers().getAnalyzer(suggester.analyzer());
    List<AnalyzedToken> tokens =
        AnalyzedToken.analyzeText(analyzer, field.getPath(), suggester.text());
    return new Suggestion(
        switch (suggester.kind()) {
          case Suggester.Term(SpellingOptions options) -> correctTokens(suggester, options, tokens);
          case Suggester.Phrase phrase -> {
            int gramSize =
                phrase.gramSize() > 0
                    ? phrase.gramSize()
                    : getAnalyzers().getSettings().getMaxShingleSize(analyzer.name());
            yield List.of(
                new PhraseSuggester(suggester, phrase, this).correctText(tokens, gramSize));
          }
        });
  }

  private List<Suggestion.Entry> correctTokens(
      Suggester suggester, SpellingOptions options, List<AnalyzedToken> tokens) throws IOException {
    SpellChecker checker = new SpellChecker(openDictionary(suggester.field()), options);
    List<Suggestion.Entry> entries = new ArrayList<>(tokens.size());
    for (AnalyzedToken token : tokens) {
      Suggestion.Entry entry =
          new Suggestion.Entry(
              token.text(),
              token.startOffset(),
              token.endOffset() - token.startOffset(),
              Double.NEGATIVE_INFINITY,
              checker.findCorrections(token.text(), suggester.shardSize(), 0));
      TaskMemory.reserveBytes(entry.estimateBytes());
      entries.add(entry);
    }
    return entries;
  }

  IndexAnalyzers getAnalyzers() {
    return schema.getAnalyzers();
  }

  /** The dictionary of an unmapped field is empty. */
  FieldDictionary openDictionary(String name) throws IOException {
    FieldDictionary dictionary = dictionaries.get(name);
    if (dictionary == null) {
      SchemaField field = schema.findField(name);
      dictionary =
          new FieldDictionary(
              reader, field == null || !field.getType().hasTermValues() ? "" : field.getPath());
      dictionaries.put(name, dictionary);
    }
    return dictionary;
  }

  boolean matchesCollation(Suggester.Collation collation, String suggestion) throws IOException {
    return tester.hasMatch(
        RecordTrees.replaceStrings(
            Query.class,
            collation.query(),
            text -> text.replace(Suggester.Collation.PLACEHOLDER, suggestion)));
  }
}
