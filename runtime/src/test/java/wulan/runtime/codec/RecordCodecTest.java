package wulan.runtime.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import wulan.runtime.WulanException;

class RecordCodecTest {
  sealed interface Tree {}

  @TypeId(0x137e)
  record Leaf(long number, @Nullable String text, byte @Nullable [] bytes) implements Tree {}

  enum Unit {
    @TypeId(7)
    SECONDS,
    @TypeId(3)
    DAYS,
    @TypeId(9)
    @Since(3)
    WEEKS
  }

  @TypeId(2)
  @Since(3)
  record Stump() implements Tree {}

  record Listing(
      String title,
      @Since(2) long price,
      @Since(value = 2, defaultValue = "-1") long externalVersion,
      @Since(2) @Nullable String city,
      @Since(2) Unit unit,
      @Since(3) List<String> tags) {}

  record Page(String title, @Since(value = 2, droppable = true) long sizeHint) {}

  private static final Codec<Listing> LISTINGS = RecordCodec.getCodec(Listing.class);

  @TypeId(1)
  record Branch(List<Tree> children, Map<String, @Nullable Object> values, Unit unit)
      implements Tree {}

  private static final Codec<Tree> TREES = RecordCodec.getCodec(Tree.class);

  @Property
  void decodesWhatItEncoded(@ForAll long number, @ForAll String text, @ForAll double fraction) {
    Map<String, Object> values = new LinkedHashMap<>();
    values.put("fraction", fraction);
    values.put("absent", null);
    Tree tree =
        new Branch(
            List.of(new Leaf(number, text, null), new Branch(List.of(), Map.of(), Unit.DAYS)),
            values,
            Unit.SECONDS);
    assertThat(TREES.decodeValue(TREES.encodeValue(tree))).isEqualTo(tree);
  }

  @Test
  void writesEarlierVersionWithoutDroppableComponent() {
    Codec<Page> codec = RecordCodec.getCodec(Page.class);
    Page page = new Page("cars", 7);
    assertThat(codec.decodeValue(codec.encodeValue(page, 1), 1)).isEqualTo(new Page("cars", 0));
    assertThat(codec.decodeValue(codec.encodeValue(page, 2), 2)).isEqualTo(page);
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
                List.of(new Leaf(1L << 40, "abc", new byte[3])), Map.of("a", 1.5f), Unit.DAYS));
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

  @Test
  void givesDefaultsToComponentsThatAnEarlierVersionLacks() {
    Listing defaults = new Listing("a", 0, -1, null, Unit.DAYS, List.of());
    assertThat(LISTINGS.decodeValue(new byte[] {2, 'a'}, 1)).isEqualTo(defaults);
    assertThat(LISTINGS.encodeValue(defaults, 1)).containsExactly(2, 'a');
    Listing full = new Listing("a", 5, 6, "b", Unit.WEEKS, List.of("c"));
    assertThat(LISTINGS.decodeValue(LISTINGS.encodeValue(full, 3), 3)).isEqualTo(full);
  }

  @Test
  void refusesToWriteWhatAnEarlierVersionLacks() {
    assertThatThrownBy(
            () -> LISTINGS.encodeValue(new Listing("a", 0, 0, null, Unit.DAYS, List.of("c")), 2))
        .isInstanceOf(WulanException.class)
        .hasMessageContaining("Listing.tags needs cluster format version 3");
    assertThatThrownBy(
            () -> LISTINGS.encodeValue(new Listing("a", 0, 0, null, Unit.WEEKS, List.of()), 2))
        .hasMessageContaining("Unit WEEKS needs cluster format version 3");
    assertThatThrownBy(() -> TREES.encodeValue(new Stump(), 2))
        .hasMessageContaining("Stump needs cluster format version 3");
  }

  @Test
  void encodesEnumConstantByItsTypeId() {
    assertThat(RecordCodec.getCodec(Unit.class).encodeValue(Unit.SECONDS)).containsExactly(14);
  }

  @Test
  void refusesTrailingBytesAndNewerVersions() {
    assertThatThrownBy(() -> LISTINGS.decodeValue(new byte[] {2, 'a', 0}, 1))
        .hasMessage("1 bytes remain after the last value");
    byte[] newer = TREES.encodeVersioned(new Stump(), FormatVersions.getLatest() + 1);
    assertThatThrownBy(() -> TREES.decodeVersioned(newer, "a tree"))
        .isInstanceOf(UnsupportedFormatException.class);
  }
}
