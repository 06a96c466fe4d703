package wulan.engine.store.tail;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.apache.lucene.util.BytesRef;
import org.junit.jupiter.api.Test;

class TermDictionaryTest {
  /** The terms are mostly zeros, so they differ only in their length or in one byte. */
  @Test
  void givesEachDistinctTermOneIdAtEveryLength() {
    SplittableRandom random = new SplittableRandom(1);
    TermDictionary dictionary = new TermDictionary();
    TokenBatch batch = new TokenBatch();
    Map<BytesRef, Integer> expectedIds = new HashMap<>();
    for (int round = 0; round < 20_000; round++) {
      byte[] bytes = new byte[random.nextInt(1, 28)];
      bytes[random.nextInt(bytes.length)] = (byte) random.nextInt(-2, 3);
      int offset = random.nextInt(Math.min(3, bytes.length));
      BytesRef term = new BytesRef(bytes, offset, random.nextInt(bytes.length - offset + 1));
      batch.count = 0;
      batch.addToken(term, 0);

      int id = random.nextBoolean() ? dictionary.addTerm(term) : dictionary.addTerm(batch, 0);

      expectedIds.putIfAbsent(term, expectedIds.size());
      assertThat(id).isEqualTo(expectedIds.get(term));
    }
    TermDictionary.View view = dictionary.createView();
    expectedIds.forEach(
        (term, id) -> {
          assertThat(view.findTerm(term)).isEqualTo(id);
          assertThat(view.getTerm(id, new BytesRef())).isEqualTo(term);
        });
  }
}
