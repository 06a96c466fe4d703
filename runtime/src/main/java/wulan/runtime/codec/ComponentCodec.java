package wulan.runtime.codec;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Encodes a record as its components in declaration order. */
final class ComponentCodec implements Codec<Object> {
  private final RecordComponent[] components;
  private final MethodHandle[] getters;
  private final MethodHandle constructor;

  /** Resolved on first use, because a record can contain itself. */
  private volatile @Nullable List<Codec<Object>> componentCodecs;

  ComponentCodec(Class<?> type) {
    components = type.getRecordComponents();
    getters = new MethodHandle[components.length];
    try {
      for (int i = 0; i < components.length; i++) {
        Field field = type.getDeclaredField(components[i].getName());
        field.setAccessible(true);
        getters[i] =
            MethodHandles.lookup().unreflectGetter(field).asType(MethodType.genericMethodType(1));
      }
      Constructor<?> canonical =
          type.getDeclaredConstructor(
              Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new));
      canonical.setAccessible(true);
      constructor =
          MethodHandles.lookup()
              .unreflectConstructor(canonical)
              .asFixedArity()
              .asType(MethodType.genericMethodType(components.length))
              .asSpreader(Object[].class, components.length);
    } catch (ReflectiveOperationException exception) {
      throw new IllegalStateException("cannot access record " + type.getName(), exception);
    }
  }

  @Override
  public void write(BinaryWriter writer, Object value) {
    List<Codec<Object>> codecs = getComponentCodecs();
    for (int i = 0; i < getters.length; i++) {
      try {
        codecs.get(i).write(writer, (Object) getters[i].invokeExact(value));
      } catch (Throwable exception) {
        throw new IllegalArgumentException(
            "cannot encode " + value.getClass().getName() + "." + components[i].getName(),
            exception);
      }
    }
  }

  @Override
  public Object read(BinaryReader reader) {
    List<Codec<Object>> codecs = getComponentCodecs();
    Object[] arguments = new Object[getters.length];
    reader.enterNestedValue();
    for (int i = 0; i < arguments.length; i++) {
      arguments[i] = codecs.get(i).read(reader);
    }
    reader.exitNestedValue();
    try {
      return (Object) constructor.invokeExact(arguments);
    } catch (Throwable exception) {
      throw new IllegalArgumentException(
          "a record constructor refused the decoded values", exception);
    }
  }

  private List<Codec<Object>> getComponentCodecs() {
    List<Codec<Object>> codecs = componentCodecs;
    if (codecs == null) {
      codecs =
          Arrays.stream(components)
              .map(component -> RecordCodec.ofDeclaredType(component.getAnnotatedType()))
              .toList();
      componentCodecs = codecs;
    }
    return codecs;
  }
}
