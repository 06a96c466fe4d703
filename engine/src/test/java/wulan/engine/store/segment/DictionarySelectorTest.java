package wulan.engine.store.segment;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class DictionarySelectorTest {
  private static final String FURNITURE =
      "{\"title\":\"meja makan kayu jati %d\",\"category\":\"furniture\",\"price\":%d}";
  private static final String VEHICLE =
      "{\"make\":\"Toyota\",\"transmission\":\"automatic\",\"mileage_km\":%d,\"vin\":\"MHF%d\"}";

  private final SplittableRandom random = new SplittableRandom(1);
  private final HeadDictionary current = HeadDictionary.trainDictionary(createSamples(FURNITURE));

  @Test
  void keepsTheDictionaryForDocumentsOfTheSameKind() {
    assertThat(DictionarySelector.retrainDictionary(current, createSamples(FURNITURE)))
        .isSameAs(current);
  }

  @Test
  void replacesTheDictionaryWhenTheDocumentsHaveChanged() {
    HeadDictionary selected = DictionarySelector.retrainDictionary(current, createSamples(VEHICLE));
    List<byte[]> heads = createSamples(VEHICLE);
    assertThat(selected.measureCompression(heads)).isLessThan(current.measureCompression(heads));
  }

  private List<byte[]> createSamples(String format) {
    return Stream.generate(() -> format.formatted(random.nextLong(), random.nextLong()))
        .limit(2_000)
        .map(json -> json.getBytes(UTF_8))
        .toList();
  }
}
