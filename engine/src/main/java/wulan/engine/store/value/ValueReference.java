package wulan.engine.store.value;

/**
 * Names a stored value. The garbage collection moves values, but never changes a reference.
 *
 * @param id the <em>origin</em>, which is the number of the file that the value was appended to, in
 *     the high half, and the offset that it had there in the low half
 * @param frameLength the bytes that the value occupies
 */
public record ValueReference(long id, int frameLength) {
  public static ValueReference createReference(int origin, long offset, int frameLength) {
    return new ValueReference((long) origin << Integer.SIZE | offset, frameLength);
  }

  public static ValueReference fromCompressedLength(long id, int compressedLength) {
    return new ValueReference(id, ValueFile.CHECKSUM_LENGTH + compressedLength);
  }

  /** Returns the length of the frame without its checksum, which depends on the ID. */
  public int getCompressedLength() {
    return frameLength - ValueFile.CHECKSUM_LENGTH;
  }

  /** Returns whether the frame is a placeholder of {@link ValueAppender#appendLostValue}. */
  public boolean isLost() {
    return getCompressedLength() == 0;
  }

  public int getOrigin() {
    return (int) (id >>> Integer.SIZE);
  }

  public long getOriginalOffset() {
    return Integer.toUnsignedLong((int) id);
  }
}
