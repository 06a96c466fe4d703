package wulan.state.encoding;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.Set;
import wulan.runtime.Json;
import wulan.runtime.codec.BinaryWriter;
import wulan.runtime.codec.Codec;
import wulan.runtime.codec.FormatVersions;
import wulan.runtime.codec.RecordCodec;
import wulan.state.ClusterState;
import wulan.state.StateChange;
import wulan.state.backup.BackupRun;
import wulan.state.backup.BackupState;
import wulan.state.backup.RepositoryDefinition;
import wulan.state.backup.SnapshotPolicy;
import wulan.state.index.IndexMetadata;
import wulan.state.index.Template;
import wulan.state.settings.Settings;

/**
 * Estimates the heap that decoded metadata takes on a node, plus one encoding of it. Equal large
 * JSON values count once, as does a shared mapping. The result depends only on the values.
 */
public final class MetadataSize {
  /** The ratio for the definition of a field, whose strings and maps dominate outside JSON. */
  private static final int HEAP_BYTES_PER_ENCODED_BYTE = 8;

  private final BinaryWriter writer = new BinaryWriter(FormatVersions.getLatest());
  private final Set<Object> countedValues = Collections.newSetFromMap(new IdentityHashMap<>());
  private final Set<String> digests = new HashSet<>();
  private long byteCount;

  public MetadataSize() {
    writer.setSharedValues((_, codec, value) -> addShareable(codec, value));
  }

  /** Returns the size of all that clients define in {@code state}, except the jobs. */
  public static long estimateState(ClusterState state) {
    MetadataSize size = new MetadataSize();
    state.indices().values().forEach(index -> size.addValue(IndexMetadata.class, index.metadata()));
    state.templates().values().forEach(template -> size.addValue(Template.class, template));
    state
        .credentials()
        .forEach(
            (name, credential) ->
                size.addValue(StateChange.class, new StateChange.PutCredential(name, credential)));
    size.addValue(Settings.class, state.persistentSettings());
    size.addValue(Settings.class, state.transientSettings());
    BackupState backups = state.backups();
    backups
        .repositories()
        .values()
        .forEach(definition -> size.addValue(RepositoryDefinition.class, definition));
    backups.policies().values().forEach(policy -> size.addValue(SnapshotPolicy.class, policy));
    backups.runs().values().forEach(run -> size.addValue(BackupRun.class, run));
    return size.getByteCount();
  }

  public <T> void addValue(Class<T> type, T value) {
    RecordCodec.getCodec(type).writeValue(writer, value);
    byteCount += (long) HEAP_BYTES_PER_ENCODED_BYTE * writer.getSize();
    writer.truncateBuffer(0);
  }

  public long getByteCount() {
    return byteCount;
  }

  private void addShareable(Codec<Object> codec, Object value) {
    if (countedValues.contains(value)) {
      return;
    }
    if (value instanceof JsonNode tree) {
      byte[] bytes = Json.toBytes(tree);
      boolean shared = bytes.length >= JsonInterner.MIN_SHARED_BYTES;
      if (shared) {
        countedValues.add(tree);
      }
      if (!shared || digests.add(JsonInterner.computeDigest(bytes))) {
        byteCount += Json.estimateBytes(tree) + bytes.length;
      }
    } else {
      countedValues.add(value);
      codec.writeValue(writer, value);
    }
  }
}
