package wulan.master;

import static java.util.Objects.requireNonNull;

import java.util.List;
import wulan.runtime.Json;
import wulan.runtime.WulanException;
import wulan.runtime.codec.MessageTypes;
import wulan.runtime.network.Message;
import wulan.state.ClusterState;
import wulan.state.MasterRequest;
import wulan.state.StateChange;
import wulan.state.StateDelta;
import wulan.state.admin.MetadataRequest;
import wulan.state.admin.PutCredentialRequest;
import wulan.state.backup.BackupRequest;
import wulan.state.encoding.MetadataSize;
import wulan.state.encoding.StateEncoding;
import wulan.state.index.CreateIndexRequest;
import wulan.state.index.IndexSettings;
import wulan.state.index.PutMappingRequest;
import wulan.state.mapping.Mapping;
import wulan.state.settings.ClusterSettings;

/**
 * Bounds a client's request, its Raft entry and the whole metadata by {@link
 * ClusterSettings#MAX_METADATA_SIZE}. An instance serves one term, on the state loop.
 */
public final class MetadataLimits {
  /** Settings and snapshot requests up to this size work even if the metadata exceeds its limit. */
  private static final int SMALL_REQUEST_BYTES = 4096;

  private static final String REMEDY = "; delete indices, aliases or templates, or raise it";

  /**
   * At least the size of the metadata, or -1 if unknown. Measuring takes time linear in that size.
   */
  private long upperBoundBytes = -1;

  /**
   * Set if the metadata was measured within 1% of its limit, and no client has changed it since.
   * Documents keep bringing new fields, and measuring for each of them would stall the state loop.
   */
  private boolean full;

  /** Returns {@code request} in {@link StateEncoding}, or throws a 400 if it is too large. */
  public static byte[] encodeBoundedRequest(
      MasterRequest request, ClusterState state, int formatVersion) {
    long limit = getLimit(state);
    long maxBytes = isBounded(request) ? limit / 4 : Long.MAX_VALUE;
    byte[] data =
        StateEncoding.tryEncodeValue(MessageTypes.CODEC, request, formatVersion, maxBytes);
    if (data == null) {
      throw createRefusal(
          "a metadata request must have at most " + maxBytes + " bytes, a quarter of", limit, "");
    }
    // The master has to decode the request before it can measure the result.
    if (isBounded(request) && data.length > SMALL_REQUEST_BYTES) {
      long requestBytes = estimateRequest(request);
      if (requestBytes > limit) {
        throw createRefusal(
            "the request would take " + requestBytes + " bytes of heap, more than", limit, "");
      }
    }
    return data;
  }

  /**
   * Checks the {@code changes} of {@code request}, which lead from {@code before} to {@code after}.
   * Returns their encoded size, or throws a 400 if they exceed a limit or cannot be decoded.
   */
  public int checkChanges(
      MasterRequest request, List<StateChange> changes, ClusterState before, ClusterState after) {
    long limit = getLimit(after);
    if (full && request instanceof PutMappingRequest put && put.dynamic() && !changes.isEmpty()) {
      throw createRefusal(
          "the cluster's metadata has no room for new fields within", limit, REMEDY);
    }
    // A single index can always change, or one that is too large could not shrink.
    boolean bounded =
        isBounded(request)
            && changes.stream()
                    .filter(
                        change ->
                            change instanceof StateChange.PutIndex
                                || change instanceof StateChange.PutFields)
                    .count()
                > 1;
    long maxBytes = bounded ? limit / 2 : Long.MAX_VALUE;
    byte[] data = StateDelta.tryEncodeEntry(changes, before.getEncodingVersion(), maxBytes);
    if (data == null) {
      throw createRefusal(
          "the changed indices must have at most " + maxBytes + " bytes of metadata, half of",
          limit,
          "; change fewer indices at once");
    }
    // Other requests also report failures, whose reasons must never be refused.
    if (request instanceof MetadataRequest
        || request instanceof CreateIndexRequest
        || request instanceof PutMappingRequest) {
      StateDelta.checkStrings(changes, before.getEncodingVersion());
    }
    long newBoundBytes =
        upperBoundBytes < 0 ? -1 : upperBoundBytes + estimateGrowth(changes, after);
    if ((newBoundBytes < 0 || newBoundBytes > limit) && addsDefinitions(request)) {
      newBoundBytes = MetadataSize.estimateState(after);
      long oldBytes = newBoundBytes > limit ? MetadataSize.estimateState(before) : Long.MAX_VALUE;
      if (newBoundBytes > oldBytes) {
        full = oldBytes >= limit - limit / 100;
        throw createRefusal(
            "the cluster's metadata would take " + newBoundBytes + " bytes of heap, more than",
            limit,
            REMEDY);
      }
    }
    try {
      StateDelta.decodeEntry(data);
    } catch (RuntimeException exception) {
      throw WulanException.createIllegalArgument(
          "the change cannot be stored in the cluster state: " + exception.getMessage());
    }
    upperBoundBytes = newBoundBytes;
    if (!changes.isEmpty()
        && (request instanceof MetadataRequest
            || request instanceof BackupRequest
            || isBounded(request))) {
      full = false;
    }
    return data.length;
  }

  /**
   * A change needs several copies of its value, so the default also depends on this node's heap.
   */
  private static long getLimit(ClusterState state) {
    long limit = ClusterSettings.MAX_METADATA_SIZE.getValue(state);
    return ClusterSettings.MAX_METADATA_SIZE.isSet(state)
        ? limit
        : Math.min(limit, Runtime.getRuntime().maxMemory() / 16);
  }

  /**
   * Other requests are deletions, restores, steps of the nodes' own work, or jobs, which have their
   * own limits.
   */
  private static boolean isBounded(MasterRequest request) {
    return switch (request) {
      case MetadataRequest.DeleteIndices _,
          MetadataRequest.DeleteDanglingIndex _,
          MetadataRequest.DeleteTemplates _ ->
          false;
      case MetadataRequest _,
          CreateIndexRequest _,
          PutMappingRequest _,
          PutCredentialRequest _,
          BackupRequest.PutRepository _,
          BackupRequest.PutPolicy _,
          BackupRequest.StartSnapshot _ ->
          true;
      default -> false;
    };
  }

  /**
   * Returns whether repeating requests like {@code request} can enlarge the metadata without a
   * bound.
   */
  public static boolean addsDefinitions(MasterRequest request) {
    return switch (request) {
      case MetadataRequest.UpdateIndexSettings update ->
          !isSmall(update.changes())
              || update.changes().values().keySet().stream()
                  .anyMatch(key -> key.startsWith(IndexSettings.ANALYSIS.key()));
      case MetadataRequest.UpdateClusterSettings update ->
          !isSmall(update.persistentChanges()) || !isSmall(update.transientChanges());
      case BackupRequest.StartSnapshot start ->
          !isSmall(start.spec().indices()) || !isSmall(start.spec().metadata());
      default -> isBounded(request);
    };
  }

  private static boolean isSmall(Object value) {
    return Json.toBytes(value).length <= SMALL_REQUEST_BYTES;
  }

  private static long estimateRequest(MasterRequest request) {
    MetadataSize size = new MetadataSize();
    size.addValue(Message.class, request);
    return size.getByteCount();
  }

  private static long estimateGrowth(List<StateChange> changes, ClusterState after) {
    MetadataSize size = new MetadataSize();
    for (StateChange change : changes) {
      if (change instanceof StateChange.PutFields put) {
        // The index can have shared its previous mapping with others.
        size.addValue(
            Mapping.class, requireNonNull(after.getIndex(put.index())).metadata().mapping());
      } else if (!(change instanceof StateChange.PutJob)) {
        size.addValue(StateChange.class, change);
      }
    }
    return size.getByteCount();
  }

  private static WulanException createRefusal(String problem, long limit, String remedy) {
    return WulanException.createIllegalArgument(
        "%s the %d bytes of [%s]%s"
            .formatted(problem, limit, ClusterSettings.MAX_METADATA_SIZE.key(), remedy));
  }
}
