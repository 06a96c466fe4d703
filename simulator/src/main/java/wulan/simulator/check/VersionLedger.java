package wulan.simulator.check;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import wulan.api.write.WriteResult;
import wulan.engineapi.store.StoredDocument;
import wulan.replication.protocol.ShardFailures;
import wulan.runtime.Failure;

/**
 * Checks one document by its {@code _version} alone, which every write raises by one. That holds
 * across the swap of a live reindex, where sequence numbers and terms start anew.
 */
public final class VersionLedger {
  /** One write. Its version is 0 unless it was acknowledged. */
  public static final class Write {
    private final boolean deletes;
    private final long minVersion;
    private long version;
    private boolean refused;

    private Write(boolean deletes, long minVersion) {
      this.deletes = deletes;
      this.minVersion = minVersion;
    }
  }

  private final String name;
  private final List<Write> writes = new ArrayList<>();
  private final Map<Long, Write> writesByVersion = new HashMap<>();
  private long acknowledgedVersion;

  public VersionLedger(String name) {
    this.name = name;
  }

  /** Returns the highest version that a response has shown. */
  public long getAcknowledgedVersion() {
    return acknowledgedVersion;
  }

  public boolean isLastWriteAcknowledged() {
    return writes.isEmpty() || writes.getLast().version != 0;
  }

  public Write startWrite(boolean deletes) {
    writes.add(new Write(deletes, acknowledgedVersion + 1));
    return writes.getLast();
  }

  public void completeWrite(Write write, WriteResult result) {
    switch (result) {
      case WriteResult.Success success -> {
        write.version = success.version();
        Checks.checkCondition(
            write.version >= write.minVersion && writesByVersion.put(write.version, write) == null,
            () ->
                "P1: a write of %s got version %d, which an acknowledged write already had"
                    .formatted(name, write.version));
        acknowledgedVersion = Math.max(acknowledgedVersion, write.version);
      }
      case WriteResult.Failed(Failure failure) ->
          write.refused = !failure.type().equals(ShardFailures.UNKNOWN_OUTCOME);
    }
  }

  /** Checks a get that started when {@code minVersion} was acknowledged. */
  public void checkRead(long minVersion, @Nullable StoredDocument document) {
    boolean current =
        document != null
            ? document.version() >= minVersion
            : minVersion == 0
                || writes.stream()
                    .anyMatch(
                        write ->
                            write.deletes
                                && !write.refused
                                && (write.version == 0 || write.version >= minVersion));
    Checks.checkCondition(
        current,
        () -> "P4: a get of %s missed version %d: %s".formatted(name, minVersion, document));
  }

  /**
   * Checks the last version: the clients' writes and {@code otherCount} more have each applied
   * once.
   */
  public void checkWriteCount(long otherCount) {
    long minCount = writesByVersion.size() + otherCount;
    long maxCount = writes.stream().filter(write -> !write.refused).count() + otherCount;
    Checks.checkCondition(
        minCount <= acknowledgedVersion && acknowledgedVersion <= maxCount,
        () ->
            "%s has version %d after %d to %d writes"
                .formatted(name, acknowledgedVersion, minCount, maxCount));
  }
}
