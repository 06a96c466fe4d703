package wulan.api.page;

import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import wulan.api.search.Hit;
import wulan.api.search.SortKey;
import wulan.runtime.WulanException;
import wulan.runtime.codec.BinaryReader;
import wulan.runtime.codec.BinaryWriter;

/**
 * The end of a composed page. The hits up to each position have been shown or skipped, so they
 * determine which later hits are duplicates or exceed the limit of their group.
 *
 * @param offset the number of hits on the earlier pages
 */
public record PageCursor(int offset, Position organic, Position promoted) {
  /** The token of {@link #START}. */
  public static final String START_TOKEN = "*";

  public static final PageCursor START = new PageCursor(0, Position.START, Position.START);

  private static final int TOKEN_VERSION = 1;

  /**
   * A position in one ranking.
   *
   * @param lastHit the last hit before the position, with only the values that order it
   * @param depth the number of hits before the position. Writes change it, so it is an estimate
   */
  public record Position(@Nullable Hit lastHit, int depth) {
    public static final Position START = new Position(null, 0);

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
    return new PageCursor(0, new Position(last, 0), Position.START);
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
        return new PageCursor(readCount(reader), readPosition(reader), readPosition(reader));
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
    return new Position(reader.readByte() == 0 ? null : Hit.CODEC.readValue(reader), depth);
  }

  private static int readCount(BinaryReader reader) {
    return Math.clamp(reader.readInt(), 0, Integer.MAX_VALUE / 2);
  }
}
