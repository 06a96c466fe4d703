package wulan.engine.store;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.util.IOUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import wulan.engine.document.IndexSchemas;
import wulan.engineapi.store.ShardStoreProvider;
import wulan.replication.testing.ShardStoreContract;

class LuceneStoreContractTest extends ShardStoreContract {
  @TempDir Path directory;

  private final List<LuceneStoreProvider> providers = new ArrayList<>();

  @Override
  protected ShardStoreProvider createProvider(String nodeName) throws IOException {
    providers.add(new LuceneStoreProvider(directory.resolve(nodeName), new IndexSchemas()));
    return providers.getLast();
  }

  @AfterEach
  void closeProviders() throws IOException {
    IOUtils.close(providers);
  }
}
