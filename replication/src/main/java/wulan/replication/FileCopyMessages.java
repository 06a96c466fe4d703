package wulan.replication;

import java.util.List;
import wulan.runtime.Message;
import wulan.runtime.Request;

/** The requests by which a recovering copy pulls a primary's files, over the recovery lane. */
final class FileCopyMessages {
  private FileCopyMessages() {}

  /** Flushes the primary and pins that commit. Refused unless the session is copying files. */
  record ListFiles(StreamMessage.Header header) implements Request<FileList> {}

  record FileList(long commitId, List<ShardStore.StoreFile> files) implements Message {}

  record ReadChunk(StreamMessage.Header header, long commitId, String name, long offset, int length)
      implements Request<Chunk> {}

  record Chunk(byte[] bytes) implements Message {}

  /** Tells the source that the file {@code name} failed its checksum at the target. */
  record VerifyFile(StreamMessage.Header header, String name) implements Message {}
}
