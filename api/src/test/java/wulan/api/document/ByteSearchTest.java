package wulan.api.document;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ByteSearchTest {
  /** The searched bytes, their neighbors, and the same with the high bit. */
  private static final byte[] ALPHABET = {
    '"', '\\', '!', '#', ']', 0, 1, (byte) 0xA2, (byte) 0xDC, (byte) 0x80, -1
  };

  @Test
  void countsTheTokensThatAPatternFinds() {
    Pattern token = Pattern.compile("[a-zA-Z0-9\\x80-\\xff]+|[\\[{,]");
    SplittableRandom random = new SplittableRandom(1);
    for (int round = 0; round < 20_000; round++) {
      byte[] bytes = new byte[random.nextInt(40)];
      for (int offset = 0; offset < bytes.length; offset++) {
        bytes[offset] = (byte) random.nextInt(random.nextInt(4) == 0 ? 256 : 128);
      }
      int start = random.nextInt(bytes.length + 1);
      int end = random.nextInt(start, bytes.length + 1);
      assertThat(ByteSearch.countTokens(bytes, start, end))
          .isEqualTo(
              token.matcher(new String(bytes, start, end - start, ISO_8859_1)).results().count());
    }
  }

  @Test
  void findsWhatAScanOfSingleBytesFinds() {
    SplittableRandom random = new SplittableRandom(1);
    for (int round = 0; round < 20_000; round++) {
      byte[] bytes = new byte[random.nextInt(40)];
      for (int offset = 0; offset < bytes.length; offset++) {
        bytes[offset] = ALPHABET[random.nextInt(random.nextInt(3) == 0 ? 0 : 2, ALPHABET.length)];
      }
      int start = random.nextInt(bytes.length + 1);
      assertThat(ByteSearch.findEither(bytes, start, '"', '\\'))
          .isEqualTo(
              IntStream.range(start, bytes.length)
                  .filter(offset -> bytes[offset] == '"' || bytes[offset] == '\\')
                  .findFirst()
                  .orElse(bytes.length));
    }
  }
}
