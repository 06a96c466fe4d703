package wulan.engineapi.source;

/**
 * A value that a {@link PartialSource} lacks.
 *
 * @param offset the position of its placeholder, which is an empty string, array or object
 */
public record OmittedValue(int offset, ValueDigest digest) {
  /** A placeholder is the first and the last byte of its value. */
  static final int PLACEHOLDER_LENGTH = 2;
}
