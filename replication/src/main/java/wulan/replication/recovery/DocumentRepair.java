package wulan.replication.recovery;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.api.write.WriteResult;
import wulan.engineapi.store.Operation;
import wulan.engineapi.store.ShardStore;
import wulan.replication.ReplicationContext;
import wulan.replication.group.ReplicationGroup;
import wulan.replication.log.ShardLog;
import wulan.replication.protocol.WriteResponse;
import wulan.replication.recovery.RecoveryMessages.FetchDocument;
import wulan.replication.recovery.RecoveryMessages.FetchedDocument;
import wulan.replication.store.StoreDriver;
import wulan.replication.store.StoreFailures;
import wulan.replication.write.PendingWrite;
import wulan.replication.write.WritePipeline;
import wulan.runtime.Callback;
import wulan.runtime.Nanos;
import wulan.runtime.NodeId;
import wulan.runtime.NodeIdentity;
import wulan.runtime.codec.Feature;
import wulan.state.ClusterState;
import wulan.state.node.NodeInfo;

/**
 * Repairs the corrupt, unreadable and lost documents of a primary from any node that has the same
 * write intact, in a current or a stale copy. The primary logs that write again on the condition of
 * its term and sequence number, which repairs every copy. Data loop only.
 */
public final class DocumentRepair {
  private static final Logger LOG = LoggerFactory.getLogger(DocumentRepair.class);
  private static final long TIMEOUT_NANOS = Nanos.ofSeconds(30);

  /** Each round reads the damaged files. */
  private static final long ROUND_INTERVAL_NANOS = Nanos.ofSeconds(30);

  private final ReplicationContext context;
  private final ReplicationGroup group;
  private final StoreDriver store;
  private final WritePipeline writes;

  /** The other processes that have had files of the shard in this term. */
  private final Map<NodeId, NodeIdentity> sources = new LinkedHashMap<>();

  private boolean running;
  private long nextRoundNanos;

  public DocumentRepair(
      ReplicationContext context, ReplicationGroup group, StoreDriver store, WritePipeline writes) {
    this.context = context;
    this.group = group;
    this.store = store;
    this.writes = writes;
  }

  /**
   * Serves {@code request} from this node's files, whatever the state of its copy. A failed store
   * has not committed its latest writes, so those come from {@code log}, unless they are patches.
   */
  public static void serveFetch(
      ReplicationContext context,
      @Nullable ShardLog log,
      FetchDocument request,
      Callback<FetchedDocument> reply) {
    long seqNo = request.seqNo();
    fetchFromStore(
        context,
        request,
        reply.onResult(
            stored -> {
              if (stored.operation() != null
                  || log == null
                  || log.isDamaged()
                  || seqNo < log.getFirstSeqNo()
                  || seqNo > log.getDurableSeqNo()) {
                reply.onSuccess(stored);
                return;
              }
              context.copyExecutor.submitTask(
                  log.prepareRead(seqNo, seqNo),
                  Callback.createCallback(
                      entries -> {
                        Operation logged = entries.getFirst().operation();
                        boolean isWhole =
                            logged.id().equals(request.id())
                                && !logged.isDelete()
                                && !logged.isPatch();
                        reply.onSuccess(isWhole ? new FetchedDocument(logged) : stored);
                      },
                      _ -> reply.onSuccess(stored)));
            }));
  }

  private static void fetchFromStore(
      ReplicationContext context, FetchDocument request, Callback<FetchedDocument> reply) {
    context.copyExecutor.submitTask(
        StoreFailures.classifyFailures(
            () ->
                new FetchedDocument(
                    context.stores.findIntactDocument(
                        request.shardId(), request.id(), request.seqNo()))),
        reply);
  }

  /** Records that {@code process} has files of the shard. A new source is asked without delay. */
  public void addSource(NodeIdentity process) {
    if (!process.equals(sources.put(process.id(), process))) {
      nextRoundNanos = 0;
    }
  }

  public void handleTick() {
    if (running || !store.losses.wasDamagedAtLastTick() || !group.isActive()) {
      return;
    }
    group.inSync.getReplicas().forEach(replica -> addSource(replica.node));
    if (context.scheduler.getNanos() >= nextRoundNanos) {
      running = true;
      nextRoundNanos = Long.MAX_VALUE;
      store.runTask(
          context.copyExecutor,
          ShardStore::listDamagedDocuments,
          Callback.createCallback(
              seqNosById -> new Round(seqNosById).repairNextDocument(), _ -> endRound()));
    }
  }

  private void endRound() {
    running = false;
    nextRoundNanos = Math.min(nextRoundNanos, context.scheduler.getNanos() + ROUND_INTERVAL_NANOS);
  }

  /** Asks the sources for one document at a time. */
  private final class Round {
    private final Iterator<Map.Entry<String, Long>> documents;

    /** This node comes first. A source that fails is removed. */
    private final List<NodeIdentity> remainingSources = new ArrayList<>(List.of(context.identity));

    Round(Map<String, Long> seqNosById) {
      documents = seqNosById.entrySet().iterator();
      ClusterState state = context.clusterView.getState();
      for (NodeId nodeId : sources.keySet()) {
        NodeInfo node = state.getNode(nodeId);
        if (Feature.DOCUMENT_REPAIRS.isEnabled(state.formatVersion())
            && node != null
            && node.online()) {
          remainingSources.add(node.identity());
        }
      }
    }

    void repairNextDocument() {
      if (group.isClosed() || !documents.hasNext() || remainingSources.isEmpty()) {
        endRound();
        return;
      }
      Map.Entry<String, Long> document = documents.next();
      fetchDocument(new FetchDocument(group.shardId, document.getKey(), document.getValue()), 0);
    }

    private void fetchDocument(FetchDocument request, int sourceIndex) {
      if (sourceIndex == remainingSources.size()) {
        repairNextDocument();
        return;
      }
      NodeIdentity source = remainingSources.get(sourceIndex);
      Runnable askNextSource = () -> fetchDocument(request, sourceIndex + 1);
      Callback<FetchedDocument> callback =
          Callback.createCallback(
              fetched -> {
                if (fetched.operation() == null || group.isClosed()) {
                  askNextSource.run();
                } else {
                  writeDocument(fetched.operation(), source, askNextSource);
                }
              },
              _ -> {
                remainingSources.remove(sourceIndex);
                fetchDocument(request, sourceIndex);
              });
      if (source.equals(context.identity)) {
        fetchFromStore(context, request, callback);
      } else {
        context.recoveryLane.rpc().callNode(source.address(), request, TIMEOUT_NANOS, callback);
      }
    }

    /** A source of another history can have the sequence number in another term. */
    private void writeDocument(Operation original, NodeIdentity source, Runnable onConflict) {
      writes.submitWrite(
          PendingWrite.createRepair(
              context,
              group,
              original,
              TIMEOUT_NANOS,
              outcome -> {
                if (!(outcome instanceof WriteResponse.Completed completed)) {
                  endRound();
                } else if (completed.results().getFirst() instanceof WriteResult.Success) {
                  LOG.warn(
                      "shard {}: document [{}] is repaired from the files of node {}",
                      group.shardId,
                      original.id(),
                      source.id());
                  store.losses.resetRepairDelay();
                  repairNextDocument();
                } else {
                  onConflict.run();
                }
              }));
    }
  }
}
