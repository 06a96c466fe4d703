package wulan.engine.search;

import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.lucene.document.SortedNumericDocValuesField;
import org.apache.lucene.document.SortedSetDocValuesField;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.FieldExistsQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import wulan.api.search.Collapse;
import wulan.api.search.Hit;
import wulan.api.search.Hits;
import wulan.engine.document.IndexSchema;
import wulan.engine.document.SchemaField;
import wulan.engine.store.ShardSnapshot;
import wulan.engineapi.search.NodeSearcher;
import wulan.runtime.WulanException;
import wulan.state.mapping.FieldType;

/**
 * Finds the best hit of each of the best groups of some shards. It ranks plain hits, keeps the
 * first of each group, and repeats without the groups that it has until it has enough.
 */
final class Collapser {
  /** How many hits a pass ranks for each group that is still needed. */
  private static final int HITS_PER_GROUP = 4;

  /** Ranks the best {@code limit} matches of a query. */
  @FunctionalInterface
  interface HitSource {
    Hits findHits(Query query, int limit) throws IOException;
  }

  private final SchemaField field;
  private final DocValueReader valueReader;

  /** A field that is not a keyword or a number with doc values is a 400. */
  Collapser(Collapse collapse, IndexSchema schema) {
    SchemaField schemaField = schema.findField(collapse.field());
    if (schemaField == null) {
      throw WulanException.createIllegalArgument(
          "no mapping found for `" + collapse.field() + "` in order to collapse on");
    } else if (schemaField.getType() != FieldType.KEYWORD && !schemaField.getType().isNumeric()) {
      throw WulanException.createIllegalArgument(
          "unknown type for collapse field `"
              + collapse.field()
              + "`, only keywords and numbers are accepted");
    }
    this.field = schemaField;
    this.valueReader = new DocValueReader(schemaField, null);
  }

  Hits findGroups(List<NodeSearcher.Shard> shards, Query query, int groupLimit, HitSource source)
      throws IOException {
    Map<@Nullable Object, Hit> groups = new LinkedHashMap<>();
    int hitLimit = (int) Math.min(Integer.MAX_VALUE, (long) groupLimit * HITS_PER_GROUP);
    Hits firstPass = source.findHits(query, hitLimit);
    for (Hits pass = firstPass;
        ;
        pass = source.findHits(excludeGroups(query, groups.keySet()), hitLimit)) {
      for (int i = 0; i < pass.hits().size() && groups.size() < groupLimit; i++) {
        Hit hit = pass.hits().get(i);
        Object key =
            readKey(
                LuceneNodeSearcher.getSnapshot(LuceneNodeSearcher.findShard(shards, hit)),
                hit.doc());
        groups.putIfAbsent(
            key,
            new Hit(
                hit.shardOrdinal(),
                hit.seqNo(),
                hit.doc(),
                hit.score(),
                hit.sortValues(),
                key,
                null));
      }
      if (groups.size() == groupLimit || pass.hits().size() < hitLimit) {
        return firstPass.withHits(List.copyOf(groups.values()));
      }
    }
  }

  private @Nullable Object readKey(ShardSnapshot snapshot, int doc) throws IOException {
    LeafReaderContext leaf = HitFetcher.findLeaf(snapshot, doc);
    List<Object> values = valueReader.readValues(leaf.reader(), doc - leaf.docBase);
    if (values.size() > 1) {
      throw WulanException.createIllegalArgument(
          "failed to collapse on ["
              + field.getPath()
              + "]: the collapse field must be single valued");
    }
    return values.isEmpty() ? null : values.getFirst();
  }

  private Query excludeGroups(Query query, Set<@Nullable Object> keys) {
    BooleanQuery.Builder builder = new BooleanQuery.Builder().add(query, BooleanClause.Occur.MUST);
    if (keys.contains(null)) {
      builder.add(new FieldExistsQuery(field.getPath()), BooleanClause.Occur.FILTER);
    }
    List<String> texts = keys.stream().filter(Objects::nonNull).map(String::valueOf).toList();
    Query seenGroups =
        field.getType() == FieldType.KEYWORD
            ? SortedSetDocValuesField.newSlowSetQuery(
                field.getPath(), texts.stream().map(BytesRef::new).toList())
            : SortedNumericDocValuesField.newSlowSetQuery(
                field.getPath(), texts.stream().mapToLong(field::toSortableLong).toArray());
    return builder.add(seenGroups, BooleanClause.Occur.MUST_NOT).build();
  }
}
