package wulan.engineapi.source;

import wulan.api.write.WriteItem;

/**
 * A value that a {@link PartialSource} lacks.
 *
 * @param offset the position of its placeholder, which is an empty string, array or object
 */
public record OmittedValue(int offset, ValueDigest digest) {
  /** A placeholder is the first and the last byte of its value. */
  static final int PLACEHOLDER_LENGTH = 2;

  public static OmittedValue fromPlaceholder(WriteItem.Placeholder value) {
    return new OmittedValue(
        value.offset(), new ValueDigest(value.length(), value.highBits(), value.lowBits()));
  }

  public WriteItem.Placeholder toPlaceholder() {
    return new WriteItem.Placeholder(offset, digest.length(), digest.highBits(), digest.lowBits());
  }
}
