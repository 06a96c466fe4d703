package wulan.bench.workload;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Indonesian-like words with Zipf frequencies. Every word is a single lowercase token under the
 * standard analyzer.
 */
final class Vocabulary {
  /** The most frequent words of a description. Titles and queries do not contain them. */
  private static final List<String> STOP_WORDS =
      List.of("dan di yang bisa ada untuk dengan masih sudah tidak".split(" "));

  private static final List<String> COMMON_WORDS =
      List.of(
          ("dijual murah mulus bekas baru nego original lengkap kondisi siap pakai garansi bagus"
                  + " normal harga cepat hitam putih resmi terawat istimewa pajak hidup jarang"
                  + " pribadi merah biru besar kecil asli promo kredit tukar tambah antik langka"
                  + " strategis minimalis kayu jati gratis kirim lokasi dekat surat warna ukuran")
              .split(" "));

  private static final int VOCABULARY_SIZE = 30_000;
  private static final int ENTRY_BYTES = 16;

  /**
   * Fixed-size entries in rank order: the word, a space, padding, and in the last byte the length
   * with the space. The text of every hit is regenerated to check it, and one flat array has far
   * fewer cache misses than an array of strings.
   */
  private static final byte[] WORD_TABLE = createWordTable();

  private static final Zipf WORD_RANKS = new Zipf(VOCABULARY_SIZE, 1);

  private Vocabulary() {}

  /** Returns {@code wordCount} words, separated by spaces. */
  static String generateText(int wordCount, SplittableRandom random) {
    return joinWords(wordCount, 0, random);
  }

  /** Returns {@code wordCount} words that are not stop words, separated by spaces. */
  static String generateKeywords(int wordCount, SplittableRandom random) {
    return joinWords(wordCount, STOP_WORDS.size(), random);
  }

  /** Returns every word that a title or a description can contain, once. */
  static Stream<String> listWords() {
    Stream<String> words =
        IntStream.range(0, VOCABULARY_SIZE)
            .map(rank -> rank * ENTRY_BYTES)
            .mapToObj(
                start ->
                    new String(
                        WORD_TABLE, start, WORD_TABLE[start + ENTRY_BYTES - 1] - 1, ISO_8859_1));
    return Stream.concat(words, Catalog.listNouns()).distinct();
  }

  private static String joinWords(int wordCount, int minimumRank, SplittableRandom random) {
    byte[] text = new byte[wordCount * ENTRY_BYTES];
    int length = 0;
    int remainingCount = wordCount;
    while (remainingCount > 0) {
      int rank = WORD_RANKS.sampleRank(random);
      if (rank >= minimumRank) {
        System.arraycopy(WORD_TABLE, rank * ENTRY_BYTES, text, length, ENTRY_BYTES);
        length += WORD_TABLE[(rank + 1) * ENTRY_BYTES - 1];
        remainingCount--;
      }
    }
    return new String(text, 0, length - 1, ISO_8859_1);
  }

  private static byte[] createWordTable() {
    String[] onsets = "b c d g h j k l m n p r s t w y ng ny".split(" ");
    String[] vowels = "a a a i u e o".split(" ");
    String[] endings = ",,,n,ng,r,s,t,k,h,kan,an,nya".split(",");
    Set<String> words = new LinkedHashSet<>(STOP_WORDS);
    words.addAll(COMMON_WORDS);
    SplittableRandom random = new SplittableRandom(0);
    while (words.size() < VOCABULARY_SIZE) {
      StringBuilder word = new StringBuilder();
      for (int remaining = random.nextInt(2, 4); remaining > 0; remaining--) {
        word.append(onsets[random.nextInt(onsets.length)]);
        word.append(vowels[random.nextInt(vowels.length)]);
      }
      words.add(word.append(endings[random.nextInt(endings.length)]).toString());
    }
    ByteBuffer table = ByteBuffer.allocate(VOCABULARY_SIZE * ENTRY_BYTES);
    for (String word : words) {
      table.put(Arrays.copyOf((word + " ").getBytes(ISO_8859_1), ENTRY_BYTES - 1));
      table.put((byte) (word.length() + 1));
    }
    return table.array();
  }
}
