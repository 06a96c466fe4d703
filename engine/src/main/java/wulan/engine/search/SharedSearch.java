package wulan.engine.search;

import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import wulan.api.search.Hit;
import wulan.api.search.SearchAfter;
import wulan.api.search.SearchBody;
import wulan.api.search.SortKey;
import wulan.engine.store.MetaFields;
import wulan.engine.store.ShardSnapshot;
import wulan.engine.store.shared.SharedIndex;
import wulan.engine.store.shared.SharedSnapshot;
import wulan.engineapi.search.AlignedShards;
import wulan.engineapi.search.NodeSearcher.Shard;
import wulan.engineapi.search.PartialResult;
import wulan.engineapi.search.ShardSearchRequest;

/**
 * The part of one task's shards that a shared index serves. The executor searches it as a single
 * shard whose sequence numbers are keys, and this class converts positions and hits.
 *
 * @param members at least two shards of one index, which ascend by ordinal and by number
 * @param otherShards the task's remaining shards of that index
 */
record SharedSearch(SharedSnapshot snapshot, List<Shard> members, List<Shard> otherShards) {
  private static final int ORDINAL = 0;

  /**
   * Returns false if {@code job} treats each shard by itself. Any other search can still find that
   * it does, and throw a {@link wulan.engine.index.ShardRequiredException}.
   */
  static boolean supportsJob(ShardSearchRequest job) {
    SearchBody body = job.body();
    return job.statistics() == null
        && body.terminateAfter() == 0
        && body.suggesters().isEmpty()
        && (body.rescore() == null || (body.hits().sort().isEmpty() && body.searchAfter() == null))
        && !sortsById(body.hits().sort());
  }

  /** Such a sort reads the record of every match, which a shared index would have to find first. */
  private static boolean sortsById(List<SortKey> sort) {
    return !sort.isEmpty()
        && sort.getFirst() instanceof SortKey.Field key
        && key.field().equals(MetaFields.ID);
  }

  /**
   * Replaces the readers of {@code shards}, which are of one index, with those of one snapshot of
   * {@code index}, as far as that has the same stores.
   */
  static void alignReaders(SharedIndex index, List<Shard> shards) {
    long nowNanos = System.nanoTime();
    try (SharedSnapshot shared = index.acquireSnapshot()) {
      for (int i = 0; i < shards.size(); i++) {
        Shard shard = shards.get(i);
        ShardSnapshot own = SnapshotReader.getReader(shard).snapshot();
        ShardSnapshot member =
            shared == null ? null : shared.findMember(shard.id().number(), own.getFeed());
        if (shared != null && member != null && member.getVisibleSeqNo() >= own.getVisibleSeqNo()) {
          shared.recordStoreAccess(shard.id().number(), nowNanos);
          shared.retainReference();
          shards.set(i, shard.withReader(new SnapshotReader(member, shared, true)));
          shard.reader().releaseReference();
        } else {
          shards.set(i, shard.withReader(new SnapshotReader(own, null, true)));
        }
      }
    }
  }

  /** Returns null unless a shared index is worth searching for some of {@code shards}. */
  static @Nullable SharedSearch selectMembers(List<Shard> shards) {
    if (shards instanceof AlignedShards aligned
        && aligned.getReader() instanceof SharedReader reader) {
      SharedSnapshot selected = reader.snapshot().selectSlots(reader.slots());
      return selected == null ? null : new SharedSearch(selected, shards, List.of());
    }
    SharedSnapshot shared = null;
    BitSet slots = new BitSet();
    List<Shard> members = new ArrayList<>(shards.size());
    List<Shard> otherShards = new ArrayList<>(0);
    for (Shard shard : shards) {
      SharedSnapshot readerShared = SnapshotReader.getReader(shard).shared();
      shared = shared == null ? readerShared : shared;
      if (shared != null
          && shared == readerShared
          && (members.isEmpty() || getFirstOrdinal(shard) == getFirstOrdinal(members.getFirst()))) {
        slots.set(shared.findSlot(shard.id().number()));
        members.add(shard);
      } else {
        otherShards.add(shard);
      }
    }
    SharedSnapshot selected =
        shared == null || members.size() < 2 ? null : shared.selectSlots(slots);
    return selected == null ? null : new SharedSearch(selected, members, otherShards);
  }

  /** See {@link SharedSnapshot#selectPart}. */
  SharedSearch selectPart(int part, int partCount) {
    return new SharedSearch(snapshot.selectPart(part, partCount), members, otherShards);
  }

  /** Returns the ordinal of shard 0 of the index. */
  private static int getFirstOrdinal(Shard shard) {
    return shard.ordinal() - shard.id().number();
  }

  PartialResult searchMembers(
      ShardSearchRequest job,
      CompiledQueries queries,
      Function<CompiledSearch, SearchExecutor> executorFactory)
      throws IOException {
    SearchAfter after = job.body().searchAfter();
    Shard first = members.getFirst();
    Shard union =
        new Shard(
            ORDINAL,
            first.id(),
            first.index(),
            first.filter(),
            new SnapshotReader(snapshot, null, false));
    PartialResult result =
        new IndexSearch(
                after == null
                    ? job
                    : job.withBody(job.body().withSearchAfter(convertPosition(after))),
                queries)
            .searchShards(List.of(union), executorFactory, this);
    List<Hit> hits = new ArrayList<>(result.hits().hits().size());
    for (Hit hit : result.hits().hits()) {
      // Most hits of a deep page, and of a node that is one of many, are never fetched.
      hits.add(convertHit(hit, Hit.UNRESOLVED_DOC));
    }
    return result.withHits(hits);
  }

  private SearchAfter convertPosition(SearchAfter after) {
    if (after.shardOrdinal() < 0 || after.shardOrdinal() >= Integer.MAX_VALUE - 1) {
      return after;
    }
    long key = -1;
    for (Shard member : members) {
      if (member.ordinal() <= after.shardOrdinal()) {
        key =
            SharedSnapshot.createKey(
                member.id().number(), after.getLastSkippedSeqNo(member.ordinal()));
      }
    }
    return new SearchAfter(after.sortValues(), ORDINAL, key);
  }

  /** Returns a hit of the shared index as one of its shard. */
  Hit convertHit(Hit hit) throws IOException {
    return convertHit(hit, snapshot.findShardDoc(hit.seqNo(), hit.doc()));
  }

  private Hit convertHit(Hit hit, int shardDoc) {
    long key = hit.seqNo();
    return new Hit(
        getFirstOrdinal(members.getFirst()) + SharedSnapshot.getShardNumber(key),
        SharedSnapshot.getSeqNo(key),
        shardDoc,
        hit.score(),
        hit.sortValues(),
        hit.collapseKey(),
        null);
  }
}
