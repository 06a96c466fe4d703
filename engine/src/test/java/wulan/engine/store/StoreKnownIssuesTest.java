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
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import wulan.replication.ShardStore;

/** Corruption of a shard's last copy that costs more than the corrupt bytes. */
class StoreKnownIssuesTest {
  @Test
  @ExpectedToFail(
      value = "A lost tombstone can be neither overwritten nor merged.",
      withExceptions = AssertionError.class)
  void mergesASegmentWithALostTombstone(@TempDir Path root) throws IOException {
    try (LuceneStoreProvider provider = TestIndices.createProvider(root, FaultyDirectory::new)) {
      try (ShardStore store = provider.openStore(SHARD_ID, INDEX)) {
        store.applyOperations(INDEX, List.of(TestIndices.createOperation(INDEX, 0, "sold1", null)));
        store.commitStore(new byte[0]);
      }
      try (Stream<Path> files = Files.walk(root)) {
        for (Path file : files.filter(Files::isRegularFile).toList()) {
          String content = Files.readString(file, ISO_8859_1);
          Files.writeString(file, content.replace("sold1", "sold2"), ISO_8859_1);
        }
      }
      ShardStore store = provider.openStore(SHARD_ID, INDEX);
      store.setSoleCopy(true);
      var _ = catchThrowable(() -> store.getDocument("sold1", false));
      store.pinLastCommit().close();

      assertThatCode(() -> store.forceMerge(1)).doesNotThrowAnyException();
    }
  }

  @Test
  @ExpectedToFail(
      value =
          "A corrupt live document in a segment of 0.1.0 prevents every file copy of its shard.",
      withExceptions = AssertionError.class)
  void copiesAnUnconvertedSegmentWithACorruptDocument(@TempDir Path root) throws IOException {
    for (Path file : ReleasedStore.listReleasedSegments(ReleasedStore.extractStore(root))) {
      String content = Files.readString(file, ISO_8859_1);
      Files.writeString(file, content.replace("listing 77\"", "listing 78\""), ISO_8859_1);
    }
    try (LuceneStoreProvider provider = TestIndices.createProvider(root, FaultyDirectory::new)) {
      ShardStore store = provider.openStore(SHARD_ID, INDEX);
      store.setSoleCopy(true);
      var _ = catchThrowable(() -> store.getDocument("small77", true));

      assertThatCode(() -> store.pinLastCommit().close()).doesNotThrowAnyException();
    }
  }
}
