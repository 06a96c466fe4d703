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
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import wulan.engineapi.store.Operation;
import wulan.engineapi.store.ReadFailedException;
import wulan.engineapi.store.ShardStore;

/** The record or the large value of one live document of a shard's last copy cannot be read. */
class UnreadableLastCopyTest {
  private static final String INTACT_SOURCE = "{\"price\":1}";
  private static final String DAMAGED_SOURCE =
      new SplittableRandom(1)
          .ints(5000, 0, 1000)
          .mapToObj(Integer::toString)
          .collect(Collectors.joining(" ", "{\"price\":2,\"unmapped\":\"", "\"}"));

  private LuceneStoreProvider provider;
  private FaultyDirectory directory;
  private ShardStore store;

  @BeforeEach
  void createStore(@TempDir Path root) throws IOException {
    provider = TestIndices.createProvider(root, path -> directory = new FaultyDirectory(path));
    store = provider.openStore(SHARD_ID, INDEX);
    store.applyOperations(
        INDEX,
        List.of(
            TestIndices.createOperation(INDEX, 0, "damaged", DAMAGED_SOURCE),
            TestIndices.createOperation(INDEX, 1, "intact", INTACT_SOURCE)));
    store.commitStore(new byte[0]);
    reopenStore();
  }

  @AfterEach
  void closeProvider() throws IOException {
    provider.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"segment", "values"})
  void keepsItUntilItsReadsSucceed(String prefix) throws IOException {
    failReads(prefix);
    assertThat(store.listDamagedDocuments()).isEqualTo(Map.of("damaged", 0L));

    assertThatThrownBy(store::pinLastCommit).isInstanceOf(ReadFailedException.class);

    assertThat(store.mayHaveLostDocuments()).isFalse();
    directory.unreadableByte = null;
    assertThat(store.getDocument("damaged", true).source()).asString().isEqualTo(DAMAGED_SOURCE);
  }

  @Test
  @ExpectedToFail(
      value = "An unreadable live document prevents every file copy of its shard.",
      withExceptions = ReadFailedException.class)
  void copiesTheOtherDocuments() throws IOException {
    assertCopyOmitsFile(failReads("segment"));
  }

  @Test
  @ExpectedToFail(
      value = "An unreadable large value prevents every file copy of its shard.",
      withExceptions = ReadFailedException.class)
  void copiesAStoreWithAnUnreadableValue() throws IOException {
    assertCopyOmitsFile(failReads("values"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"segment", "values"})
  void copiesTheStoreAfterARepair(String prefix) throws IOException {
    // The lookup reads without the injected error, as that of another node would.
    String name = failReads(prefix);
    assertThat(provider.findIntactDocument(SHARD_ID, "damaged", 1)).isNull();
    Operation original = provider.findIntactDocument(SHARD_ID, "damaged", 0);

    store.applyOperations(INDEX, List.of(original.withPosition(1, 2, 2000)));

    assertThat(store.listDamagedDocuments()).isEmpty();
    store.commitStore(new byte[0]);
    assertCopyOmitsFile(name);
    assertThat(store.getDocument("damaged", true).source()).asString().isEqualTo(DAMAGED_SOURCE);
    assertThat(store.getDocument("intact", true).source()).asString().isEqualTo(INTACT_SOURCE);
  }

  @Test
  void readsADocumentOfAClosedStoreWithoutChangingItsFiles() throws IOException {
    store.close();
    List<String> names = directory.listFiles();

    assertThat(provider.findIntactDocument(SHARD_ID, "damaged", 0).source())
        .asString()
        .isEqualTo(DAMAGED_SOURCE);
    assertThat(provider.findIntactDocument(SHARD_ID, "missing", 0)).isNull();

    assertThat(directory.listFiles()).isEqualTo(names);
  }

  private void assertCopyOmitsFile(String name) throws IOException {
    try (ShardStore.PinnedCommit commit = store.pinLastCommit()) {
      assertThat(commit.listFiles()).noneMatch(file -> file.name().equals(name));
    }
  }

  /** Makes one byte of the document unreadable, and returns the name of its file. */
  private String failReads(String prefix) throws IOException {
    String name =
        store.listCommittedFiles().stream()
            .filter(candidate -> candidate.startsWith(prefix))
            .findAny()
            .orElseThrow();
    int offset =
        prefix.equals("values")
            ? 1000
            : Files.readString(directory.getPath().resolve(name), ISO_8859_1)
                .indexOf("{\"price\":2");
    directory.unreadableByte = new FaultyDirectory.FileOffset(name, offset);
    assertThatThrownBy(() -> store.getDocument("damaged", true))
        .isInstanceOf(ReadFailedException.class);
    return name;
  }

  private void reopenStore() throws IOException {
    store.close();
    store = provider.openStore(SHARD_ID, INDEX);
    store.setSoleCopy(true);
  }
}
