package wulan.engine.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.Term;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import wulan.engine.document.IndexSchema;
import wulan.engine.index.SegmentReader;
import wulan.engine.vector.VectorColumn;
import wulan.engineapi.source.PartialSource;
import wulan.engineapi.source.ValueSelector;
import wulan.engineapi.store.Operation;
import wulan.engineapi.store.ShardStore;
import wulan.runtime.IndexUuid;
import wulan.runtime.Json;
import wulan.runtime.ShardId;
import wulan.state.index.IndexMetadata;
import wulan.state.mapping.Mapping;
import wulan.state.settings.Settings;

/** A patch that keeps a vector takes its row from the previous version of the document. */
class UnchangedVectorsTest {
  private static final int DIMENSION = 300;
  private static final String PROPERTIES =
      """
      {"dynamic": false, "properties": {
        "text": {"type": "knn_vector", "dimension": 300},
        "photo.front": {"type": "knn_vector", "dimension": 300}}}""";
  private static final IndexMetadata INDEX =
      new IndexMetadata(
          new IndexUuid(1),
          "listings",
          1,
          0,
          new Settings(new TreeMap<>()),
          Mapping.EMPTY.mergePatch(Json.parseJson(PROPERTIES)),
          new TreeMap<>());
  private static final ShardId SHARD_ID = new ShardId(INDEX.uuid(), 0);

  private LuceneStoreProvider provider;
  private FaultyDirectory directory;
  private ShardStore store;
  private long nextSeqNo;

  @BeforeEach
  void writeListing(@TempDir Path root) throws IOException {
    provider = TestIndices.createProvider(root, path -> directory = new FaultyDirectory(path));
    store = provider.openStore(SHARD_ID, INDEX);
    writeVersion(1.25f, 2.25f);
    store.commitStore(new byte[0]);
  }

  @AfterEach
  void closeProvider() throws IOException {
    provider.close();
  }

  @Test
  void readsNoVectorOfATailOrOfASegmentInMemory() throws IOException {
    TestIndices.waitUntil(
        () -> {
          try (ShardSnapshot snapshot = provider.acquireSnapshot(SHARD_ID)) {
            LeafReaderContext leaf = snapshot.getReader().leaves().getFirst();
            return SegmentReader.getIndex(leaf).findVectors("text").isInMemory();
          }
        });
    long readBytes = directory.getReadBytes("values");
    for (int edit = 0; edit < 2; edit++) {
      assertThat(writeVersion(1.25f, 2.25f).omittedValues()).hasSize(2);
      assertIndexed(1.25f, 2.25f);
    }

    assertThat(directory.getReadBytes("values")).isEqualTo(readBytes);
  }

  @Test
  void indexesAKeptValueThatHasMovedToAnotherField() throws IOException {
    writeVersion(1.25f, 2.25f);

    assertThat(writeVersion(2.25f, 1.25f).omittedValues()).hasSize(2);
    assertIndexed(2.25f, 1.25f);
    writeVersion(3.25f, 1.25f);
    assertIndexed(3.25f, 1.25f);
  }

  /** Applies a version with a new price as a primary would log it, and returns its source. */
  private PartialSource writeVersion(float text, float photo) throws IOException {
    long seqNo = nextSeqNo++;
    byte[] source =
        "{\"price\": %d, \"text\": %s, \"photo\": {\"front\": %s}}"
            .formatted(
                seqNo, Arrays.toString(createVector(text)), Arrays.toString(createVector(photo)))
            .getBytes(UTF_8);
    long mappingVersion = INDEX.mapping().version();
    Operation write =
        new Operation(
            1,
            seqNo,
            "1",
            null,
            seqNo + 1,
            source,
            mappingVersion,
            Operation.NO_EXTERNAL_VERSION,
            0);
    Operation previous = store.readOperation("1", ValueSelector.NONE);
    if (previous != null) {
      write = write.withSource(write.getPartialSource().omitValuesOf(previous.getPartialSource()));
    }
    store.applyOperations(INDEX, List.of(write));
    store.refreshReader();
    return write.getPartialSource();
  }

  /** The latest version is the last document of the tail. */
  private void assertIndexed(float text, float photo) throws IOException {
    try (ShardSnapshot snapshot = provider.acquireSnapshot(SHARD_ID)) {
      LeafReaderContext leaf = snapshot.getReader().leaves().getLast();
      for (String field : List.of("text", "photo.front")) {
        VectorColumn column = SegmentReader.getIndex(leaf).findVectors(field);
        float[] vector = new float[DIMENSION];
        column.readVector(column.findRow(leaf.reader().maxDoc() - 1), vector);
        assertThat(vector).isEqualTo(createVector(field.equals("text") ? text : photo));
        assertThat(snapshot.getReader().docFreq(new Term(IndexSchema.FIELD_NAMES_FIELD, field)))
            .isOne();
        assertThat(snapshot.getReader().docFreq(new Term(IndexSchema.IGNORED_FIELD, field)))
            .isZero();
      }
    }
  }

  private static float[] createVector(float value) {
    float[] vector = new float[DIMENSION];
    Arrays.fill(vector, value);
    return vector;
  }
}
