package wulan.engine.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.apache.lucene.analysis.core.WhitespaceAnalyzer;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.index.memory.MemoryIndex;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.automaton.CompiledAutomaton;
import org.apache.lucene.util.automaton.Operations;
import org.apache.lucene.util.automaton.RegExp;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AutomatonScanTest {
  private static final String[] LETTERS = {"a", "b", "c", "_", "é", "😀"};

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ab.*",
        ".*ab.*",
        ".*c",
        "[a-c]+_ab.*",
        "(ab)*c",
        "a*b*",
        "é.?😀.*",
        "[^a]{2,3}",
        "(a|c_)+",
        "c{7}",
        "a?",
        "[b-é]_[a-b].",
        "x.*"
      })
  void returnsTheAcceptedTermsAfterAnyStart(String pattern) throws IOException {
    SplittableRandom random = new SplittableRandom(pattern.hashCode());
    TreeSet<BytesRef> words = new TreeSet<>();
    while (words.size() < 3000) {
      words.add(new BytesRef(generateWord(random)));
    }
    MemoryIndex index = new MemoryIndex();
    index.addField(
        "text",
        words.stream().map(BytesRef::utf8ToString).collect(Collectors.joining(" ")),
        new WhitespaceAnalyzer());
    Terms terms =
        index.createSearcher().getIndexReader().leaves().getFirst().reader().terms("text");
    CompiledAutomaton automaton =
        new CompiledAutomaton(
            Operations.determinize(new RegExp(pattern).toAutomaton(), 10_000), false, false);
    for (int round = 0; round < 20; round++) {
      BytesRef start = round == 0 ? null : new BytesRef(generateWord(random));
      List<String> actual = new ArrayList<>();
      TermsEnum scan = new AutomatonScan(terms.iterator(), automaton, start);
      for (BytesRef term = scan.next(); term != null; term = scan.next()) {
        actual.add(term.utf8ToString());
      }
      assertThat(actual)
          .isEqualTo(
              (start == null ? words : words.tailSet(start, false))
                  .stream()
                      .map(BytesRef::utf8ToString)
                      .filter(word -> word.matches(pattern))
                      .toList());
    }
  }

  private static String generateWord(SplittableRandom random) {
    return random
        .ints(random.nextInt(1, 8), 0, LETTERS.length)
        .mapToObj(letter -> LETTERS[letter])
        .collect(Collectors.joining());
  }
}
