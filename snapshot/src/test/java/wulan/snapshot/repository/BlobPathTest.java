package wulan.snapshot.repository;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.reflect.Proxy;
import org.junit.jupiter.api.Test;
import wulan.runtime.IndexUuid;
import wulan.runtime.codec.FormatVersions;
import wulan.runtime.disk.CorruptDataException;
import wulan.state.backup.RepositoryDefinition;
import wulan.state.settings.Settings;

class BlobPathTest {
  @Test
  void readsNoBlobWhoseNameLeavesTheRepository() {
    BlobStore unusedStore =
        (BlobStore)
            Proxy.newProxyInstance(
                BlobStore.class.getClassLoader(),
                new Class<?>[] {BlobStore.class},
                (_, method, _) -> {
                  throw new AssertionError("the store got a call of " + method.getName());
                });
    Repository repository =
        new Repository(
            new RepositoryDefinition("backups", "fs", Settings.EMPTY),
            unusedStore,
            FormatVersions.getLatest());

    assertThatThrownBy(() -> repository.readShards("../../other/snapshots/1", new IndexUuid(1)))
        .isInstanceOf(CorruptDataException.class);
  }
}
