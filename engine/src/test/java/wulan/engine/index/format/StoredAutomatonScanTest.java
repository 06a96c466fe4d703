package wulan.engine.index.format;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.lucene.document.Document;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.StringField;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.automaton.Automaton;
import org.apache.lucene.util.automaton.CompiledAutomaton;
import org.apache.lucene.util.automaton.LevenshteinAutomata;
import org.apache.lucene.util.automaton.Operations;
import org.apache.lucene.util.automaton.RegExp;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.engine.index.SegmentIndex;

/** A scan of a stored dictionary returns exactly the terms that its automaton accepts. */
class StoredAutomatonScanTest {
  private static final String[] LETTERS = {"a", "b", "c", "d", "e", "f", "é", "😀"};

  @ParameterizedTest
  @ValueSource(ints = {0, 250, 300})
  void returnsTheAcceptedTerms(int commonPrefixLength) throws IOException {
    SplittableRandom random = new SplittableRandom(commonPrefixLength);
    String prefix = "p".repeat(commonPrefixLength);
    List<BytesRef> words =
        Stream.generate(() -> new BytesRef(prefix + generateWord(random)))
            .limit(30_000)
            .distinct()
            .sorted()
            .toList();
    SegmentIndex tail =
        RandomSegments.indexDocuments(
            words.size(),
            doc -> {
              Document document = new Document();
              document.add(new StringField("word", words.get(doc), Field.Store.NO));
              return document;
            });
    Terms terms =
        RandomSegments.mergeSegments(
                List.of(new IndexMerger.Input(tail, null, null)),
                RandomSegments.createGoal(Map.of()))
            .index()
            .findTerms("word");
    for (int round = 0; round < 60; round++) {
      String word = generateWord(random);
      Automaton automaton =
          round % 3 == 0
              ? Operations.determinize(
                  new RegExp(prefix + ".{0,3}" + word + "[a-c]*").toAutomaton(), 100_000)
              : new LevenshteinAutomata(word, random.nextBoolean()).toAutomaton(round % 3, prefix);
      CompiledAutomaton compiled = new CompiledAutomaton(automaton, false, false);
      BytesRef start = random.nextBoolean() ? null : words.get(random.nextInt(words.size()));
      List<BytesRef> actual = new ArrayList<>();
      TermsEnum scan = terms.intersect(compiled, start);
      for (BytesRef term = scan.next(); term != null; term = scan.next()) {
        actual.add(BytesRef.deepCopyOf(term));
      }
      assertThat(actual)
          .as(word)
          .isEqualTo(
              words.stream()
                  .filter(term -> start == null || term.compareTo(start) > 0)
                  .filter(term -> compiled.runAutomaton.run(term.bytes, term.offset, term.length))
                  .toList());
    }
  }

  private static String generateWord(SplittableRandom random) {
    return random
        .ints(random.nextInt(1, 9), 0, LETTERS.length)
        .mapToObj(letter -> LETTERS[letter])
        .collect(Collectors.joining());
  }
}
