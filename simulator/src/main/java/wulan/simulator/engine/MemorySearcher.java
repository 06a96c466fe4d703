package wulan.simulator.engine;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import wulan.api.search.Hit;
import wulan.api.search.HitContent;
import wulan.api.search.Hits;
import wulan.engineapi.search.NodeSearcher;
import wulan.engineapi.search.PartialResult;
import wulan.engineapi.search.ScoreStatistics;
import wulan.engineapi.search.ShardSearchRequest;
import wulan.engineapi.store.Operation;
import wulan.runtime.Invariants;
import wulan.runtime.ShardId;

/** Answers every search with all live documents of a {@link MemoryEngine}, at equal scores. */
public final class MemorySearcher implements NodeSearcher {
  private final class Reader implements ShardReader {
    private final List<Operation> documents;
    private int referenceCount = 1;

    Reader(List<Operation> documents) {
      this.documents = documents;
      openReaderCount++;
    }

    @Override
    public long getDocumentCount() {
      return documents.size();
    }

    @Override
    public void retainReference() {
      checkOpen();
      referenceCount++;
    }

    @Override
    public void releaseReference() {
      checkOpen();
      openReaderCount -= --referenceCount == 0 ? 1 : 0;
    }

    List<Operation> getDocuments() {
      checkOpen();
      return documents;
    }

    private void checkOpen() {
      Invariants.checkInvariant(referenceCount > 0, "a reader is used after its last release");
    }
  }

  private final MemoryEngine engine;
  private Consumer<ShardId> readListener = _ -> {};
  private int openReaderCount;
  private long lastNowMillis;

  public MemorySearcher(MemoryEngine engine) {
    this.engine = engine;
  }

  /** {@code listener} sees the shard of every reader that a search acquires. */
  public void setReadListener(Consumer<ShardId> listener) {
    readListener = listener;
  }

  public int getOpenReaderCount() {
    return openReaderCount;
  }

  @Override
  public @Nullable ShardReader acquireReader(ShardId shardId) {
    readListener.accept(shardId);
    List<Operation> documents = engine.findVisibleDocuments(shardId);
    return documents == null ? null : new Reader(documents);
  }

  @Override
  public PartialResult searchShards(
      ShardSearchRequest job, List<Shard> shards, Runnable checkDeadline) throws IOException {
    lastNowMillis = job.nowMillis();
    List<Hit> hits = new ArrayList<>();
    for (Shard shard : shards) {
      checkDeadline.run();
      engine.throwInjectedFailure();
      List<Operation> documents = ((Reader) shard.reader()).getDocuments();
      for (int doc = 0; doc < documents.size(); doc++) {
        List<@Nullable Object> sortValues =
            Collections.nCopies(job.body().hits().sort().size(), (long) doc);
        hits.add(
            new Hit(shard.ordinal(), documents.get(doc).seqNo(), doc, 1, sortValues, null, null));
      }
    }
    Hits sortedHits = job.body().mergeHits(List.of(new Hits(hits.size(), 1, hits), Hits.EMPTY));
    return new PartialResult(sortedHits, List.of(), false);
  }

  @Override
  public List<Hit> fetchHits(
      ShardSearchRequest job, List<Shard> shards, List<Hit> hits, Runnable checkDeadline)
      throws IOException {
    engine.throwInjectedFailure();
    List<Hit> fetchedHits = new ArrayList<>();
    for (Hit hit : hits) {
      Shard shard =
          shards.stream()
              .filter(each -> each.ordinal() == hit.shardOrdinal())
              .findFirst()
              .orElseThrow();
      Operation document = ((Reader) shard.reader()).getDocuments().get(hit.doc());
      fetchedHits.add(
          hit.withContent(
              new HitContent(
                  shard.index().name(),
                  document.id(),
                  document.routing(),
                  document.version(),
                  document.externalVersion(),
                  document.primaryTerm(),
                  document.source(),
                  null)));
    }
    return fetchedHits;
  }

  @Override
  public ScoreStatistics collectStatistics(
      ShardSearchRequest job, List<Shard> shards, Runnable checkDeadline) {
    return ScoreStatistics.sumStatistics(List.of());
  }

  /** Returns the value of {@code now} in the latest search. */
  public long getLastNowMillis() {
    return lastNowMillis;
  }
}
