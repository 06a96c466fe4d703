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
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import wulan.engineapi.store.ReadFailedException;
import wulan.engineapi.store.ShardStore;
import wulan.runtime.budget.BackgroundBudget;
import wulan.runtime.codec.FormatVersions;

/** The second record of the only segment of a sole copy cannot be read. */
class UnreadableRecordTest {
  private static final String FIRST_SOURCE = "{\"price\":1}";

  private LuceneStoreProvider provider;
  private FaultyDirectory directory;
  private ShardStore store;
  private String segmentName;

  @BeforeEach
  void createStore(@TempDir Path root) throws IOException {
    // With value files of 8 MiB, the size of a replaced segment does not make a commit due.
    StoreMaintenance maintenance =
        new StoreMaintenance(
            new StoreLimits(512 << 20, 64 << 20, 2048, 2048, 256 << 20, 8 << 20),
            FormatVersions::getLatest,
            new BackgroundBudget(System::nanoTime));
    provider =
        new LuceneStoreProvider(
            root, TestIndices.SCHEMAS, maintenance, path -> directory = new FaultyDirectory(path));
    store = provider.openStore(SHARD_ID, INDEX);
    applyWrite(0, "intact", FIRST_SOURCE);
    applyWrite(1, "damaged", "{\"price\":2}");
    store.commitStore(new byte[0]);
    store.close();
    store = provider.openStore(SHARD_ID, INDEX);
    store.setSoleCopy(true);
    segmentName =
        directory.listFiles().stream()
            .filter(name -> name.startsWith("segment"))
            .findAny()
            .orElseThrow();
    long recordOffset =
        Files.readString(directory.getPath().resolve(segmentName), ISO_8859_1).indexOf(FIRST_SOURCE)
            + (long) FIRST_SOURCE.length();
    directory.isUnreadable = (name, offset) -> name.equals(segmentName) && offset == recordOffset;
  }

  @AfterEach
  void closeProvider() throws IOException {
    provider.close();
  }

  @Test
  void soleCopyReplacesAnUnreadableDocument() throws IOException {
    assertThatThrownBy(() -> store.getDocument("damaged", true))
        .isInstanceOf(ReadFailedException.class)
        .hasMessageContaining("[damaged]");

    assertThat(store.findReplacedVersion("damaged").seqNo()).isEqualTo(1);
    applyWrite(2, "damaged", FIRST_SOURCE);

    assertThat(store.getDocument("damaged", true).seqNo()).isEqualTo(2);
  }

  @Test
  void rewriteOfAnUnreadableFileMakesACommitDue() throws IOException {
    applyWrite(2, "damaged", FIRST_SOURCE);
    assertThat(store.isCommitDue()).isFalse();

    store.pinLastCommit().close();

    assertThat(store.isCommitDue()).isTrue();
    store.commitStore(new byte[0]);
    store.refreshReader();
    // A background thread deletes the replaced file.
    TestIndices.waitUntil(() -> !directory.listFiles().contains(segmentName));
    store.pinLastCommit().close();
    assertThat(store.findFault()).isNull();
    assertThat(store.isCommitDue()).isFalse();
  }

  private void applyWrite(long seqNo, String id, String source) throws IOException {
    store.applyOperations(INDEX, List.of(TestIndices.createOperation(INDEX, seqNo, id, source)));
  }
}
