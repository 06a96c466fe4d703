package wulan.server.formats;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import wulan.master.protocol.MasterCalls;
import wulan.runtime.codec.Declarations;
import wulan.runtime.codec.FormatVersions;
import wulan.state.MasterRequest;

/** Compares the declarations of all stored and wire records with the committed listings. */
class FormatListingTest {
  /** The last format version that a release has written. Its listing never changes. */
  private static final int LAST_RELEASED_VERSION = 5;

  @Test
  void keepsEveryReleasedFormat() throws IOException {
    for (int version = FormatVersions.FIRST; version <= LAST_RELEASED_VERSION; version++) {
      List<String> lines = ListingFiles.readListing(version);
      assertThat(lines).isNotEmpty();
      for (String line : lines) {
        Class<?> type = EncodedTypes.TYPES_BY_NAME.get(line.substring(0, line.indexOf(' ')));
        assertThat(type == null ? "no such type" : new FormatListing(version).describeType(type))
            .as(
                "the released format version %d: mark an addition with @Since; after a rename, change only the names in its listing",
                version)
            .isEqualTo(line);
      }
    }
  }

  @Test
  void listsEveryTypeOfTheLatestFormat() throws IOException {
    int version = FormatVersions.getLatest();
    List<String> lines = new FormatListing(version).describeAllTypes();
    if (Boolean.getBoolean("wulan.formats.update") && version > LAST_RELEASED_VERSION) {
      ListingFiles.writeListing(version, lines);
    }
    assertThat(lines)
        .as(
            "format version %d; if the change is intended, run this test with -Dwulan.formats.update",
            version)
        .containsExactlyElementsOf(ListingFiles.readListing(version));
  }

  @Test
  void givesEachMessageItsOwnTypeId() {
    assertThat(EncodedTypes.MESSAGES.stream().map(Declarations::getTypeId)).doesNotHaveDuplicates();
  }

  @Test
  void registersEveryMasterRequest() {
    assertThat(EncodedTypes.MESSAGES.stream().filter(MasterRequest.class::isAssignableFrom))
        .as("MasterCalls.REQUEST_TYPES")
        .containsExactlyInAnyOrderElementsOf(
            MasterCalls.REQUEST_TYPES.stream()
                .flatMap(type -> Declarations.listConcreteTypes(type).stream())
                .toList());
  }
}
