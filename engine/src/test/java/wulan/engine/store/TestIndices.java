package wulan.engine.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.TextNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.TermInSetQuery;
import org.apache.lucene.util.Bits;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.FixedBitSet;
import wulan.replication.Operation;
import wulan.runtime.IndexUuid;
import wulan.runtime.ShardId;
import wulan.state.IndexMetadata;
import wulan.state.Settings;
import wulan.state.mapping.Mapping;

/** Index definitions and operations for the store's tests. */
final class TestIndices {
  static final ShardId SHARD_ID = new ShardId(new IndexUuid(-7), 3);

  private TestIndices() {}

  /** {@code settings} alternates keys and values. */
  static IndexMetadata createIndex(String properties, String... settings) {
    SortedMap<String, JsonNode> values = new TreeMap<>();
    for (int index = 0; index < settings.length; index += 2) {
      values.put(settings[index], new TextNode(settings[index + 1]));
    }
    try {
      JsonNode mapping = new ObjectMapper().readTree("{\"properties\":" + properties + "}");
      return new IndexMetadata(
          SHARD_ID.index(),
          "listings",
          4,
          1,
          new Settings(values),
          Mapping.EMPTY.mergePatch(mapping),
          new TreeMap<>());
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Returns a write, or a delete if {@code source} is null, at wall time {@code seqNo} seconds. */
  static Operation createOperation(IndexMetadata index, long seqNo, String id, String source) {
    return new Operation(
        2,
        seqNo,
        id,
        id.endsWith("7") ? "seller-" + id : null,
        seqNo + 10,
        source == null ? null : source.getBytes(UTF_8),
        index.mapping().version(),
        seqNo + 5,
        seqNo * 1000);
  }

  /** Returns the IDs of the live top-level documents in doc ID order. */
  static List<String> listVisibleIds(ShardSnapshot snapshot) throws IOException {
    List<String> ids = new ArrayList<>();
    for (LeafReaderContext leaf : snapshot.getReader().leaves()) {
      Bits liveDocs = leaf.reader().getLiveDocs();
      FixedBitSet roots = snapshot.getRootDocuments(leaf);
      for (int doc = 0; doc < leaf.reader().maxDoc(); doc++) {
        if ((liveDocs == null || liveDocs.get(doc)) && (roots == null || roots.get(doc))) {
          ids.add(snapshot.getId(leaf, doc));
        }
      }
    }
    return ids;
  }

  static Query createIdsQuery(List<String> ids) {
    return new TermInSetQuery(MetaFields.ID, ids.stream().map(BytesRef::new).toList());
  }
}
