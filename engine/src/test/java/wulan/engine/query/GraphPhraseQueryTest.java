package wulan.engine.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.analysis.core.WhitespaceAnalyzer;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.TextField;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.NoMergePolicy;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import wulan.engine.analysis.TokenGraph.Path;

class GraphPhraseQueryTest {
  private static final String FIELD = "title";
  private static final List<String> WORDS = List.of("a", "ab", "b", "bc", "c", "d");

  @Test
  void matchesTheSameDocumentsAsAnExhaustiveSearchOfAllPaths() throws IOException {
    Random random = new Random(1);
    List<List<String>> documents =
        Stream.generate(
                () ->
                    random
                        .ints(1 + random.nextInt(12), 0, WORDS.size())
                        .mapToObj(WORDS::get)
                        .toList())
            .limit(150)
            .toList();
    try (DirectoryReader reader = createReader(documents)) {
      for (int round = 0; round < 1000; round++) {
        List<List<Path>> sections =
            Stream.generate(() -> createSection(random)).limit(1 + random.nextInt(4)).toList();
        int slop = List.of(0, 0, 1, 2, 3, Integer.MAX_VALUE).get(random.nextInt(6));
        boolean endsWithPrefix = random.nextBoolean();
        Query query =
            new GraphPhraseQuery(
                FIELD, PhraseGraph.createGraph(sections), slop, endsWithPrefix ? 50 : 0);
        List<Path> phrases =
            Phrases.combinePaths(sections).stream().filter(path -> !path.isGap()).toList();
        List<Integer> expectedDocs =
            IntStream.range(0, documents.size())
                .filter(
                    doc ->
                        phrases.stream()
                            .anyMatch(
                                phrase ->
                                    containsPhrase(
                                        documents.get(doc),
                                        phrase,
                                        slop,
                                        endsWithPrefix,
                                        new ArrayList<>())))
                .boxed()
                .toList();

        assertThat(
                Stream.of(new IndexSearcher(reader).search(query, documents.size()).scoreDocs)
                    .map(hit -> hit.doc)
                    .sorted())
            .as("%s with slop %d and endsWithPrefix %b", sections, slop, endsWithPrefix)
            .isEqualTo(expectedDocs);
      }
    }
  }

  @Test
  void ranksAnExactMatchAboveASloppyOne() throws IOException {
    List<List<Path>> sections =
        List.of(List.of(createPath("a"), createPath("b")), List.of(createPath("c")));
    Query query = new GraphPhraseQuery(FIELD, PhraseGraph.createGraph(sections), 2, 0);
    try (DirectoryReader reader =
        createReader(List.of(List.of("a", "d", "c"), List.of("a", "b", "c")))) {
      assertThat(new IndexSearcher(reader).search(query, 2).scoreDocs)
          .extracting(hit -> hit.doc)
          .containsExactly(1, 0);
    }
  }

  /** Tries each unused position for each term; {@code positions} are those of the first terms. */
  private static boolean containsPhrase(
      List<String> words, Path phrase, int slop, boolean endsWithPrefix, List<Integer> positions) {
    var terms = List.copyOf(phrase.getTermsByPosition().entrySet());
    var starts =
        IntStream.range(0, positions.size())
            .mapToLong(i -> positions.get(i) - terms.get(i).getKey())
            .summaryStatistics();
    if (!positions.isEmpty() && starts.getMax() - starts.getMin() > slop) {
      return false;
    } else if (positions.size() == terms.size()) {
      return true;
    }
    String term = terms.get(positions.size()).getValue().getFirst().utf8ToString();
    boolean isPrefix = endsWithPrefix && positions.size() == terms.size() - 1;
    for (int position = 0; position < words.size(); position++) {
      String word = words.get(position);
      if (!positions.contains(position) && (isPrefix ? word.startsWith(term) : word.equals(term))) {
        positions.add(position);
        if (containsPhrase(words, phrase, slop, endsWithPrefix, positions)) {
          return true;
        }
        positions.removeLast();
      }
    }
    return false;
  }

  /** The first path has a term, and any other position can be a gap. */
  private static List<Path> createSection(Random random) {
    List<Path> paths = new ArrayList<>();
    for (int pathCount = 1 + random.nextInt(3); paths.size() < pathCount; ) {
      List<@Nullable BytesRef> terms = new ArrayList<>();
      for (int length = 1 + random.nextInt(3); terms.size() < length; ) {
        boolean isGap = !(paths.isEmpty() && terms.isEmpty()) && random.nextInt(4) == 0;
        terms.add(isGap ? null : new BytesRef(WORDS.get(random.nextInt(WORDS.size()))));
      }
      paths.add(new Path(terms));
    }
    return paths;
  }

  private static Path createPath(String word) {
    return new Path(List.of(new BytesRef(word)));
  }

  private static DirectoryReader createReader(List<List<String>> documents) throws IOException {
    IndexWriterConfig config =
        new IndexWriterConfig(new WhitespaceAnalyzer())
            .setMaxBufferedDocs(70)
            .setMergePolicy(NoMergePolicy.INSTANCE);
    try (IndexWriter writer = new IndexWriter(new ByteBuffersDirectory(), config)) {
      for (List<String> words : documents) {
        writer.addDocument(List.of(new TextField(FIELD, String.join(" ", words), Field.Store.NO)));
      }
      return DirectoryReader.open(writer);
    }
  }
}
