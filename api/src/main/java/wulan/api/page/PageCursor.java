package wulan.api.page;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashSet;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import wulan.api.search.Hit;
import wulan.api.search.SortKey;
import wulan.runtime.IndexUuid;
import wulan.runtime.WulanException;
import wulan.runtime.codec.BinaryReader;
import wulan.runtime.codec.BinaryWriter;
import wulan.runtime.codec.Since;

/**
 * The end of a composed page. The hits up to each position have been shown or skipped, so they
 * determine which later hits are duplicates or exceed the limit of their group.
 *
 * @param offset the number of hits on the earlier pages
 * @param origin null until the coordinator sets it, and before the upgrade from 0.4.0 is finalized
 */
public record PageCursor(
    int offset,
    Position organic,
    Position promoted,
    @Since(value = 5, droppable = true) @Nullable Origin origin) {
  /** The token of {@link #START}. */
  public static final String START_TOKEN = "*";

  public static final PageCursor START = new PageCursor(0, Position.START, Position.START, null);

  /** Release 0.4.0 reads the same version, and ignores the bytes after the two positions. */
  private static final int TOKEN_VERSION = 1;

  /**
   * What all pages of one result list have in common.
   *
   * @param nowMillis the value of {@code now} on the first page
   * @param indexHashes one hash of the UUID of each index that the earlier pages have searched
   */
  public record Origin(long nowMillis, List<Integer> indexHashes) {
    public boolean containsIndex(IndexUuid uuid) {
      return indexHashes.contains(hashIndex(uuid));
    }

    private static int hashIndex(IndexUuid uuid) {
      return Long.hashCode(uuid.value());
    }
  }

  /**
   * A hit of an earlier page.
   *
   * @param documentHash the result of {@link HitHashes#hashDocument}
   * @param groupHash the result of {@link HitHashes#hashGroup}
   */
  public record ShownHit(long documentHash, long groupHash) {}

  /**
   * A position in one ranking.
   *
   * @param lastHit the last hit before the position, with only the values that order it
   * @param depth the number of hits before the position. Writes change it, so it is an estimate
   * @param tiedHits the shown hits that tie with {@code lastHit}, which is one of them. An edit
   *     changes the order of ties, so only these are before the position. If it is empty, the shard
   *     ordinal and the sequence number of {@code lastHit} divide the ties
   */
  public record Position(
      @Nullable Hit lastHit,
      int depth,
      @Since(value = 5, droppable = true) List<ShownHit> tiedHits) {
    public static final Position START = new Position(null, 0, List.of());

    Position withTiedHits(List<ShownHit> newTiedHits) {
      return new Position(lastHit, depth, newTiedHits);
    }

    /** Throws a 400 if the position is from a search with another number of sort keys. */
    public void checkSort(List<SortKey> sort) {
      if (lastHit != null && lastHit.sortValues().size() != sort.size()) {
        throw WulanException.createIllegalArgument(
            "[cursor] is from a search with %d sort keys, but this search has %d"
                .formatted(lastHit.sortValues().size(), sort.size()));
      }
    }
  }

  /** Returns the position after all hits with {@code score}, in a ranking without sort keys. */
  public static PageCursor createAfterScore(float score) {
    Hit last = new Hit(Integer.MAX_VALUE, Long.MAX_VALUE, 0, score, List.of(), null, null);
    return new PageCursor(0, new Position(last, 0, List.of()), Position.START, null);
  }

  /**
   * Returns this cursor for a page that searches {@code indices} at {@code nowMillis}. Throws a 400
   * if an index of the earlier pages is not among them, because its replacement can have other
   * scores and sort values.
   */
  public PageCursor bindToSearch(List<IndexUuid> indices, long nowMillis) {
    List<Integer> indexHashes = indices.stream().map(Origin::hashIndex).toList();
    if (origin != null && !new HashSet<>(indexHashes).containsAll(origin.indexHashes())) {
      throw WulanException.createIllegalArgument(
          "[cursor] is from a search of an index that this search does not include, because an alias has moved or the index was deleted; start again with the cursor ["
              + START_TOKEN
              + "]");
    }
    return new PageCursor(
        offset,
        organic,
        promoted,
        new Origin(origin == null ? nowMillis : origin.nowMillis(), indexHashes));
  }

  /** Returns whether the first page preceded format version 5. Later pages keep its rules. */
  public boolean isFromEarlierFormat() {
    return origin == null && offset > 0;
  }

  /** Returns whether a sequence number divides the ties of this cursor, or of its successor. */
  public boolean comparesSeqNos() {
    Hit last = organic.lastHit();
    if (last != null && equals(createAfterScore(last.score()))) {
      return false;
    }
    return isFromEarlierFormat()
        || Stream.of(organic, promoted)
            .anyMatch(position -> position.lastHit() != null && position.tiedHits().isEmpty());
  }

  /** Decodes {@link #START_TOKEN} or a result of {@link #toToken}. Any other text is a 400. */
  public static PageCursor parseToken(String token) {
    if (token.equals(START_TOKEN)) {
      return START;
    }
    try {
      byte[] bytes = Base64.getUrlDecoder().decode(token);
      BinaryReader reader = new BinaryReader(bytes);
      if (reader.readFixedInt() == computeChecksum(ByteBuffer.wrap(bytes))
          && reader.readByte() == TOKEN_VERSION) {
        int offset = readCount(reader);
        Position organic = readPosition(reader);
        Position promoted = readPosition(reader);
        return reader.getOffset() < bytes.length
            ? new PageCursor(
                offset,
                organic.withTiedHits(readTiedHits(reader)),
                promoted.withTiedHits(readTiedHits(reader)),
                readOrigin(reader))
            : new PageCursor(offset, organic, promoted, null);
      }
    } catch (RuntimeException _) {
      // Reported below.
    }
    throw WulanException.createIllegalArgument(
        "[cursor] must be [" + START_TOKEN + "] or the unchanged [next_cursor] of a response");
  }

  public String toToken() {
    BinaryWriter writer = new BinaryWriter();
    writer.writeFixedInt(0);
    writer.writeByte(TOKEN_VERSION);
    writer.writeLong(offset);
    writePosition(writer, organic);
    writePosition(writer, promoted);
    if (origin != null) {
      writeTiedHits(writer, organic.tiedHits());
      writeTiedHits(writer, promoted.tiedHits());
      writer.writeLong(origin.nowMillis());
      writer.writeInt(origin.indexHashes().size());
      origin.indexHashes().forEach(writer::writeFixedInt);
    }
    writer.setFixedInt(0, computeChecksum(writer.asByteBuffer()));
    return Base64.getUrlEncoder().withoutPadding().encodeToString(writer.toByteArray());
  }

  /** Returns the checksum of the bytes that follow the checksum in {@code token}. */
  private static int computeChecksum(ByteBuffer token) {
    CRC32C checksum = new CRC32C();
    checksum.update(token.position(Integer.BYTES));
    return (int) checksum.getValue();
  }

  private static void writePosition(BinaryWriter writer, Position position) {
    writer.writeLong(position.depth());
    writer.writeByte(position.lastHit() == null ? 0 : 1);
    if (position.lastHit() != null) {
      Hit.CODEC.writeValue(writer, position.lastHit());
    }
  }

  private static Position readPosition(BinaryReader reader) {
    int depth = readCount(reader);
    return new Position(
        reader.readByte() == 0 ? null : Hit.CODEC.readValue(reader), depth, List.of());
  }

  private static void writeTiedHits(BinaryWriter writer, List<ShownHit> hits) {
    writer.writeInt(hits.size());
    for (ShownHit hit : hits) {
      writer.writeFixedLong(hit.documentHash());
      writer.writeLong(hit.groupHash());
    }
  }

  private static List<ShownHit> readTiedHits(BinaryReader reader) {
    List<ShownHit> hits = new ArrayList<>();
    for (int count = readCount(reader); hits.size() < count; ) {
      hits.add(new ShownHit(reader.readFixedLong(), reader.readLong()));
    }
    return hits;
  }

  private static Origin readOrigin(BinaryReader reader) {
    long nowMillis = reader.readLong();
    List<Integer> indexHashes = new ArrayList<>();
    for (int count = readCount(reader); indexHashes.size() < count; ) {
      indexHashes.add(reader.readFixedInt());
    }
    return new Origin(nowMillis, indexHashes);
  }

  private static int readCount(BinaryReader reader) {
    return Math.clamp(reader.readInt(), 0, Integer.MAX_VALUE / 2);
  }
}
