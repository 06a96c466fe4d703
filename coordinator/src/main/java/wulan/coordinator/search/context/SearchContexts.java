package wulan.coordinator.search.context;

import static java.util.Objects.requireNonNull;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import wulan.api.search.SearchResponse;
import wulan.api.search.ShardFailure;
import wulan.coordinator.search.SearchCoordinator;
import wulan.coordinator.search.SearchFailures;
import wulan.coordinator.search.SearchLoopView;
import wulan.coordinator.search.SearchRequest;
import wulan.coordinator.search.SearchScope;
import wulan.coordinator.search.SearchServices;
import wulan.coordinator.search.SearchTask;
import wulan.coordinator.search.phase.ClientSortValues;
import wulan.coordinator.search.phase.SearchExecution;
import wulan.coordinator.search.protocol.ContextMessages;
import wulan.coordinator.search.protocol.ContextMessages.CheckDelivery;
import wulan.coordinator.search.protocol.ContextMessages.ContextInfo;
import wulan.coordinator.search.protocol.ContextMessages.ContextList;
import wulan.coordinator.search.protocol.ContextMessages.ContinueScroll;
import wulan.coordinator.search.protocol.ContextMessages.Delivery;
import wulan.coordinator.search.protocol.ContextMessages.DeliveryStatus;
import wulan.coordinator.search.protocol.ContextMessages.SearchPointInTime;
import wulan.coordinator.search.protocol.ContextMessages.SelectContexts;
import wulan.coordinator.search.protocol.SearchMessages.OpenContext;
import wulan.coordinator.search.routing.SearchPeer;
import wulan.coordinator.search.routing.SearchTargets;
import wulan.coordinator.search.scatter.RoundOutcome;
import wulan.coordinator.search.scatter.ScatterRound;
import wulan.coordinator.search.shard.ReaderContexts;
import wulan.runtime.Callback;
import wulan.runtime.Cancellable;
import wulan.runtime.Ids;
import wulan.runtime.Json;
import wulan.runtime.Limit;
import wulan.runtime.Nanos;
import wulan.runtime.NodeId;
import wulan.runtime.NodeIdentity;
import wulan.runtime.Unit;
import wulan.runtime.WulanException;
import wulan.runtime.memory.MemoryBudget;
import wulan.runtime.network.Lane;
import wulan.runtime.task.Scheduler;
import wulan.state.ClusterState;
import wulan.state.index.IndexBlock;
import wulan.state.settings.ClusterSettings;

/**
 * The scrolls and points in time that this node has opened. Each has one reader for every shard, or
 * it does not open. A scroll is a point in time with a position. Search loop only.
 */
public final class SearchContexts {

  private static final long OPEN_TIMEOUT_NANOS = Nanos.ofSeconds(30);

  /**
   * A scroll opens within its search's timeout up to this, which bounds the life of unused readers.
   */
  private static final long MAX_OPEN_TIMEOUT_NANOS = Nanos.ofSeconds(120);

  private static final long PIN_RENEWAL_INTERVAL_NANOS = Nanos.ofSeconds(10);
  private static final long DELIVERY_CHECK_TIMEOUT_NANOS = Nanos.ofSeconds(5);

  private static final class Context {
    final ContextId id;
    final SearchTargets targets;
    final ReaderLeases leases;
    final long creationMillis;

    /** The value of {@code now} in every search of the context. */
    long nowMillis;

    long keepAliveNanos;
    Cancellable expiryTimer = () -> {};
    int runningSearchCount;

    /** Null for a point in time. */
    @Nullable ScrollPosition position;

    /** Holds the size of a scroll's search. */
    MemoryBudget.@Nullable Reservation memory;

    Context(ContextId id, SearchTargets targets, long creationMillis, ReaderLeases leases) {
      this.leases = leases;
      this.id = id;
      this.targets = targets;
      this.creationMillis = creationMillis;
      this.nowMillis = creationMillis;
    }

    ContextInfo toInfo() {
      return new ContextInfo(id, targets.shards().size(), creationMillis, keepAliveNanos);
    }
  }

  private final NodeId localNodeId;
  private final Lane lane;
  private final SearchServices services;
  private final SearchLoopView clusterView;
  private final Map<ContextId, Context> contexts = new LinkedHashMap<>();
  private int openingCount;

  public SearchContexts(NodeId localNodeId, SearchServices services, SearchLoopView clusterView) {
    this.localNodeId = localNodeId;
    this.lane = services.lane();
    this.services = services;
    this.clusterView = clusterView;
    lane.rpc()
        .registerAbortableHandler(
            ContinueScroll.class,
            (sender, request, isAborted, reply) ->
                this.<SearchResponse>runTask(
                    isAborted, reply, (task, done) -> continueScroll(task, sender, request, done)));
    lane.network().registerHandler(Delivery.class, (_, delivery) -> recordDelivery(delivery));
    lane.rpc()
        .registerAbortableHandler(
            SearchPointInTime.class,
            (_, request, isAborted, reply) ->
                this.<SearchResponse>runTask(
                    isAborted, reply, (task, done) -> searchPointInTime(task, request, done)));
    lane.rpc()
        .registerHandler(
            SelectContexts.class, (_, request, reply) -> reply.onSuccess(selectContexts(request)));
    clusterView.addIndexListener(
        state ->
            contexts.values().stream()
                .filter(
                    context ->
                        context.targets.indices().stream()
                            .anyMatch(index -> state.getIndex(index.metadata().uuid()) == null))
                .toList()
                .forEach(this::closeContext));
  }

  public int getCount() {
    return contexts.size() + openingCount;
  }

  public static WulanException createMissingFailure(ContextId id) {
    return SearchFailures.createSearchFailure(
        List.of(new ShardFailure("", 0, null, SearchFailures.createContextMissing(id.formatId()))),
        1);
  }

  public void openPointInTime(
      SearchScope scope,
      SearchTargets targets,
      long keepAliveNanos,
      Callback<ContextInfo> callback) {
    openContext(
        scope,
        targets,
        keepAliveNanos,
        OPEN_TIMEOUT_NANOS,
        callback.onResult(context -> callback.onSuccess(context.toInfo())));
  }

  /** Implements {@link SearchExecution.ReaderPinner}. No client can list or close the context. */
  public void pinReaders(
      SearchTask task,
      SearchScope scope,
      SearchTargets targets,
      long timeoutNanos,
      Consumer<SearchExecution.PinnedReaders> listener) {
    openReaders(
        scope,
        targets,
        Math.min(timeoutNanos, MAX_OPEN_TIMEOUT_NANOS),
        /* isTransient= */ true,
        (context, outcome) -> {
          renewPin(context);
          task.addEndListener(_ -> closeContext(context));
          listener.accept(new SearchExecution.PinnedReaders(context.targets, outcome));
        });
  }

  private void renewPin(Context context) {
    context.expiryTimer.cancelTask();
    context.leases.extendLeases(PIN_RENEWAL_INTERVAL_NANOS);
    context.expiryTimer =
        lane.scheduler().scheduleTask(PIN_RENEWAL_INTERVAL_NANOS, () -> renewPin(context));
  }

  public void openScroll(
      SearchTask task,
      SearchRequest request,
      SearchTargets targets,
      LongSupplier clock,
      long keepAliveNanos,
      Callback<SearchResponse> callback) {
    MemoryBudget.Reservation memory = services.memory().searchState.createReservation();
    Callback<Context> opened =
        Callback.createCallback(
            context -> {
              context.memory = memory;
              context.nowMillis = clock.getAsLong();
              context.position = new ScrollPosition(request);
              searchPage(
                  task,
                  context,
                  context.position.getFirstPage(),
                  null,
                  Callback.createCallback(
                      callback::onSuccess,
                      failure -> {
                        closeContext(context);
                        callback.onFailure(failure);
                      }));
            },
            failure -> {
              memory.close();
              callback.onFailure(failure);
            });
    try {
      // The parsed search, which the scroll keeps, is no larger than its JSON tree.
      memory.reserveBytes(request.source() == null ? 0 : Json.estimateBytes(request.source()));
      long timeoutNanos =
          Math.clamp(request.timeoutNanos(), OPEN_TIMEOUT_NANOS, MAX_OPEN_TIMEOUT_NANOS);
      openContext(request.scope(), targets, keepAliveNanos, timeoutNanos, opened);
    } catch (WulanException failure) {
      opened.onFailure(failure);
    }
  }

  private void openContext(
      SearchScope scope,
      SearchTargets targets,
      long keepAliveNanos,
      long timeoutNanos,
      Callback<Context> callback) {
    checkKeepAlive(keepAliveNanos);
    if (getCount() >= Limit.CONTEXT_COUNT.getCount()) {
      throw ReaderContexts.createLimitFailure();
    }
    openReaders(
        scope,
        targets,
        timeoutNanos,
        /* isTransient= */ false,
        (context, outcome) -> {
          if (outcome.failures().isEmpty()) {
            contexts.put(context.id, context);
            renewContext(context, keepAliveNanos);
            callback.onSuccess(context);
          } else {
            closeContext(context);
            callback.onFailure(
                SearchFailures.createSearchFailure(outcome.failures(), targets.shards().size()));
          }
        });
  }

  /** {@code listener} owns the context, which lacks the failed shards of the outcome. */
  private void openReaders(
      SearchScope scope,
      SearchTargets targets,
      long timeoutNanos,
      boolean isTransient,
      BiConsumer<Context, RoundOutcome> listener) {
    Scheduler scheduler = lane.scheduler();

    ContextId id =
        new ContextId(
            localNodeId,
            Ids.generateId(scheduler.getRandom()),
            ContextId.describeScope(scope, targets));
    ReaderLeases leases = new ReaderLeases(lane, id.number());
    // The readers of a node whose response is lost expire, whereas those that are used last until
    // the round has ended and their first renewal has arrived.
    OpenContext operation =
        new OpenContext(id.number(), timeoutNanos + ReaderLeases.MIN_GRACE_NANOS, isTransient);
    openingCount += isTransient ? 0 : 1;
    ScatterRound.startRound(
        services,
        new SearchTask(),
        new ScatterRound.Plan(
            targets,
            targets.shards(),
            null,
            _ -> operation,
            scheduler.getNanos() + timeoutNanos,
            leases::recordOpenResponse),
        services.memory().createResponseBudget(),
        outcome -> {
          openingCount -= isTransient ? 0 : 1;
          Map<Integer, SearchPeer> peersByOrdinal = new TreeMap<>();
          outcome
              .parts()
              .forEach(
                  part ->
                      part.shards()
                          .forEach(shard -> peersByOrdinal.put(shard.getOrdinal(), part.peer())));
          Context context =
              new Context(
                  id,
                  targets.withContext(id.number(), peersByOrdinal),
                  scheduler.getWallMillis(),
                  leases);
          leases.acquireLeases(context.targets);
          listener.accept(context, outcome);
        });
  }

  /**
   * Serves a call as a task that is not listed, because the calling node lists the search. It waits
   * for the state lease, without which this node can have missed an acknowledged block.
   */
  private <T> void runTask(
      BooleanSupplier isAborted, Callback<T> reply, BiConsumer<SearchTask, Callback<T>> action) {
    SearchTask task = new SearchTask();
    Callback<T> done = services.tasks().trackTask(task, null, isAborted, reply);
    clusterView.awaitLease(
        SearchCoordinator.LEASE_TIMEOUT_NANOS,
        done.onResult(
            _ -> {
              try {
                action.accept(task, done);
              } catch (WulanException failure) {
                done.onFailure(failure);
              }
            }));
  }

  private void continueScroll(
      SearchTask task,
      NodeIdentity sender,
      ContinueScroll request,
      Callback<SearchResponse> reply) {
    ScrollPosition position = requireNonNull(getContext(request.id(), true).position);
    if (request.pageNumber() > 0) {
      servePage(task, sender, request, position.selectPageAfter(request.pageNumber()), reply);
      return;
    }
    long arrivalPageNumber = position.getLastPageNumber();
    checkDeliveries(
        request.id(),
        position.listPendingRecipients().iterator(),
        reply.onResult(
            _ -> {
              try {
                ScrollPosition.Page page =
                    position.findPageForFirstId(
                        arrivalPageNumber,
                        ClusterSettings.ALLOW_FIRST_SCROLL_ID_REUSE.getValue(
                            clusterView.view().getState()));
                if (page == null) {
                  // Either page could be wrong.
                  closeContext(getContext(request.id(), true));
                  throw createMissingFailure(request.id());
                }
                servePage(task, sender, request, page, reply);
              } catch (WulanException failure) {
                reply.onFailure(failure);
              }
            }));
  }

  /** Asks the node of each of {@code recipients} whether it has delivered its page. */
  private void checkDeliveries(
      ContextId id, Iterator<ScrollPosition.Recipient> recipients, Callback<Unit> callback) {
    if (!recipients.hasNext()) {
      callback.onSuccess(Unit.INSTANCE);
      return;
    }
    ScrollPosition.Recipient recipient = recipients.next();
    lane.rpc()
        .callNode(
            recipient.node(),
            new CheckDelivery(id, recipient.requestId()),
            DELIVERY_CHECK_TIMEOUT_NANOS,
            callback.onResult(
                delivery -> {
                  recordDelivery(delivery);
                  if (delivery.status() == DeliveryStatus.DELIVERED) {
                    callback.onSuccess(Unit.INSTANCE);
                  } else {
                    checkDeliveries(id, recipients, callback);
                  }
                }));
  }

  private void recordDelivery(Delivery delivery) {
    Context context = contexts.get(delivery.id());
    if (context != null && context.position != null) {
      context.position.recordDelivery(delivery);
    }
  }

  private void servePage(
      SearchTask task,
      NodeIdentity sender,
      ContinueScroll request,
      ScrollPosition.Page page,
      Callback<SearchResponse> reply) {
    Context context = getContext(request.id(), true);
    boolean lastPage = request.keepAliveNanos() == ContextMessages.KEEP_ALIVE_UNCHANGED;
    renewContext(context, request.keepAliveNanos());
    searchPage(
        task,
        context,
        page,
        new ScrollPosition.Recipient(sender.address(), request.requestId()),
        reply.onResult(
            response -> {
              if (lastPage) {
                closeContext(context);
              }
              reply.onSuccess(response);
            }));
  }

  private void searchPage(
      SearchTask task,
      Context context,
      ScrollPosition.Page page,
      ScrollPosition.@Nullable Recipient recipient,
      Callback<SearchResponse> callback) {
    ScrollPosition position = requireNonNull(context.position);
    searchContext(
        task,
        context,
        page.request(),
        callback.onResult(
            response ->
                callback.onSuccess(position.recordPage(context.id, page, recipient, response))));
  }

  private void searchPointInTime(
      SearchTask task, SearchPointInTime request, Callback<SearchResponse> reply) {
    Context context = getContext(request.id(), false);
    context.targets.checkResultWindow(request.request().body().hits(), false);
    renewContext(context, request.keepAliveNanos());
    ClientSortValues converter =
        ClientSortValues.createConverter(
            context.targets, request.request(), lane.network().getFormatVersion());
    searchContext(
        task,
        context,
        converter.convertRequest(request.request()),
        converter.convertResponses(
            reply.onResult(
                response -> reply.onSuccess(response.withContextId(context.id.formatId())))));
  }

  private void searchContext(
      SearchTask task, Context context, SearchRequest request, Callback<SearchResponse> callback) {
    SearchRequest completeRequest =
        new SearchRequest(
            request.scope(),
            request.body(),
            request.timeoutNanos(),
            false,
            request.useGlobalStatistics(),
            null,
            request.caller(),
            false);
    context.runningSearchCount++;
    Runnable completeSearch =
        () -> {
          context.runningSearchCount--;
          scheduleExpiry(context);
        };
    SearchExecution.executeSearch(
        services,
        this::pinReaders,
        task,
        context.targets,
        completeRequest,
        context.nowMillis,
        callback.runBefore(completeSearch));
  }

  private ContextList selectContexts(SelectContexts request) {
    List<Context> selected =
        contexts.values().stream()
            .filter(
                context ->
                    (context.position != null) == request.scrolls()
                        && (request.ids() == null || request.ids().contains(context.id)))
            .toList();
    if (request.close()) {
      selected.forEach(this::closeContext);
    }
    return new ContextList(selected.stream().map(Context::toInfo).toList());
  }

  /** Throws if the context is missing, or if one of its indices is closed or blocks reads. */
  private Context getContext(ContextId id, boolean scroll) {
    Context context = contexts.get(id);
    if (context == null || (context.position != null) != scroll) {
      throw createMissingFailure(id);
    }
    ClusterState state = clusterView.view().getState();
    context.targets.indices().stream()
        .map(index -> state.getIndex(index.metadata().uuid()))
        .filter(Objects::nonNull)
        .forEach(index -> IndexBlock.checkReadable(index.metadata()));
    return context;
  }

  private void renewContext(Context context, long keepAliveNanos) {
    if (keepAliveNanos != ContextMessages.KEEP_ALIVE_UNCHANGED) {
      checkKeepAlive(keepAliveNanos);
      // A point in time is shared by clients, so one of them cannot shorten it.
      context.keepAliveNanos =
          context.position == null
              ? Math.max(context.keepAliveNanos, keepAliveNanos)
              : keepAliveNanos;
    }

    scheduleExpiry(context);
  }

  private void scheduleExpiry(Context context) {
    context.expiryTimer.cancelTask();
    if (contexts.containsKey(context.id)) {
      context.leases.extendLeases(context.keepAliveNanos);
      context.expiryTimer =
          lane.scheduler()
              .scheduleTask(
                  context.keepAliveNanos,
                  () -> {
                    if (context.runningSearchCount == 0) {
                      closeContext(context);
                    }
                  });
    }
  }

  private void closeContext(Context context) {
    contexts.remove(context.id);
    context.expiryTimer.cancelTask();
    context.leases.closeLeases();
    if (context.memory != null) {
      context.memory.close();
    }
  }

  private static void checkKeepAlive(long keepAliveNanos) {
    if (keepAliveNanos < 0 || keepAliveNanos > Limit.KEEP_ALIVE.getValue()) {
      throw WulanException.createIllegalArgument(
          "Keep alive for request (%dms) is too large or negative. It must be at most (%dms). This limit can be set by changing the %s cluster level setting."
              .formatted(
                  Nanos.toMillis(keepAliveNanos),
                  Nanos.toMillis(Limit.KEEP_ALIVE.getValue()),
                  Limit.KEEP_ALIVE));
    }
  }
}
