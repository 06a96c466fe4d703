package wulan.api.document;

import java.util.Arrays;

/** Assembles JSON from byte ranges of other JSON. */
public final class JsonBuffer {
  private byte[] bytes;
  private int length;

  public JsonBuffer(int initialCapacity) {
    bytes = new byte[initialCapacity];
  }

  public void appendJson(char delimiter) {
    reserveCapacity(1);
    bytes[length++] = (byte) delimiter;
  }

  public void appendJson(byte[] json, int start, int end) {
    reserveCapacity(end - start);
    System.arraycopy(json, start, bytes, length, end - start);
    length += end - start;
  }

  /** Appends a comma unless the next member is the first of its object or array. */
  public void startMember() {
    if (bytes[length - 1] != '{' && bytes[length - 1] != '[') {
      appendJson(',');
    }
  }

  public int getLength() {
    return length;
  }

  public void truncateBuffer(int newLength) {
    length = newLength;
  }

  public byte[] toByteArray() {
    return Arrays.copyOf(bytes, length);
  }

  private void reserveCapacity(int additionalLength) {
    if (length + additionalLength > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(length + additionalLength, bytes.length * 2));
    }
  }
}
