package wulan.engine.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static wulan.engine.store.ListingHistory.INDEX;
import static wulan.engine.store.TestIndices.SHARD_ID;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import wulan.engineapi.store.ShardStore;
import wulan.runtime.disk.CorruptDataException;

/** Damage to a shard's last copy that costs more than the damaged bytes. */
class MultipleCorruptionTest {
  private static final String FIRST_SOURCE = "{\"price\":1}";

  private LuceneStoreProvider provider;
  private FaultyDirectory directory;

  @BeforeEach
  void createStore(@TempDir Path root) throws IOException {
    provider = TestIndices.createProvider(root, path -> directory = new FaultyDirectory(path));
    try (ShardStore store = provider.openStore(SHARD_ID, INDEX)) {
      store.applyOperations(
          INDEX,
          List.of(
              TestIndices.createOperation(INDEX, 0, "intact", FIRST_SOURCE),
              TestIndices.createOperation(INDEX, 1, "damaged", "{\"price\":2}")));
      store.commitStore(new byte[0]);
    }
  }

  @AfterEach
  void closeProvider() throws IOException {
    provider.close();
  }

  /** This damage breaks an assumption of docs/guarantees.md, so only safety is promised. */
  @Test
  void refusesASegmentWithACorruptIndexAndACorruptRecordAndKeepsItsFiles() throws IOException {
    TestIndices.corruptSegments(directory.getPath(), "WulanSegment", 60);
    TestIndices.corruptSegments(directory.getPath(), "{\"price\":2}", 1);
    Map<String, String> damagedFiles = readFiles();

    for (int attempt = 0; attempt < 2; attempt++) {
      assertThatThrownBy(() -> provider.openStore(SHARD_ID, INDEX))
          .isInstanceOf(CorruptDataException.class);
      assertThat(readFiles()).containsAllEntriesOf(damagedFiles);
    }
  }

  private Map<String, String> readFiles() throws IOException {
    Map<String, String> contents = new TreeMap<>();
    for (String name : directory.listFiles()) {
      contents.put(name, Files.readString(directory.getPath().resolve(name), ISO_8859_1));
    }
    return contents;
  }
}
