package wulan.runtime.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class RecordCodecTest {
  sealed interface Tree {}

  record Leaf(long number, @Nullable String text, byte @Nullable [] bytes) implements Tree {}

  record Branch(List<Tree> children, Map<String, @Nullable Object> values, TimeUnit unit)
      implements Tree {}

  private static final Codec<Tree> TREES = RecordCodec.getCodec(Tree.class);

  @Property
  void decodesWhatItEncoded(@ForAll long number, @ForAll String text, @ForAll double fraction) {
    Map<String, Object> values = new LinkedHashMap<>();
    values.put("fraction", fraction);
    values.put("absent", null);
    Tree tree =
        new Branch(
            List.of(new Leaf(number, text, null), new Branch(List.of(), Map.of(), TimeUnit.DAYS)),
            values,
            TimeUnit.SECONDS);
    assertThat(TREES.decodeValue(TREES.encodeValue(tree))).isEqualTo(tree);
  }

  @Test
  void keepsItsByteLayout() {
    assertThat(HexFormat.of().formatHex(TREES.encodeValue(new Leaf(-65, "é", new byte[] {7}))))
        .isEqualTo("137e" + "8101" + "0104c3a9" + "010207");
  }

  @Test
  void refusesEveryTruncation() {
    byte[] encoded =
        TREES.encodeValue(
            new Branch(
                List.of(new Leaf(1L << 40, "abc", new byte[3])), Map.of("a", 1.5f), TimeUnit.DAYS));
    for (int length = 0; length < encoded.length; length++) {
      byte[] truncated = Arrays.copyOf(encoded, length);
      assertThatThrownBy(() -> TREES.decodeValue(truncated)).isInstanceOf(RuntimeException.class);
    }
  }

  @Test
  void refusesLengthBeyondInputBeforeAllocating() {
    byte[] hugeLength = RecordCodec.getCodec(Integer.class).encodeValue(Integer.MAX_VALUE);
    assertThatThrownBy(() -> RecordCodec.getCodec(long[].class).decodeValue(hugeLength))
        .isInstanceOf(IndexOutOfBoundsException.class);
  }
}
