package wulan.bench.workload;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.bench.check.ResponseParser;

class ListingDetailsTest {
  @ParameterizedTest
  @ValueSource(ints = {ListingDetails.MIN_LISTING_BYTES, 17_000, 150_000})
  void listingHasTheRequestedSizeAndAnyChangeOfItsDetailsIsDetected(int listingBytes)
      throws IOException {
    Dataset dataset = new Dataset(1, "test-", 1, 1, 10, listingBytes, true);
    Listing listing = new ListingGenerator(dataset).generateLoadedListing(0, 7);
    String source =
        new String(new Write(0, OperationKind.CREATE, listing).createCall(dataset).body(), UTF_8);

    assertThat(source.length()).isCloseTo(listingBytes, withinPercentage(10));
    assertThat(parseSource(source)).isEqualTo(listing);
    assertThatThrownBy(() -> parseSource(source.replace(".jpg", ".png")))
        .hasMessageContaining("the details of listing 7 fail their checksum");
  }

  private static Listing parseSource(String source) throws IOException {
    return ResponseParser.parseGet(("{\"found\":true,\"_source\":" + source + "}").getBytes(UTF_8))
        .listing();
  }
}
