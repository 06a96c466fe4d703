package wulan.engine.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.catchThrowable;
import static wulan.engine.store.ListingHistory.INDEX;
import static wulan.engine.store.TestIndices.SHARD_ID;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import wulan.replication.ShardStore;

/** Corruption of a shard's last copy that costs more than the corrupt bytes. */
class StoreKnownIssuesTest {
  private final ListingHistory history = new ListingHistory(1, 2);
  private LuceneStoreProvider provider;
  private FaultyDirectory directory;

  @BeforeEach
  void createStore(@TempDir Path root) throws IOException {
    provider = TestIndices.createProvider(root, path -> directory = new FaultyDirectory(path));
    try (ShardStore store = provider.openStore(SHARD_ID, INDEX)) {
      store.applyOperations(
          INDEX,
          List.of(history.addOperation("id1", "price"), history.addOperation("id2", "price")));
      store.commitStore(new byte[0]);
    }
  }

  @AfterEach
  void closeProvider() throws IOException {
    provider.close();
  }

  @Test
  @ExpectedToFail(
      value = "One corrupt live document prevents every file copy of its shard.",
      withExceptions = AssertionError.class)
  void copiesTheFilesOfAStoreWithACorruptDocument() throws IOException {
    corruptFile("segment", "\"title\" : ");
    ShardStore store = provider.openStore(SHARD_ID, INDEX);
    var _ = catchThrowable(() -> store.getDocument("id2", true));

    assertThatCode(() -> store.pinLastCommit().close()).doesNotThrowAnyException();
  }

  /**
   * Changes the second byte of {@code marker} in the first file with {@code prefix} that has it.
   */
  private void corruptFile(String prefix, String marker) throws IOException {
    for (String name : directory.listFiles()) {
      Path file = directory.getPath().resolve(name);
      byte[] content = Files.readAllBytes(file);
      int offset = new String(content, ISO_8859_1).lastIndexOf(marker);
      if (name.startsWith(prefix) && offset >= 0) {
        content[offset + 1] ^= 1;
        Files.write(file, content);
        return;
      }
    }
    throw new IllegalStateException("no file with the prefix " + prefix + " contains " + marker);
  }
}
