package wulan.engine.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import wulan.engine.store.file.BlockCache;
import wulan.engine.store.file.SectionReader;
import wulan.engine.store.file.TestSections;
import wulan.runtime.WulanException;

class BlockCacheBatchesTest {
  private final BlockCache cache = new BlockCache(1 << 20);

  /** Each item is the number of mebibytes that it loads. */
  private List<Integer> loadItems(List<Integer> items) throws IOException {
    return SectionReader.callTask(
        () ->
            BlockCacheBatches.processItems(
                items,
                _ -> 0,
                batch -> {
                  for (int mebibytes : batch) {
                    TestSections.loadNewSection(cache, mebibytes << 20);
                    SectionReader.getCurrent().checkLoadedBytes();
                  }
                  return batch;
                }));
  }

  @Test
  void processesItemsInOrderThatExceedTheCacheOnlyTogether() throws IOException {
    List<Integer> items = List.of(1, 2, 3, 40, 41, 4, 5);

    assertThat(loadItems(items)).isEqualTo(items);
  }

  @Test
  void refusesAnItemThatAloneExceedsTheCacheWithAStatusThatIsNotRetried() {
    assertThatThrownBy(() -> loadItems(List.of(1, 80)))
        .isInstanceOfSatisfying(
            WulanException.class,
            exception -> assertThat(exception.getFailure().status()).isEqualTo(400));
  }

  @Test
  @ExpectedToFail(
      value = "A task keeps all blocks that it reads of one shard.",
      withExceptions = AssertionError.class)
  void processesAnItemThatAloneExceedsTheCache() {
    assertThatCode(() -> loadItems(List.of(80))).doesNotThrowAnyException();
  }
}
