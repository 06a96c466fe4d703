package wulan.replication;

import java.util.List;
import wulan.runtime.Message;
import wulan.runtime.Request;
import wulan.runtime.codec.TypeId;

/** The requests by which a recovering copy pulls a primary's files, over the recovery lane. */
final class FileCopyMessages {
  private FileCopyMessages() {}

  /** Flushes the primary and pins that commit. Refused unless the session is copying files. */
  @TypeId(603)
  record ListFiles(StreamMessage.Header header) implements Request<FileList> {}

  @TypeId(602)
  record FileList(long commitId, List<ShardStore.StoreFile> files) implements Message {}

  @TypeId(604)
  record ReadChunk(StreamMessage.Header header, long commitId, String name, long offset, int length)
      implements Request<Chunk> {}

  @TypeId(601)
  record Chunk(byte[] bytes) implements Message {}

  /** Tells the source that the file {@code name} failed its checksum at the target. */
  @TypeId(605)
  record VerifyFile(StreamMessage.Header header, String name) implements Message {}
}
