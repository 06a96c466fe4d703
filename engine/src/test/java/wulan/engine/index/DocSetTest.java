package wulan.engine.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.BitSet;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Two reused sets agree with bit sets, whether their blocks are marked, listed or unlisted. */
class DocSetTest {
  private static final int BLOCK_COUNT = 300;

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void agreesWithBitSets() {
    DocSet[] sets = {new DocSet(), new DocSet()};
    BitSet[] models = {new BitSet(), new BitSet()};
    for (int step = 0; step < 100_000; step++) {
      int index = random.nextInt(2);
      DocSet docs = sets[index];
      applyOperation(docs, models[index], sets[1 - index], models[1 - index]);
      // The words outside the span are compared too.
      assertThat(BitSet.valueOf(docs.getShrinkableWords())).isEqualTo(models[index]);
      if (random.nextInt(4) == 0) {
        assertThat(docs.countDocs()).isEqualTo(models[index].cardinality());
      }
    }
  }

  private void applyOperation(DocSet docs, BitSet model, DocSet other, BitSet otherModel) {
    int start = random.nextInt(BLOCK_COUNT / 3);
    int end = random.nextInt(2 * BLOCK_COUNT / 3, BLOCK_COUNT);
    switch (random.nextInt(13)) {
      case 0, 1 -> {
        docs.resetSpan(start, end);
        model.clear();
      }
      case 2, 3, 4 -> addRandomDocs(docs, model);
      case 5 -> {
        docs.narrowSpan(start, end);
        retainBlocks(model, start, end);
      }
      case 6 -> assertListsBlocks(docs, model);
      case 7 -> {
        docs.copyFrom(other);
        model.clear();
        model.or(otherModel);
      }
      case 8 -> {
        docs.unionSet(other);
        model.or(otherModel);
        retainBlocks(model, docs.getStart(), docs.getEnd());
      }
      case 9 -> {
        docs.intersectSet(other);
        model.and(otherModel);
      }
      case 10 -> {
        docs.subtractSet(other);
        model.andNot(otherModel);
      }
      case 11 -> {
        int docCount = random.nextInt(1, 30);
        int lastDoc = model.stream().skip(docCount - 1L).findFirst().orElse(-1);
        assertThat(docs.truncateDocs(docCount)).isEqualTo(lastDoc >= 0);
        retainBlocks(model, 0, lastDoc < 0 ? BLOCK_COUNT : lastDoc / 64 + 1);
      }
      default -> {
        docs.fillSpan();
        model.set(64 * docs.getStart(), 64 * docs.getEnd());
      }
    }
  }

  private void addRandomDocs(DocSet docs, BitSet model) {
    if (docs.getStart() < docs.getEnd()) {
      int count = random.nextInt(1, random.nextBoolean() ? 10 : 150);
      int[] added = random.ints(count, 64 * docs.getStart(), 64 * docs.getEnd()).toArray();
      docs.expectDocs(count);
      docs.addDocs(added, count - 1);
      docs.addDoc(added[count - 1]);
      for (int doc : added) {
        model.set(doc);
      }
    }
  }

  private static void assertListsBlocks(DocSet docs, BitSet model) {
    int count = docs.listBlocks();
    assertThat(Arrays.copyOf(docs.getBlocks(), count))
        .isEqualTo(model.stream().map(doc -> doc / 64).distinct().toArray());
  }

  private static void retainBlocks(BitSet model, int start, int end) {
    model.clear(0, 64 * start);
    model.clear(64 * end, 64 * BLOCK_COUNT);
  }
}
