package wulan.jobs;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import wulan.api.job.JobCursor;
import wulan.api.job.JobPosition;
import wulan.api.query.Query;
import wulan.api.search.Hit;
import wulan.api.search.HitContent;
import wulan.coordinator.search.SearchScope;
import wulan.coordinator.search.routing.Preference;
import wulan.replication.protocol.ScanRequest.Match;
import wulan.runtime.Callback;
import wulan.runtime.FailureKind;
import wulan.runtime.Nanos;
import wulan.runtime.ShardId;
import wulan.runtime.Unit;
import wulan.runtime.WulanException;
import wulan.state.ClusterState;
import wulan.state.index.IndexMetadata;
import wulan.state.index.IndexOptions;
import wulan.state.index.IndexResolver;
import wulan.state.index.IndexState;

/**
 * The matches that this node has listed for the streams that it serves, in the order of their IDs.
 * A list that is lost is searched again, unless its job {@linkplain DocumentJob#selectsOnce selects
 * once} and has written to it: that job ends with a 409. Data loop only.
 */
final class MatchLists {
  /** A stream whose matches exceed this part of the limit is searched again for the next ones. */
  private static final int LIST_SIZE_DIVISOR = 8;

  private static final int MATCH_OVERHEAD_BYTES = 96;

  private static final int MAX_SEARCH_COUNT = 4;
  private static final long IDLE_NANOS = Nanos.ofSeconds(30);
  private static final String LOST_LIST_PROBLEM =
      "it has lost them after its first write, because the primary has moved or restarted; check what is left to do, and start another job";
  private static final Comparator<Match> ID_ORDER = Comparator.comparing(Match::id);

  /**
   * The next matches of a stream; {@code complete} if it has no others.
   *
   * @param laterCursor null, unless the shard has executed writes that the request's limit does not
   *     count. The page is then empty, and the owner has to ask again from this cursor
   */
  record Page(List<Match> matches, boolean complete, @Nullable JobCursor laterCursor) {}

  private record Key(long jobId, int streamIndex) {}

  /** All matches above {@code afterId}, up to {@code maxId}. */
  private static final class MatchList {
    final String afterId;

    /** Whether no other search can replace the list, so that it is never shortened or evicted. */
    final boolean irreplaceable;

    /** Supplies {@code now} to the search. */
    final LongSupplier clock;

    final List<Callback<Unit>> waiters = new ArrayList<>();
    List<Match> matches = new ArrayList<>();

    /** The cursor at which {@link #loadList} has searched, if it has read one. */
    @Nullable JobCursor cursor;

    /** The last ID of a list that has omitted later matches, or null. */
    @Nullable String maxId;

    long byteCount;
    boolean loaded;
    long usedNanos;

    MatchList(String afterId, boolean irreplaceable, LongSupplier clock) {
      this.clock = clock;
      this.afterId = afterId;
      this.irreplaceable = irreplaceable;
    }

    boolean coversNext(String id) {
      return afterId.compareTo(id) <= 0 && (maxId == null || id.compareTo(maxId) < 0);
    }
  }

  private final JobContext context;
  private final long maxBytes;
  private final Map<Key, MatchList> lists = new LinkedHashMap<>();
  private final Deque<Runnable> queuedSearches = new ArrayDeque<>();
  private int searchCount;

  /** No search starts while the lists hold {@code maxBytes}. */
  MatchLists(JobContext context, long maxBytes) {
    this.maxBytes = maxBytes;
    this.context = context;
  }

  void dropEndedJobs(ClusterState state) {
    lists.keySet().removeIf(key -> !state.jobs().running().containsKey(key.jobId()));
  }

  /**
   * Frees the list of a stream that has written its last match. An irreplaceable one stays as an
   * empty list, which tells a repeated request or the job's next owner that the stream is complete.
   */
  void dropList(JobMessages.RunBatch request) {
    Key key = new Key(request.jobId(), request.streamIndex());
    MatchList list = lists.get(key);
    if (list != null && list.irreplaceable && list.loaded) {
      list.matches = List.of();
      list.byteCount = 0;
    } else {
      lists.remove(key);
    }
  }

  void readPage(
      DocumentJob job, JobMessages.RunBatch request, LongSupplier clock, Callback<Page> callback) {
    Key key = new Key(request.jobId(), request.streamIndex());
    String afterId = request.after().id();
    MatchList list = lists.get(key);
    Callback<Unit> readAgain =
        JobContext.continueWith(callback, _ -> readPage(job, request, clock, callback));
    if (list != null && !list.loaded) {
      list.waiters.add(readAgain);
    } else if (list != null && getPosition(list.cursor).compareTo(request.after()) > 0) {
      callback.onSuccess(new Page(List.of(), false, list.cursor));
    } else if (list != null && list.coversNext(afterId)) {
      list.usedNanos = context.scheduler().getNanos();
      int found = Collections.binarySearch(list.matches, new Match(afterId, null, 0, 0), ID_ORDER);
      int start = found >= 0 ? found + 1 : -found - 1;
      int end = Math.min(list.matches.size(), start + request.maxCount());
      callback.onSuccess(
          new Page(
              list.matches.subList(start, end),
              end == list.matches.size() && list.maxId == null,
              null));
    } else if (!context.clusterView().getState().jobs().running().containsKey(request.jobId())) {
      throw WulanException.createRejection("job [" + request.jobId() + "] has ended");
    } else {
      DocumentJob.JobStream stream = job.streams().get(request.streamIndex());
      boolean selectsOnce = job.selectsOnce(stream.shardId().index());
      if (selectsOnce && !request.after().equals(JobPosition.START)) {
        throw createSelectionFailure(stream, LOST_LIST_PROBLEM);
      } else if (selectsOnce && job.destination() == null && stream.part().sliceCount() > 1) {
        throw createSelectionFailure(
            stream,
            "a node of an earlier release has divided that shard into slices; start the job again through an upgraded node");
      }
      lists.remove(key);
      MatchList newList = new MatchList(afterId, selectsOnce, clock);
      newList.waiters.add(readAgain);
      lists.put(key, newList);
      queuedSearches.add(() -> loadList(job, key, newList, createCompletion(key, newList)));
      startQueuedSearch();
    }
  }

  private WulanException createSelectionFailure(DocumentJob.JobStream stream, String problem) {
    IndexState index = context.clusterView().getState().getIndex(stream.shardId().index());
    return new WulanException(
        409,
        "illegal_state_exception",
        "the matches of the job's [query] depend on other documents, so it selects them once in shard [%s][%d], but %s"
            .formatted(
                index == null ? stream.shardId().index() : index.metadata().name(),
                stream.shardId().number(),
                problem));
  }

  private void checkCapacity() {
    if (countBytes() >= maxBytes) {
      long nowNanos = context.scheduler().getNanos();
      lists
          .values()
          .removeIf(
              list -> list.loaded && !list.irreplaceable && nowNanos - list.usedNanos > IDLE_NANOS);
    }
    if (countBytes() >= maxBytes) {
      throw WulanException.createRejection(
          "this node holds " + maxBytes + " bytes of the matches of other jobs and shards");
    }
  }

  private long countBytes() {
    return lists.values().stream().mapToLong(list -> list.byteCount).sum();
  }

  /** A string takes one or two bytes for each character. */
  private static long estimateBytes(Match match) {
    String routing = match.routing();
    return MATCH_OVERHEAD_BYTES
        + 2L * match.id().length()
        + (routing == null ? 0 : MATCH_OVERHEAD_BYTES / 2 + 2L * routing.length());
  }

  private void startQueuedSearch() {
    if (searchCount < MAX_SEARCH_COUNT && !queuedSearches.isEmpty()) {
      searchCount++;
      context.scheduler().executeTask(queuedSearches.remove());
    }
  }

  private Callback<Unit> createCompletion(Key key, MatchList list) {
    Consumer<Consumer<Callback<Unit>>> complete =
        notification -> {
          searchCount--;
          startQueuedSearch();
          list.waiters.forEach(notification);
          list.waiters.clear();
        };
    return Callback.createCallback(
        done -> {
          list.loaded = true;
          complete.accept(waiter -> waiter.onSuccess(done));
        },
        failure -> {
          lists.remove(key, list);
          // The copy that a scroll reads can be lost at any time, and another search finds a new
          // one.
          WulanException reported =
              failure.getKind() == FailureKind.NOT_FOUND
                      && !failure.hasType(IndexResolver.INDEX_NOT_FOUND)
                  ? WulanException.createRejection(failure.getFailure().reason())
                  : failure;
          complete.accept(waiter -> waiter.onFailure(reported));
        });
  }

  /**
   * A job with a limit that writes to its source changes what a new search finds, and a lost batch
   * can still be running. So its list starts at the shard's cursor, and is valid only if that
   * cursor has not moved during the search. The first matches by a sort that are still to be
   * written are then the first ones above the cursor, whether or not the written ones still match.
   * An irreplaceable list is valid only if the job had written nothing to the shard by then.
   */
  private void loadList(DocumentJob job, Key key, MatchList list, Callback<Unit> callback) {
    DocumentJob.JobStream stream = job.streams().get(key.streamIndex());
    if (job.destination() != null || !(list.irreplaceable || job.parameters().isLimited())) {
      searchMatches(job, stream, list, callback);
      return;
    }
    Callback<Optional<JobCursor>> compareCursors =
        callback.onResult(
            cursor -> {
              if (getPosition(cursor.orElse(null)).equals(getPosition(list.cursor))) {
                callback.onSuccess(Unit.INSTANCE);
              } else {
                callback.onFailure(
                    WulanException.createRejection(
                        "an earlier batch wrote to shard "
                            + stream.shardId()
                            + " during its search"));
              }
            });
    readCursor(
        key,
        stream,
        callback.onResult(
            cursor -> {
              list.cursor = cursor.orElse(null);
              if (list.irreplaceable && !getPosition(list.cursor).equals(JobPosition.START)) {
                callback.onFailure(createSelectionFailure(stream, LOST_LIST_PROBLEM));
                return;
              }
              searchMatches(
                  job,
                  stream,
                  list,
                  callback.onResult(_ -> readCursor(key, stream, compareCursors)));
            }));
  }

  private void readCursor(
      Key key, DocumentJob.JobStream stream, Callback<Optional<JobCursor>> callback) {
    ShardCalls.summarizeShard(
        context,
        stream.shardId(),
        key.jobId(),
        JobContext.CALL_TIMEOUT_NANOS,
        callback.onResult(
            summary ->
                callback.onSuccess(
                    summary.cursors().stream()
                        .filter(cursor -> cursor.streamIndex() == key.streamIndex())
                        .findFirst())));
  }

  private static JobPosition getPosition(@Nullable JobCursor cursor) {
    return cursor == null ? JobPosition.START : cursor.position();
  }

  private void searchMatches(
      DocumentJob job, DocumentJob.JobStream stream, MatchList list, Callback<Unit> callback) {
    ShardId shardId = stream.shardId();
    Query query = job.parameters().query();
    String writtenId = getPosition(list.cursor).id();
    long quota = stream.quota() - (list.cursor == null ? 0 : list.cursor.counts().countProcessed());
    if (quota <= 0) {
      callback.onSuccess(Unit.INSTANCE);
      return;
    }
    HitScroller scroller =
        new HitScroller(
            context.searches(),
            job.parameters().keepAliveNanos(),
            list.clock,
            hit -> requireNonNull(hit.content()).id().compareTo(writtenId) > 0,
            (hits, next) -> addHits(stream, list, hits, next),
            callback.onResult(_ -> sortMatches(list, callback)));
    context
        .clusterView()
        .awaitLease(
            JobContext.CALL_TIMEOUT_NANOS,
            JobContext.continueWith(
                callback,
                _ -> {
                  checkCapacity();
                  IndexMetadata index = context.requireIndex(shardId.index());
                  scroller.scrollHits(
                      new SearchScope(
                          List.of(index.name()),
                          IndexOptions.DEFAULT,
                          List.of(),
                          new Preference(
                              List.of(shardId.number()),
                              job.preference().rule(),
                              job.preference().arguments())),
                      job.aliasFilters().get(shardId.index()),
                      stream.part().sliceCount() == 1
                          ? query
                          : Query.Bool.createFiltered(query, stream.part()),
                      job.parameters().selectsBySort() ? job.parameters().sort() : List.of(),
                      (int) Math.min(HitScroller.getPageSize(index), stream.quota()),
                      quota);
                }));
  }

  private void addHits(
      DocumentJob.JobStream stream, MatchList list, List<Hit> hits, Callback<Unit> callback) {
    for (Hit hit : hits) {
      HitContent content = requireNonNull(hit.content());
      if (content.id().compareTo(list.afterId) > 0
          && (list.maxId == null || content.id().compareTo(list.maxId) < 0)) {
        list.matches.add(
            new Match(content.id(), content.routing(), hit.seqNo(), content.primaryTerm()));
        list.byteCount += estimateBytes(list.matches.getLast());
      }
    }
    if (list.byteCount <= maxBytes / LIST_SIZE_DIVISOR * 3 / 2) {
      callback.onSuccess(Unit.INSTANCE);
    } else if (!list.irreplaceable) {
      sortMatches(list, callback);
    } else if (list.byteCount >= maxBytes) {
      callback.onFailure(
          createSelectionFailure(
              stream,
              "they exceed the %d bytes that a node holds; narrow the query, or run one job for each [slice]"
                  .formatted(maxBytes)));
    } else {
      try {
        checkCapacity();
      } catch (WulanException rejection) {
        callback.onFailure(rejection);
        return;
      }
      callback.onSuccess(Unit.INSTANCE);
    }
  }

  private void sortMatches(MatchList list, Callback<Unit> callback) {
    List<Match> unsorted = list.matches;
    long maxListBytes = list.irreplaceable ? Long.MAX_VALUE : maxBytes / LIST_SIZE_DIVISOR;
    context
        .executor()
        .submitTask(
            () -> selectFirstMatches(unsorted, maxListBytes),
            callback.onResult(
                sorted -> {
                  list.maxId = sorted.size() < unsorted.size() ? sorted.getLast().id() : list.maxId;
                  list.matches = sorted;
                  list.byteCount = sorted.stream().mapToLong(MatchLists::estimateBytes).sum();
                  callback.onSuccess(Unit.INSTANCE);
                }));
  }

  private static List<Match> selectFirstMatches(List<Match> unsorted, long maxListBytes) {
    List<Match> selected = new ArrayList<>();
    Iterator<Match> matches = unsorted.stream().sorted(ID_ORDER).iterator();
    for (long byteCount = 0; matches.hasNext() && byteCount <= maxListBytes; ) {
      selected.add(matches.next());
      byteCount += estimateBytes(selected.getLast());
    }
    return selected;
  }
}
