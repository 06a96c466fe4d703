package wulan.engine.store;

import static org.assertj.core.api.Assertions.assertThat;
import static wulan.engine.store.ListingHistory.INDEX;
import static wulan.engine.store.TestIndices.SHARD_ID;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import wulan.engine.document.IndexSchemas;
import wulan.engineapi.store.ShardStore;

/** A process loads the native library once, so the store runs in a child process. */
class CompressionLibraryTest {
  @TempDir Path directory;

  @Test
  void storesLargeValuesWithoutAUsableTemporaryDirectory() throws Exception {
    Path dataDirectory = directory.resolve("shards");
    Path outputFile = directory.resolve("output");

    int exitCode =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx256m",
                "-Djava.io.tmpdir=" + directory.resolve("missing"),
                "-cp",
                System.getProperty("java.class.path"),
                StoreProcess.class.getName(),
                dataDirectory.toString())
            .redirectErrorStream(true)
            .redirectOutput(outputFile.toFile())
            .start()
            .waitFor();

    assertThat(outputFile).content().doesNotContain("Exception");
    assertThat(exitCode).isZero();
    assertThat(dataDirectory).isDirectoryNotContaining("glob:**zstd*");
  }

  /** Writes and reads listings in the data directory {@code arguments[0]}. */
  static final class StoreProcess {
    private StoreProcess() {}

    static void main(String[] arguments) throws IOException {
      ListingHistory history = new ListingHistory(1, 5);
      try (LuceneStoreProvider provider =
          new LuceneStoreProvider(Path.of(arguments[0]), new IndexSchemas())) {
        ShardStore store = provider.openStore(SHARD_ID, INDEX);
        store.applyOperations(INDEX, history.addOperations(10));
        history.verifyDocuments(store, history.getLastSeqNo());
      }
    }
  }
}
