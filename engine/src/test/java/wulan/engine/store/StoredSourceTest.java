package wulan.engine.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static wulan.engine.store.TestIndices.SHARD_ID;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.TermQuery;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import wulan.engine.document.IndexSchemas;
import wulan.engineapi.store.Operation;
import wulan.engineapi.store.ShardStore;
import wulan.state.index.IndexMetadata;

/** Sources that are small, that cannot be indexed, or that are indexed only indirectly. */
class StoredSourceTest {
  @TempDir Path directory;

  private final List<Operation> operations = new ArrayList<>();
  private LuceneStoreProvider provider;
  private IndexMetadata index;
  private ShardStore store;

  @AfterEach
  void closeProvider() throws IOException {
    provider.close();
  }

  @Test
  void compressesSmallSourcesWithADictionaryThroughMergesAndRestarts() throws IOException {
    openStore("{\"listing\":{\"type\":\"object\",\"enabled\":false}}");
    for (int number = 0; number < 6000; number++) {
      writeSource(
          "{\"listing\":{\"number\":%d,\"text\":\"%s\"}}"
              .formatted(number, new Random(number % 7).ints(60, 0, 99_999).boxed().toList()));
      if (number % 700 == 0) {
        store.commitStore(new byte[0]);
      }
    }
    store.commitStore(new byte[0]);
    store.close();
    store = provider.openStore(SHARD_ID, index);

    assertSourcesStored();
    assertThat(store.getStats().sizeBytes())
        .isLessThan(operations.stream().mapToLong(write -> write.source().length).sum() / 2);
  }

  /**
   * A value that the mapping refuses is skipped, so the first source keeps its title. The second
   * fails while it is analyzed, and is indexed without any field, which fails searches until it is
   * deleted.
   */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "{\"title\":\"motor\",\"price\":\"cheap\"} | false",
        "{\"title\":\"motor\",\"tags\":\"good bad\"} | true"
      })
  void keepsACommittedSourceThatCannotBeIndexedAndIndexesTheOthers(
      String source, boolean failsSearches) throws IOException {
    openStore(
        """
        {"title": {"type": "text"}, "price": {"type": "long"},
         "tags": {"type": "text", "analyzer": "failing"},
         "offers": {"type": "nested", "properties": {"amount": {"type": "long"}}}}""",
        "index.analysis.analyzer.failing.tokenizer",
        "standard",
        "index.analysis.analyzer.failing.filter",
        "missing_group",
        "index.analysis.filter.missing_group.type",
        "pattern_replace",
        "index.analysis.filter.missing_group.pattern",
        "bad",
        "index.analysis.filter.missing_group.replacement",
        "$9");
    for (int round = 0; round < 2; round++) {
      writeSource("{\"title\":\"motor\",\"offers\":[{\"amount\":1},{\"amount\":2}]}");
      writeSource(source);
    }
    writeSource("{\"title\":\"motor\"}");

    for (int round = 0; round < 2; round++) {
      if (failsSearches) {
        assertThatThrownBy(() -> countMatches("title", "motor"))
            .hasMessageContaining("document [id1] is not fully indexed");
      } else {
        assertThat(countMatches("title", "motor")).isEqualTo(5);
      }
      assertThat(countMatches("_id", "id1")).isEqualTo(1);
      assertSourcesStored();
      store.commitStore(new byte[0]);
    }
    store.applyOperations(
        index,
        List.of(
            TestIndices.createOperation(index, 5, "id1", null),
            TestIndices.createOperation(index, 6, "id3", null)));
    assertThat(countMatches("title", "motor")).isEqualTo(3);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {"a":{"type":"text","index":false,"copy_to":"b"},"b":{"type":"text"}} | {"a":%s} | b
          {"a":{"type":"text","index":false,"fields":{"b":{"type":"text"}}}} | {"a":[%s]} | a.b
          {"a":{"dynamic":false,"properties":{"b":{"type":"text"}}}} | {"a.b":%s} | a.b
          {"a":{"dynamic":false,"properties":{"b":{"type":"text"}}}} | {"a":[{"b":%s}]} | a.b
          {"a":{"type":"nested","properties":{"b":{"type":"text"}}}} | {"a":{"b":%s}} | a.b
          """)
  void indexesALargeValueHoweverTheMappingReachesIt(String properties, String source, String field)
      throws IOException {
    openStore(properties);
    writeSource(source.formatted("\"" + "motor ".repeat(300) + "\""));

    assertThat(countMatches(field, "motor")).isEqualTo(1);
    assertSourcesStored();
  }

  private void openStore(String properties, String... settings) throws IOException {
    index = TestIndices.createIndex(properties, settings);
    provider = new LuceneStoreProvider(directory, new IndexSchemas());
    store = provider.openStore(SHARD_ID, index);
  }

  private void writeSource(String source) throws IOException {
    int seqNo = operations.size();
    operations.add(TestIndices.createOperation(index, seqNo, "id" + seqNo, source));
    store.applyOperations(index, List.of(operations.getLast()));
  }

  private int countMatches(String field, String term) throws IOException {
    store.refreshReader();
    try (ShardSnapshot snapshot = provider.acquireSnapshot(SHARD_ID)) {
      return new IndexSearcher(snapshot.getReader()).count(new TermQuery(new Term(field, term)));
    }
  }

  private void assertSourcesStored() throws IOException {
    for (Operation write : operations) {
      assertThat(store.getDocument(write.id(), true).source())
          .asString(UTF_8)
          .isEqualTo(new String(write.source(), UTF_8));
    }
  }
}
