package wulan.runtime.codec;

/**
 * The superclass of the classes of {@link CodecGenerator}. It is public because each of them is in
 * the package of its record. A subclass has no instance field, so it needs no safe publication.
 */
public abstract class GeneratedCodec implements Codec<Object> {
  protected GeneratedCodec() {}

  protected static void enterRecord(BinaryReader reader) {
    reader.enterNestedValue();
  }

  protected static void exitRecord(BinaryReader reader) {
    reader.exitNestedValue();
  }

  // Redeclared, so that a call through this class needs no search of an interface table.
  @Override
  public abstract void writeValue(BinaryWriter writer, Object value);

  @Override
  public abstract Object readValue(BinaryReader reader);
}
