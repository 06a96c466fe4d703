package wulan.runtime.codec;

import static java.lang.invoke.MethodType.methodType;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import wulan.runtime.WulanException;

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
    } catch (WulanException exception) {
      throw exception;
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
              skipInEarlierVersions(
                  component,
                  writeValue.asType(
                      methodType(void.class, BinaryWriter.class, component.getType()))),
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
      readComponents[i] =
          defaultInEarlierVersions(
              components[i], readValue.asType(methodType(componentType, BinaryReader.class)));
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

  /** Wraps {@code (writer, component) -> void} for the versions that lack {@code component}. */
  private static MethodHandle skipInEarlierVersions(RecordComponent component, MethodHandle write)
      throws ReflectiveOperationException {
    if (!component.isAnnotationPresent(Since.class)) {
      return write;
    }
    MethodHandle checkDefault =
        MethodHandles.lookup()
            .findStatic(
                ComponentCodec.class,
                "checkDefault",
                methodType(
                    void.class,
                    RecordComponent.class,
                    Object.class,
                    BinaryWriter.class,
                    Object.class));
    return MethodHandles.guardWithTest(
        composeVersionTest(BinaryWriter.class, component),
        write,
        MethodHandles.insertArguments(
                checkDefault, 0, component, Declarations.getDefaultValue(component))
            .asType(write.type()));
  }

  /** Wraps {@code reader -> component} for the versions that lack {@code component}. */
  private static MethodHandle defaultInEarlierVersions(RecordComponent component, MethodHandle read)
      throws ReflectiveOperationException {
    if (!component.isAnnotationPresent(Since.class)) {
      return read;
    }
    return MethodHandles.guardWithTest(
        composeVersionTest(BinaryReader.class, component),
        read,
        MethodHandles.dropArguments(
            MethodHandles.constant(component.getType(), Declarations.getDefaultValue(component)),
            0,
            BinaryReader.class));
  }

  /** Returns {@code readerOrWriter -> whether its format version has the component}. */
  private static MethodHandle composeVersionTest(Class<?> streamType, RecordComponent component)
      throws ReflectiveOperationException {
    MethodHandle isAtLeast =
        MethodHandles.lookup()
            .findStatic(
                ComponentCodec.class, "isAtLeast", methodType(boolean.class, int.class, int.class));
    return MethodHandles.filterReturnValue(
        MethodHandles.lookup().findVirtual(streamType, "getFormatVersion", methodType(int.class)),
        MethodHandles.insertArguments(isAtLeast, 1, Declarations.getFirstVersion(component)));
  }

  static boolean isAtLeast(int version, int firstVersion) {
    return version >= firstVersion;
  }

  static void checkDefault(
      RecordComponent component,
      @Nullable Object defaultValue,
      BinaryWriter writer,
      @Nullable Object value) {
    if (!Objects.deepEquals(value, defaultValue)
        && !component.getAnnotation(Since.class).droppable()) {
      throw FormatVersions.createNotFinalizedError(
          component.getDeclaringRecord().getSimpleName() + "." + component.getName(),
          Declarations.getFirstVersion(component),
          writer.getFormatVersion());
    }
  }

  private static boolean isVarint(RecordComponent component) {
    return component.getType() == long.class || component.getType() == int.class;
  }
}
