package wulan.engine.search;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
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
import wulan.api.page.DocumentKey;
import wulan.api.search.Collapse;
import wulan.api.search.Hit;
import wulan.api.search.Hits;
import wulan.engine.document.IndexSchema;
import wulan.engine.document.SchemaField;
import wulan.engine.store.ShardSnapshot;
import wulan.engineapi.search.NodeSearcher;
import wulan.runtime.WulanException;
import wulan.runtime.memory.TaskMemory;
import wulan.state.mapping.FieldType;

/**
 * Finds the best hits of some shards, with at most {@code max_hits_per_group} of each group. It
 * ranks plain hits, keeps the first ones of each group, and repeats without the full groups until
 * it has enough.
 */
final class Collapser {
  /** How many hits a later pass ranks for each requested one. */
  private static final int CANDIDATES_PER_HIT = 4;

  /** The first pass expects few repeated groups, and ranks about this many further hits. */
  private static final int MIN_SPARE_COUNT = 24;

  /** Ranks the best {@code limit} matches of a query. */
  @FunctionalInterface
  interface HitSource {
    Hits findHits(Query query, int limit) throws IOException;
  }

  /** A hit, its key and its entries in the sets of a {@link Selection}, without characters. */
  private static final int BYTES_PER_KEPT_HIT = 192;

  /** The hits that have been kept, in rank order and with their collapse keys. */
  private final class Selection {
    final List<Hit> hits = new ArrayList<>();
    final Set<@Nullable Object> fullGroups = new LinkedHashSet<>();
    private final Map<@Nullable Object, Integer> hitCountsByGroup = new HashMap<>();

    /** A later pass repeats the hits of the groups that are not full. */
    private final Set<DocumentKey> documents = new HashSet<>();

    private final List<NodeSearcher.Shard> shards;
    private final int limit;

    Selection(List<NodeSearcher.Shard> shards, int limit) {
      this.shards = shards;
      this.limit = limit;
    }

    void addHits(List<Hit> rankedHits) throws IOException {
      for (int i = 0; i < rankedHits.size() && hits.size() < limit; i++) {
        Hit hit = rankedHits.get(i);
        Object key =
            readKey(
                LuceneNodeSearcher.getSnapshot(LuceneNodeSearcher.findShard(shards, hit)),
                hit.doc());
        if (!fullGroups.contains(key) && documents.add(new DocumentKey(hit))) {
          hits.add(
              new Hit(
                  hit.shardOrdinal(),
                  hit.seqNo(),
                  hit.doc(),
                  hit.score(),
                  hit.sortValues(),
                  key,
                  null));
          TaskMemory.reserveBytes(BYTES_PER_KEPT_HIT + hits.getLast().estimateContentBytes());
          if (hitCountsByGroup.merge(key, 1, Integer::sum) == maxHitsPerGroup) {
            fullGroups.add(key);
          }
        }
      }
    }
  }

  private final int maxHitsPerGroup;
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
    this.maxHitsPerGroup = collapse.maxHitsPerGroup();
    this.field = schemaField;
    this.valueReader = new DocValueReader(schemaField, null);
  }

  /** Returns the best {@code limit} matches of {@code query} that their groups have room for. */
  Hits findGroups(List<NodeSearcher.Shard> shards, Query query, int limit, HitSource source)
      throws IOException {
    Selection selection = new Selection(shards, limit);
    int maxPassLimit = (int) Math.min(Integer.MAX_VALUE, (long) limit * CANDIDATES_PER_HIT);
    int spareCount = maxHitsPerGroup >= limit ? 0 : (MIN_SPARE_COUNT + limit / 4) / maxHitsPerGroup;
    int passLimit = (int) Math.min(maxPassLimit, (long) limit + spareCount);
    Hits firstPass = source.findHits(query, passLimit);
    Hits pass = firstPass;
    selection.addHits(pass.hits());
    while (selection.hits.size() < limit && pass.hits().size() == passLimit) {
      passLimit = maxPassLimit;
      pass = source.findHits(excludeGroups(query, selection.fullGroups), passLimit);
      selection.addHits(pass.hits());
    }
    return firstPass.withHits(selection.hits);
  }

  /** Returns the first {@code limit} of {@code rankedHits} that their groups have room for. */
  List<Hit> selectHits(List<NodeSearcher.Shard> shards, List<Hit> rankedHits, int limit)
      throws IOException {
    Selection selection = new Selection(shards, limit);
    selection.addHits(rankedHits);
    return selection.hits;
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
