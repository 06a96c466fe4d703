package wulan.engineapi.source;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** Identifies a JSON value by the length and the first 128 bits of the SHA-256 of its bytes. */
public record ValueDigest(int length, long highBits, long lowBits) {
  public static ValueDigest computeDigest(byte[] bytes, int offset, int length) {
    try {
      MessageDigest sha256 = MessageDigest.getInstance("SHA-256");
      sha256.update(bytes, offset, length);
      ByteBuffer hash = ByteBuffer.wrap(sha256.digest());
      return new ValueDigest(length, hash.getLong(), hash.getLong());
    } catch (NoSuchAlgorithmException exception) {
      throw new IllegalStateException("every Java runtime must provide SHA-256", exception);
    }
  }
}
