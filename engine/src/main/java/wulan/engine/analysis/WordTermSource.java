package wulan.engine.analysis;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * Analyzes a text word by word, for an analyzer whose tokens depend only on the run of characters
 * between two spaces. Lucene analyzes each distinct word, and a {@link WordCache} repeats the
 * result. See journal/decisions/word-analysis.md.
 */
final class WordTermSource implements TermSource {
  /** The tokenizers that end every token at a space, a tab or a line break. */
  private static final Set<String> WORD_TOKENIZER_TYPES =
      Set.of("standard", "whitespace", "letter", "lowercase");

  /** Beside the normalizing ones, the filters that change each token by itself, and remove none. */
  private static final Set<String> CHANGING_TYPES =
      Set.of(
          "stemmer",
          "snowball",
          "porter_stem",
          "kstem",
          "keyword_marker",
          "stemmer_override",
          "reverse",
          "apostrophe");

  private static final Set<String> REMOVING_TYPES = Set.of("stop", "length", "keep");

  /** At the end of a text, these discard the positions of tokens that earlier filters removed. */
  private static final Set<String> NGRAM_TYPES = Set.of("edge_ngram", "ngram");

  /** A longer text is streamed, so that it is not copied. */
  private static final int MAX_TEXT_LENGTH = 64 << 10;

  /** Most texts have fewer words than their length over this, so their arrays never grow. */
  private static final int MIN_MEAN_WORD_BYTES = 5;

  private final TermSource analyzer;
  private final WordCache cache;
  private final boolean lowercasesAlphanumerics;

  /**
   * @param analyzer has no character filter
   * @param lowercasesAlphanumerics whether a word of ASCII letters and digits is one token, its
   *     lowercase form
   */
  WordTermSource(Analyzer analyzer, boolean lowercasesAlphanumerics) {
    this.analyzer = TermSource.wrapAnalyzer(analyzer);
    this.cache = new WordCache(this.analyzer);
    this.lowercasesAlphanumerics = lowercasesAlphanumerics;
  }

  /** Returns whether a filter of {@code type} changes each token by itself, and removes none. */
  static boolean mapsEachToken(String type) {
    return CHANGING_TYPES.contains(type) || TokenFilters.NORMALIZING_TYPES.contains(type);
  }

  /** Returns whether a chain of these types gives a text the tokens of its words. */
  static boolean supportsChain(String tokenizerType, List<String> filterTypes) {
    boolean removesTokens = false;
    for (String type : filterTypes) {
      if (REMOVING_TYPES.contains(type) || (NGRAM_TYPES.contains(type) && !removesTokens)) {
        removesTokens = true;
      } else if (!mapsEachToken(type) && !type.equals("keyword_repeat")) {
        return false;
      }
    }
    return WORD_TOKENIZER_TYPES.contains(tokenizerType);
  }

  @Override
  public int emitTerms(String text, TermConsumer consumer) throws IOException {
    if (text.length() > MAX_TEXT_LENGTH) {
      return analyzer.emitTerms(text, consumer);
    }
    byte[] bytes = text.getBytes(UTF_8);
    Words words = new Words(bytes.length / MIN_MEAN_WORD_BYTES + 2);
    // An unpaired surrogate has become a question mark.
    if (!words.splitText(bytes)
        || (words.hasQuestionMark && !new String(bytes, UTF_8).equals(text))) {
      return analyzer.emitTerms(text, consumer);
    }
    byte[] @Nullable [] entries = WordCache.loadEntries(words.slots, words.count);
    BytesRef term = new BytesRef();
    int pendingIncrement = 0;
    for (int index = 0; index < words.count; index++) {
      int start = words.bounds[2 * index];
      int end = words.bounds[2 * index + 1];
      if (words.slots[index] >= 0) {
        pendingIncrement =
            cache.emitWord(bytes, start, end, entries[index], pendingIncrement, term, consumer);
        continue;
      }
      for (int offset = start; offset < end; offset++) {
        bytes[offset] |= 0x20; // The case bit, which digits have too.
      }
      term.bytes = bytes;
      term.offset = start;
      term.length = end - start;
      consumer.acceptTerm(term, pendingIncrement + 1);
      pendingIncrement = 0;
    }
    return pendingIncrement;
  }

  /** The words of one text. */
  private final class Words {
    /** The start and the end of each word. */
    int[] bounds;

    /** The cache slot of each word, or -1 if it only has to be lowercased. */
    int[] slots;

    int count;
    boolean hasQuestionMark;

    Words(int capacity) {
      bounds = new int[2 * capacity];
      slots = new int[capacity];
    }

    /** Returns false for a text with a long word, as in scripts without spaces. */
    boolean splitText(byte[] bytes) {
      for (int start = 0, end; start < bytes.length; start = end + 1) {
        boolean alphanumeric = lowercasesAlphanumerics;
        for (end = start; end < bytes.length && !isSeparator(bytes[end]); end++) {
          alphanumeric &= isAlphanumeric(bytes[end]);
          hasQuestionMark |= bytes[end] == '?';
        }
        if (end - start > WordCache.MAX_WORD_BYTES) {
          return false;
        } else if (end > start) {
          addWord(start, end, alphanumeric ? -1 : cache.computeSlot(bytes, start, end));
        }
      }
      return true;
    }

    private void addWord(int start, int end, int slot) {
      if (count == slots.length) {
        slots = Arrays.copyOf(slots, 2 * count);
        bounds = Arrays.copyOf(bounds, 4 * count);
      }
      bounds[2 * count] = start;
      bounds[2 * count + 1] = end;
      slots[count++] = slot;
    }
  }

  private static boolean isSeparator(byte character) {
    return character <= ' '
        && (character == ' ' || character == '\n' || character == '\r' || character == '\t');
  }

  private static boolean isAlphanumeric(byte character) {
    return (char) ((character | 0x20) - 'a') < 26 || (char) (character - '0') < 10;
  }
}
