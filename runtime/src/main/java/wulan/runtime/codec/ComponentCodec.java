package wulan.runtime.codec;

import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import wulan.runtime.WulanException;

/** Encodes a record as its components in declaration order, with a {@link GeneratedCodec}. */
final class ComponentCodec implements Codec<Object> {
  private final Class<?> type;

  /** Generated on first use, because a record can contain itself. A race only repeats the work. */
  private @Nullable GeneratedCodec generated;

  ComponentCodec(Class<?> type) {
    this.type = type;
  }

  @Override
  public void writeValue(BinaryWriter writer, Object value) {
    try {
      getGenerated().writeValue(writer, value);
    } catch (WulanException exception) {
      throw exception;
    } catch (Throwable exception) {
      throw new IllegalArgumentException("cannot encode " + type.getName(), exception);
    }
  }

  @Override
  public Object readValue(BinaryReader reader) {
    try {
      return getGenerated().readValue(reader);
    } catch (RuntimeException exception) {
      throw exception;
    } catch (Throwable exception) {
      throw new IllegalArgumentException("cannot decode " + type.getName(), exception);
    }
  }

  /**
   * Returns the codec that an enclosing record calls: the generated one, unless this record is
   * among {@code enclosingTypes}, whose codecs are being generated.
   */
  Codec<Object> linkCodec(Set<Class<?>> enclosingTypes) throws ReflectiveOperationException {
    return enclosingTypes.contains(type) ? this : generateOnce(enclosingTypes);
  }

  private GeneratedCodec getGenerated() throws ReflectiveOperationException {
    GeneratedCodec current = generated;
    return current != null ? current : generateOnce(Set.of());
  }

  private GeneratedCodec generateOnce(Set<Class<?>> enclosingTypes)
      throws ReflectiveOperationException {
    GeneratedCodec current = generated;
    if (current == null) {
      Set<Class<?>> pendingTypes = new HashSet<>(enclosingTypes);
      pendingTypes.add(type);
      current = new CodecGenerator(type, pendingTypes).generateCodec();
      generated = current;
    }
    return current;
  }
}
