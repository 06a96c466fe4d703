package wulan.server.formats;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.runtime.Unit;
import wulan.runtime.codec.Codec;
import wulan.runtime.codec.Declarations;
import wulan.runtime.codec.FormatVersions;
import wulan.runtime.codec.MessageTypes;
import wulan.runtime.codec.RecordCodec;

/** Decodes the bytes that a released build has written for every stored type. */
class RecordSamplesTest {
  private static final Path DIRECTORY = Path.of("src/test/resources/formats");

  @ParameterizedTest(name = "format version {0}")
  @ValueSource(ints = {1, 2, 3, 4, 5})
  @SuppressWarnings("unchecked")
  void decodesSamplesOfEveryStoredType(int version) throws IOException {
    MessageTypes.registerTypes(Unit.class);
    List<String> lines = Files.readAllLines(DIRECTORY.resolve("samples-" + version + ".txt"));
    for (String line : lines) {
      String[] columns = line.split(" ", 3);
      Codec<Object> codec =
          RecordCodec.getCodec((Class<Object>) EncodedTypes.TYPES_BY_NAME.get(columns[0]));
      byte[] bytes = HexFormat.of().parseHex(columns[1]);
      Object value = codec.decodeValue(bytes, version);
      assertThat(
              RecordSamples.describeValue(
                  value, component -> Declarations.getFirstVersion(component) <= version))
          .as(columns[0])
          .isEqualTo(columns[2]);
      if (version >= FormatVersions.BASE) {
        // A cluster writes this version until its upgrade is finalized.
        assertThat(codec.encodeValue(value, version)).as(columns[0]).isEqualTo(bytes);
      } else {
        // A migration writes the value again in the base version.
        Object migratedValue = codec.decodeValue(codec.encodeValue(value), FormatVersions.BASE);
        assertThat(RecordSamples.describeValue(migratedValue, _ -> true))
            .as(columns[0])
            .isEqualTo(RecordSamples.describeValue(value, _ -> true));
      }
    }
    assertThat(listNames(lines)).isEqualTo(listTypeNames(version));
  }

  /** Lets a released build write its samples; see docs/formats.md. */
  @Test
  @EnabledIfSystemProperty(named = "wulan.fixture.release", matches = ".+")
  void generateSamples() throws IOException {
    MessageTypes.registerTypes(Unit.class);
    int version = FormatVersions.getLatest();
    Files.write(
        DIRECTORY.resolve("samples-" + version + ".txt"),
        listTypeNames(version).stream()
            .flatMap(
                name ->
                    RecordSamples.createSampleLines(
                        name, EncodedTypes.TYPES_BY_NAME.get(name), version)
                        .stream())
            .toList(),
        StandardOpenOption.CREATE_NEW);
  }

  private static List<String> listTypeNames(int version) throws IOException {
    return listNames(ListingFiles.readListing(version));
  }

  private static List<String> listNames(List<String> lines) {
    // The transport sends the bytes of a chunk without a codec.
    return lines.stream()
        .map(line -> line.split(" ", 2)[0])
        .filter(name -> !name.equals("runtime.ByteChunk"))
        .distinct()
        .sorted()
        .toList();
  }
}
