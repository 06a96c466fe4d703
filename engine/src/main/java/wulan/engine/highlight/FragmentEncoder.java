package wulan.engine.highlight;

import org.apache.lucene.search.highlight.Encoder;
import org.apache.lucene.search.highlight.SimpleHTMLEncoder;
import wulan.api.query.Highlight;
import wulan.runtime.memory.TaskMemory;

/** Applies the option {@code encoder}, after it has reserved the characters that this adds. */
record FragmentEncoder(Highlight.Field options) implements Encoder {
  private static final String ESCAPED_CHARACTERS = "\"&<>'/";

  /** The longest entity has six characters. */
  private static final int MAX_ADDED_LENGTH = 5;

  /** A character takes two bytes in each of two growing builders and their strings. */
  private static final int BYTES_PER_CHARACTER = 8;

  @Override
  public String encodeText(String text) {
    if (!options.encodesHtml()) {
      return text;
    }
    long escapedCount = 0;
    for (int i = 0; i < text.length(); i++) {
      escapedCount += ESCAPED_CHARACTERS.indexOf(text.charAt(i)) < 0 ? 0 : 1;
    }
    if (escapedCount == 0) {
      return text;
    }
    TaskMemory.reserveBytes(escapedCount * MAX_ADDED_LENGTH * BYTES_PER_CHARACTER);
    return SimpleHTMLEncoder.htmlEncode(text);
  }
}
