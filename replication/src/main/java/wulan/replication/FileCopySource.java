package wulan.replication;

import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wulan.replication.FileCopyMessages.Chunk;
import wulan.replication.FileCopyMessages.FileList;
import wulan.replication.protocol.ShardFailures;
import wulan.runtime.Callback;
import wulan.runtime.Nanos;
import wulan.runtime.Unit;
import wulan.runtime.WulanException;

/** Serves pinned commits of a primary to the copies that recover from its files. Data loop only. */
final class FileCopySource {
  private static final Logger LOG = LoggerFactory.getLogger(FileCopySource.class);
  private static final long IDLE_TIMEOUT_NANOS = Nanos.ofSeconds(120);

  private static final class Pin {
    final StreamMessage.Header header;
    final ShardStore.PinnedCommit commit;
    long expiryNanos;

    Pin(StreamMessage.Header header, ShardStore.PinnedCommit commit, long expiryNanos) {
      this.header = header;
      this.commit = commit;
      this.expiryNanos = expiryNanos;
    }
  }

  private record PinnedFiles(ShardStore.PinnedCommit commit, List<ShardStore.StoreFile> files) {}

  private final ReplicationContext context;
  private final ReplicationGroup group;
  private final StoreDriver store;
  private final Map<Long, Pin> pinsByCommitId = new TreeMap<>();
  private final Set<String> verifyingFiles = new TreeSet<>();

  FileCopySource(ReplicationContext context, ReplicationGroup group, StoreDriver store) {
    this.context = context;
    this.group = group;
    this.store = store;
  }

  void listFiles(FileCopyMessages.ListFiles request, Callback<FileList> reply) {
    if (!group.isCopyingFiles(request.header())) {
      throw createEndedFailure();
    }
    store.awaitFlush(
        reply.onResult(
            _ ->
                store.runTask(
                    context.backgroundExecutor,
                    shardStore -> {
                      ShardStore.PinnedCommit commit = shardStore.pinLastCommit();
                      return new PinnedFiles(commit, commit.listFiles());
                    },
                    reply.onResult(pinned -> registerPin(request.header(), pinned, reply)))));
  }

  void readChunk(FileCopyMessages.ReadChunk request, Callback<Chunk> reply) {
    Pin pin = pinsByCommitId.get(request.commitId());
    if (pin == null) {
      throw createEndedFailure();
    }
    pin.expiryNanos = context.scheduler.getNanos() + IDLE_TIMEOUT_NANOS;
    context.throttle.awaitSendPermit(
        request.length(),
        () ->
            context.copyExecutor.submitTask(
                () ->
                    new Chunk(
                        pin.commit.readFile(request.name(), request.offset(), request.length())),
                reply));
  }

  /** Finds out whether a file that a target refused is corrupt here, rather than in transit. */
  void verifyFile(String name) {
    if (verifyingFiles.add(name)) {
      store.runTask(
          context.copyExecutor,
          shardStore -> {
            shardStore.verifyFile(name);
            return Unit.INSTANCE;
          },
          Callback.createCallback(
              _ -> verifyingFiles.remove(name), _ -> verifyingFiles.remove(name)));
    }
  }

  /** Unpins the commits whose session has ended, or that have been idle until {@code nowNanos}. */
  void releaseIdle(long nowNanos) {
    if (!pinsByCommitId.isEmpty()) {
      releaseMatching(pin -> pin.expiryNanos <= nowNanos || !group.isCopyingFiles(pin.header));
    }
  }

  private void registerPin(
      StreamMessage.Header header, PinnedFiles pinned, Callback<FileList> reply) {
    long commitId = group.createUniqueId();
    long nowNanos = context.scheduler.getNanos();
    pinsByCommitId.put(commitId, new Pin(header, pinned.commit, nowNanos + IDLE_TIMEOUT_NANOS));
    releaseIdle(nowNanos);
    if (pinsByCommitId.containsKey(commitId)) {
      reply.onSuccess(new FileList(commitId, pinned.files));
    } else {
      reply.onFailure(createEndedFailure());
    }
  }

  private void releaseMatching(Predicate<Pin> predicate) {
    for (Iterator<Pin> pins = pinsByCommitId.values().iterator(); pins.hasNext(); ) {
      Pin pin = pins.next();
      if (predicate.test(pin)) {
        pins.remove();
        context.backgroundExecutor.submitTask(
            () -> {
              pin.commit.close();
              return Unit.INSTANCE;
            },
            Callback.createCallback(
                _ -> {},
                failure ->
                    LOG.debug(
                        "shard {}: cannot unpin a commit: {}",
                        group.shardId,
                        failure.getMessage())));
      }
    }
  }

  private WulanException createEndedFailure() {
    return ShardFailures.createNotPrimary(group.shardId, "the file copy has ended").toException();
  }
}
