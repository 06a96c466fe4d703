package wulan.runtime.codec;

import static java.lang.invoke.MethodType.methodType;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Encodes a record as its components in declaration order. Each direction is one composed method
 * handle, which the JIT compiles like hand-written code: no boxing and no argument array.
 */
final class ComponentCodec implements Codec<Object> {
  private record Handles(MethodHandle write, MethodHandle read) {}

  private final Class<?> type;

  /** Composed on first use, because a record can contain itself. A race only repeats the work. */
  private @Nullable Handles handles;

  ComponentCodec(Class<?> type) {
    this.type = type;
  }

  @Override
  public void writeValue(BinaryWriter writer, Object value) {
    try {
      getHandles().write.invokeExact(writer, value);
    } catch (Throwable exception) {
      throw new IllegalArgumentException("cannot encode " + type.getName(), exception);
    }
  }

  @Override
  public Object readValue(BinaryReader reader) {
    reader.enterNestedValue();
    try {
      return (Object) getHandles().read.invokeExact(reader);
    } catch (RuntimeException exception) {
      throw exception;
    } catch (Throwable exception) {
      throw new IllegalArgumentException("cannot decode " + type.getName(), exception);
    } finally {
      reader.exitNestedValue();
    }
  }

  private Handles getHandles() throws ReflectiveOperationException {
    Handles current = handles;
    if (current == null) {
      current = new Handles(composeWrite(), composeRead());
      handles = current;
    }
    return current;
  }

  /** Returns {@code (writer, value) -> void}. */
  private MethodHandle composeWrite() throws ReflectiveOperationException {
    MethodHandle write = MethodHandles.empty(methodType(void.class, BinaryWriter.class, type));
    for (RecordComponent component : List.of(type.getRecordComponents()).reversed()) {
      Field field = type.getDeclaredField(component.getName());
      field.setAccessible(true);
      MethodHandle writeValue =
          isVarint(component)
              ? MethodHandles.lookup()
                  .findVirtual(BinaryWriter.class, "writeLong", methodType(void.class, long.class))
              : MethodHandles.lookup()
                  .findVirtual(
                      Codec.class,
                      "writeValue",
                      methodType(void.class, BinaryWriter.class, Object.class))
                  .bindTo(RecordCodec.ofDeclaredType(component.getAnnotatedType()));
      MethodHandle writeComponent =
          MethodHandles.filterArguments(
              writeValue.asType(methodType(void.class, BinaryWriter.class, component.getType())),
              1,
              MethodHandles.lookup().unreflectGetter(field));
      write = MethodHandles.foldArguments(write, writeComponent);
    }
    return write.asType(methodType(void.class, BinaryWriter.class, Object.class));
  }

  /** Returns {@code reader -> value}. Argument filters run from left to right. */
  private MethodHandle composeRead() throws ReflectiveOperationException {
    RecordComponent[] components = type.getRecordComponents();
    Constructor<?> constructor =
        type.getDeclaredConstructor(
            Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new));
    constructor.setAccessible(true);
    MethodHandle[] readComponents = new MethodHandle[components.length];
    for (int i = 0; i < components.length; i++) {
      Class<?> componentType = components[i].getType();
      MethodHandle readValue =
          isVarint(components[i])
              ? MethodHandles.lookup()
                  .findVirtual(
                      BinaryReader.class,
                      componentType == int.class ? "readInt" : "readLong",
                      methodType(componentType))
              : MethodHandles.lookup()
                  .findVirtual(
                      Codec.class, "readValue", methodType(Object.class, BinaryReader.class))
                  .bindTo(RecordCodec.ofDeclaredType(components[i].getAnnotatedType()));
      readComponents[i] = readValue.asType(methodType(componentType, BinaryReader.class));
    }
    MethodHandle read =
        MethodHandles.filterArguments(
            MethodHandles.lookup().unreflectConstructor(constructor).asFixedArity(),
            0,
            readComponents);
    return MethodHandles.permuteArguments(
            read, methodType(type, BinaryReader.class), new int[components.length])
        .asType(methodType(Object.class, BinaryReader.class));
  }

  private static boolean isVarint(RecordComponent component) {
    return component.getType() == long.class || component.getType() == int.class;
  }
}
