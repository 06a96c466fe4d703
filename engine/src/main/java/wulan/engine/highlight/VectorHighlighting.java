package wulan.engine.highlight;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.text.BreakIterator;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.TextField;
import org.apache.lucene.index.FilterLeafReader;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.Term;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.memory.MemoryIndex;
import org.apache.lucene.queries.spans.SpanQuery;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.MultiPhraseQuery;
import org.apache.lucene.search.PhraseQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryVisitor;
import org.apache.lucene.search.TermQuery;
import org.apache.lucene.search.highlight.Encoder;
import org.apache.lucene.search.vectorhighlight.BoundaryScanner;
import org.apache.lucene.search.vectorhighlight.BreakIteratorBoundaryScanner;
import org.apache.lucene.search.vectorhighlight.FieldFragList;
import org.apache.lucene.search.vectorhighlight.FieldFragList.WeightedFragInfo;
import org.apache.lucene.search.vectorhighlight.FieldPhraseList;
import org.apache.lucene.search.vectorhighlight.FieldPhraseList.WeightedPhraseInfo.Toffs;
import org.apache.lucene.search.vectorhighlight.FieldQuery;
import org.apache.lucene.search.vectorhighlight.FieldTermStack;
import org.apache.lucene.search.vectorhighlight.SimpleBoundaryScanner;
import org.apache.lucene.search.vectorhighlight.SimpleFragListBuilder;
import org.apache.lucene.search.vectorhighlight.SimpleFragmentsBuilder;
import org.apache.lucene.search.vectorhighlight.SingleFragListBuilder;
import org.jspecify.annotations.Nullable;
import wulan.api.query.Highlight;
import wulan.engine.document.IndexSchema;
import wulan.engine.document.SchemaField;
import wulan.runtime.LocaleTags;

/**
 * Highlights one field with Lucene's fast vector highlighter, on term vectors built from the
 * source. Not thread-safe.
 */
final class VectorHighlighting extends SimpleFragmentsBuilder {
  private final String path;
  private final Highlight.Field options;
  private final Analyzer analyzer;
  private final Query query;
  private final List<String> paths;
  private final boolean sharesPositions;
  private List<String> values = List.of();

  VectorHighlighting(IndexSchema schema, SchemaField field, Highlight.Field options, Query query) {
    super(
        options.preTags().toArray(String[]::new),
        options.postTags().toArray(String[]::new),
        createScanner(options));

    this.path = field.getPath();
    this.options = options;
    this.analyzer =
        OffsetLimitAnalyzer.limitAnalyzer(schema.getIndexAnalyzer(), options.maxAnalyzerOffset());
    this.query = query;
    paths =
        options.matchedFields().isEmpty()
            ? List.of(path)
            : options.matchedFields().stream().distinct().toList();
    sharesPositions =
        paths.stream()
            .flatMap(matchedPath -> Stream.ofNullable(schema.findField(matchedPath)))
            .anyMatch(matched -> !matched.getIndexAnalyzer().hasDistinctPositions());
    setDiscreteMultiValueHighlighting(true);
  }

  List<String> findFragments(List<String> newValues) {
    // Lucene's fragment builder assigns a match in an empty value to the next value, and fails.
    values = newValues.stream().filter(value -> !value.isEmpty()).toList();
    try {
      MemoryIndex index = new MemoryIndex(true);
      for (String matchedPath : paths) {
        index.addField(matchedPath, new JoinedValuesStream(analyzer, matchedPath, values));
      }
      LeafReader reader = (LeafReader) index.createSearcher().getIndexReader();
      FieldPhraseList phrases = findPhrases(reader, false);
      if (sharesPositions && phrases.getPhraseList().isEmpty()) {
        // Lucene misses a phrase if other terms of the query, such as synonyms, lie between its
        // own.
        phrases = findPhrases(reader, true);
      }
      TagBudget.checkMatchCount(options, phrases.getPhraseList().size());
      if (phrases.getPhraseList().isEmpty()) {
        return new FragmentFormatter(options)
            .formatLeadingText(newValues.isEmpty() ? "" : newValues.getFirst());
      }
      boolean wholeValues = options.fragmentCount() == 0;
      FieldFragList fragments =
          (wholeValues
                  ? new SingleFragListBuilder()
                  : new SimpleFragListBuilder(options.vectorOptions().fragmentOffset()))
              .createFieldFragList(phrases, options.fragmentSize());
      return List.of(
          createFragments(
              reader,
              0,
              path,
              fragments,
              wholeValues ? Integer.MAX_VALUE : options.fragmentCount(),
              preTags,
              postTags,
              new FragmentEncoder(options)));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private FieldPhraseList findPhrases(LeafReader reader, boolean splitsPhrases) throws IOException {
    FieldQuery fieldQuery =
        new UnwrappingFieldQuery(
            query,
            options.requiresFieldMatch() ? reader : new AnyFieldReader(reader, paths.getFirst()),
            options.requiresFieldMatch(),
            splitsPhrases);
    FieldPhraseList[] phraseLists = new FieldPhraseList[paths.size()];
    for (int i = 0; i < phraseLists.length; i++) {
      phraseLists[i] =
          new FieldPhraseList(
              new FieldTermStack(reader, 0, paths.get(i), fieldQuery),
              fieldQuery,
              options.vectorOptions().phraseLimit());
    }
    return new FieldPhraseList(phraseLists);
  }

  @Override
  public List<WeightedFragInfo> getWeightedFragInfoList(List<WeightedFragInfo> fragments) {
    if (options.ordersByScore()) {
      fragments.sort(Comparator.comparingDouble(fragment -> -fragment.getTotalBoost()));
    }
    return fragments;
  }

  /** Lucene fails on terms with overlapping offsets, as the words of a synonym can have. */
  @Override
  protected String makeFragment(
      StringBuilder buffer,
      int[] index,
      Field[] fields,
      WeightedFragInfo fragment,
      String[] preTags,
      String[] postTags,
      Encoder encoder) {
    int previousEnd = 0;
    for (WeightedFragInfo.SubInfo phrase : fragment.getSubInfos()) {
      List<Toffs> ranges = List.copyOf(phrase.termsOffsets());
      phrase.termsOffsets().clear();
      for (Toffs range : ranges) {
        if (range.getStartOffset() >= previousEnd || range.getEndOffset() > previousEnd) {
          phrase
              .termsOffsets()
              .add(new Toffs(Math.max(previousEnd, range.getStartOffset()), range.getEndOffset()));
          previousEnd = range.getEndOffset();
        }
      }
    }
    return super.makeFragment(buffer, index, fields, fragment, preTags, postTags, encoder);
  }

  @Override
  protected Field[] getFields(IndexReader reader, int doc, String name) {
    return values.stream()
        .map(value -> new TextField(name, value, Field.Store.NO))
        .toArray(Field[]::new);
  }

  private static BoundaryScanner createScanner(Highlight.Field options) {
    Locale locale = LocaleTags.parseLanguage(options.boundaryLocale());
    return switch (options.boundaryScanner()) {
      case SENTENCE -> new BreakIteratorBoundaryScanner(BreakIterator.getSentenceInstance(locale));
      case WORD -> new BreakIteratorBoundaryScanner(BreakIterator.getWordInstance(locale));
      case CHARS ->
          new SimpleBoundaryScanner(
              options.vectorOptions().boundaryMaxScan(),
              options
                  .vectorOptions()
                  .boundaryCharacters()
                  .chars()
                  .mapToObj(character -> (char) character)
                  .toArray(Character[]::new));
    };
  }

  /**
   * Gives every other field the terms of the highlighted one, so that its patterns expand to them.
   */
  private static final class AnyFieldReader extends FilterLeafReader {
    private final String highlightedPath;

    AnyFieldReader(LeafReader reader, String highlightedPath) {
      super(reader);
      this.highlightedPath = highlightedPath;
    }

    @Override
    public @Nullable Terms terms(String field) throws IOException {
      Terms terms = in.terms(field);
      return terms != null ? terms : in.terms(highlightedPath);
    }

    @Override
    public @Nullable CacheHelper getCoreCacheHelper() {
      return null;
    }

    @Override
    public @Nullable CacheHelper getReaderCacheHelper() {
      return null;
    }
  }

  /** Lucene's class drops the queries that it does not know. */
  private static final class UnwrappingFieldQuery extends FieldQuery {
    /** Whether each phrase that matches the field stands for its terms. */
    private final boolean splitsPhrases;

    UnwrappingFieldQuery(
        Query query, IndexReader reader, boolean requiresFieldMatch, boolean splitsPhrases)
        throws IOException {
      this.splitsPhrases = splitsPhrases; // Lucene's constructor calls flatten.
      super(query, reader, true, requiresFieldMatch);
    }

    @Override
    protected void flatten(
        Query query, IndexSearcher searcher, Collection<Query> flatQueries, float boost)
        throws IOException {
      Query unwrapped = FieldHighlighting.unwrapQuery(query);
      if (unwrapped != null) {
        flatten(unwrapped, searcher, flatQueries, boost);
      } else if (query instanceof SpanQuery
          || query instanceof MultiPhraseQuery
          || (splitsPhrases && query instanceof PhraseQuery)) {
        Set<Term> terms = new TreeSet<>();
        if (searcher.count(query) > 0) {
          searcher.rewrite(query).visit(QueryVisitor.termCollector(terms));
        }
        for (Term term : terms) {
          super.flatten(new TermQuery(term), searcher, flatQueries, boost);
        }
      } else {
        super.flatten(query, searcher, flatQueries, boost);
      }
    }
  }
}
