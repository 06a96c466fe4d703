package wulan.coordinator.search;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;
import wulan.runtime.codec.Codec;
import wulan.runtime.codec.RecordCodec;

/**
 * A job that is sent to many nodes. The coordinator encodes it once, and a data node decodes it in
 * its search pool instead of on its data loop. Thread-safe.
 */
public final class SharedJob {
  public static final Codec<SharedJob> CODEC =
      Codec.createCodec(
          (writer, shared) -> writer.writeBytes(shared.getBytes()),
          reader -> new SharedJob(null, reader.readBytes()));

  private final @Nullable SearchJob job;
  private volatile byte @Nullable [] bytes;

  private SharedJob(@Nullable SearchJob job, byte @Nullable [] bytes) {
    this.job = job;
    this.bytes = bytes;
  }

  static SharedJob wrapJob(SearchJob job) {
    return new SharedJob(job, null);
  }

  /** Returns the job, which a receiving node decodes on each call. */
  SearchJob toJob() {
    return job != null ? job : RecordCodec.getCodec(SearchJob.class).decodeValue(getBytes());
  }

  private byte[] getBytes() {
    byte[] encoded = bytes;
    if (encoded == null) {
      encoded = RecordCodec.getCodec(SearchJob.class).encodeValue(requireNonNull(job));
      bytes = encoded;
    }
    return encoded;
  }
}
