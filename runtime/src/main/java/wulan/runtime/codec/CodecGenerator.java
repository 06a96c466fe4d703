package wulan.runtime.codec;

import static java.lang.constant.ConstantDescs.CD_Class;
import static java.lang.constant.ConstantDescs.CD_List;
import static java.lang.constant.ConstantDescs.CD_MethodHandles;
import static java.lang.constant.ConstantDescs.CD_MethodHandles_Lookup;
import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_String;
import static java.lang.constant.ConstantDescs.CD_boolean;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.CLASS_INIT_NAME;
import static java.lang.constant.ConstantDescs.DEFAULT_NAME;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;

import java.lang.classfile.ClassBuilder;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Label;
import java.lang.classfile.TypeKind;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.AnnotatedParameterizedType;
import java.lang.reflect.AnnotatedType;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Generates the {@link GeneratedCodec} of one record: a nestmate that reads its fields, calls its
 * constructor, and has its own loop for each list. Other codecs are static constants, so the JIT
 * calls them directly. See journal/decisions/generated-codecs.md.
 */
final class CodecGenerator {
  /** How one declared type is encoded. */
  private sealed interface Encoding {}

  /** By the methods {@code writeSUFFIX} and {@code readSUFFIX} of the writer and the reader. */
  private record Scalar(Class<?> type, String suffix) implements Encoding {}

  /** As {@link ValueCodecs#createNullable}. */
  private record OrNull(Encoding value) implements Encoding {}

  /** As {@link ValueCodecs#createCollection}. */
  private record Sequence(Encoding element) implements Encoding {}

  /** By the codec in the static field {@code constantIndex}. */
  private record Delegated(Class<?> type, int constantIndex) implements Encoding {}

  /** {@code absent} encodes it in the format versions below {@code firstVersion}, if any. */
  private record Component(
      String name, Class<?> type, Encoding encoding, int firstVersion, @Nullable Encoding absent) {}

  private static final Map<Class<?>, String> SCALAR_SUFFIXES =
      Map.of(
          boolean.class, "Boolean",
          int.class, "Int",
          long.class, "Long",
          float.class, "Float",
          double.class, "Double",
          String.class, "String",
          byte[].class, "Bytes");

  private static final ClassDesc CD_CODEC = describeClass(Codec.class);
  private static final ClassDesc CD_SUPERCLASS = describeClass(GeneratedCodec.class);
  private static final ClassDesc CD_WRITER = describeClass(BinaryWriter.class);
  private static final ClassDesc CD_READER = describeClass(BinaryReader.class);
  private static final ClassDesc CD_ITERATOR = describeClass(Iterator.class);
  private static final ClassDesc CD_ARRAY_LIST = describeClass(ArrayList.class);
  private static final MethodTypeDesc WRITE_TYPE = MethodTypeDesc.of(CD_void, CD_WRITER, CD_Object);
  private static final MethodTypeDesc READ_TYPE = MethodTypeDesc.of(CD_Object, CD_READER);
  private static final MethodTypeDesc INT_GETTER_TYPE = MethodTypeDesc.of(CD_int);

  /** The local variable of the writer or the reader. */
  private static final int STREAM_SLOT = 1;

  private static final int RECORD_SLOT = 2;

  private final Class<?> recordType;
  private final ClassDesc codecClass;
  private final Set<Class<?>> pendingTypes;
  private final List<Codec<Object>> constants = new ArrayList<>();
  private final List<Component> components = new ArrayList<>();

  /** {@code pendingTypes} are the records whose codecs are being generated, this one included. */
  CodecGenerator(Class<?> recordType, Set<Class<?>> pendingTypes) {
    this.recordType = recordType;
    this.codecClass = ClassDesc.of(recordType.getName() + "$Codec");
    this.pendingTypes = pendingTypes;
  }

  GeneratedCodec generateCodec() throws ReflectiveOperationException {
    for (RecordComponent component : recordType.getRecordComponents()) {
      components.add(
          new Component(
              component.getName(),
              component.getType(),
              planEncoding(component.getAnnotatedType()),
              Declarations.getFirstVersion(component),
              component.isAnnotationPresent(Since.class)
                  ? addConstant(component.getType(), createAbsentCodec(component))
                  : null));
    }
    byte[] bytecode = ClassFile.of().build(codecClass, this::emitClass);
    Class<?> generatedClass =
        MethodHandles.privateLookupIn(recordType, MethodHandles.lookup())
            .defineHiddenClassWithClassData(
                bytecode, constants, true, MethodHandles.Lookup.ClassOption.NESTMATE)
            .lookupClass();
    return (GeneratedCodec) generatedClass.getConstructor().newInstance();
  }

  private Encoding planEncoding(AnnotatedType declaredType) throws ReflectiveOperationException {
    Encoding encoding = planNonNullEncoding(declaredType);
    return declaredType.isAnnotationPresent(Nullable.class) ? new OrNull(encoding) : encoding;
  }

  private Encoding planNonNullEncoding(AnnotatedType declaredType)
      throws ReflectiveOperationException {
    Codec<Object> codec = RecordCodec.ofNonNullType(declaredType);
    Class<?> type =
        (Class<?>)
            (declaredType.getType() instanceof ParameterizedType parameterized
                ? parameterized.getRawType()
                : declaredType.getType());
    String suffix = SCALAR_SUFFIXES.get(type);
    if (suffix != null) {
      return new Scalar(type, suffix);
    } else if (type == List.class) {
      return new Sequence(
          planEncoding(
              ((AnnotatedParameterizedType) declaredType).getAnnotatedActualTypeArguments()[0]));
    }
    return addConstant(
        type, codec instanceof ComponentCodec nested ? nested.linkCodec(pendingTypes) : codec);
  }

  private Encoding addConstant(Class<?> type, Codec<Object> codec) {
    constants.add(codec);
    return new Delegated(type, constants.size() - 1);
  }

  /** Returns the codec of {@code component} in the versions that lack it, which has no bytes. */
  @SuppressWarnings("NullAway") // The default of a nullable component is null.
  private static Codec<Object> createAbsentCodec(RecordComponent component) {
    Object defaultValue = Declarations.getDefaultValue(component);
    boolean droppable = component.getAnnotation(Since.class).droppable();
    return Codec.createCodec(
        (writer, value) -> {
          if (!droppable && !Objects.deepEquals(value, defaultValue)) {
            throw FormatVersions.createNotFinalizedError(
                component.getDeclaringRecord().getSimpleName() + "." + component.getName(),
                Declarations.getFirstVersion(component),
                writer.getFormatVersion());
          }
        },
        _ -> defaultValue);
  }

  private void emitClass(ClassBuilder builder) {
    builder.withFlags(ClassFile.ACC_PUBLIC | ClassFile.ACC_FINAL).withSuperclass(CD_SUPERCLASS);
    for (int i = 0; i < constants.size(); i++) {
      builder.withField(getConstantName(i), CD_CODEC, ClassFile.ACC_STATIC | ClassFile.ACC_FINAL);
    }
    builder
        .withMethodBody(CLASS_INIT_NAME, MTD_void, ClassFile.ACC_STATIC, this::emitInitializer)
        .withMethodBody(
            INIT_NAME,
            MTD_void,
            ClassFile.ACC_PUBLIC,
            code -> code.aload(0).invokespecial(CD_SUPERCLASS, INIT_NAME, MTD_void).return_())
        .withMethodBody("writeValue", WRITE_TYPE, ClassFile.ACC_PUBLIC, this::emitWriteMethod)
        .withMethodBody("readValue", READ_TYPE, ClassFile.ACC_PUBLIC, this::emitReadMethod);
  }

  private void emitInitializer(CodeBuilder code) {
    for (int i = 0; i < constants.size(); i++) {
      code.invokestatic(CD_MethodHandles, "lookup", MethodTypeDesc.of(CD_MethodHandles_Lookup))
          .loadConstant(DEFAULT_NAME)
          .loadConstant(CD_CODEC)
          .loadConstant(i)
          .invokestatic(
              CD_MethodHandles,
              "classDataAt",
              MethodTypeDesc.of(CD_Object, CD_MethodHandles_Lookup, CD_String, CD_Class, CD_int))
          .checkcast(CD_CODEC)
          .putstatic(codecClass, getConstantName(i), CD_CODEC);
    }
    code.return_();
  }

  private void emitWriteMethod(CodeBuilder code) {
    ClassDesc owner = describeClass(recordType);
    for (Component component : components) {
      TypeKind kind = TypeKind.from(component.type);
      int slot = code.allocateLocal(kind);
      code.aload(RECORD_SLOT)
          .checkcast(owner)
          .getfield(owner, component.name, describeClass(component.type))
          .storeLocal(kind, slot);
      emitByVersion(code, CD_WRITER, component, encoding -> emitWrite(code, encoding, slot));
    }
    code.return_();
  }

  /**
   * Each value is kept in a local variable, because a loop needs an empty stack to be optimized.
   */
  private void emitReadMethod(CodeBuilder code) {
    MethodTypeDesc depthMethodType = MethodTypeDesc.of(CD_void, CD_READER);
    code.aload(STREAM_SLOT).invokestatic(CD_SUPERCLASS, "enterRecord", depthMethodType);
    int[] slots = new int[components.size()];
    ClassDesc[] parameterTypes = new ClassDesc[slots.length];
    for (int i = 0; i < slots.length; i++) {
      Component component = components.get(i);
      int slot = code.allocateLocal(TypeKind.from(component.type));
      slots[i] = slot;
      parameterTypes[i] = describeClass(component.type);
      emitByVersion(
          code,
          CD_READER,
          component,
          encoding -> {
            emitRead(code, encoding);
            emitCast(code, component.type);
            code.storeLocal(TypeKind.from(component.type), slot);
          });
    }
    code.aload(STREAM_SLOT).invokestatic(CD_SUPERCLASS, "exitRecord", depthMethodType);
    code.new_(describeClass(recordType)).dup();
    for (int i = 0; i < slots.length; i++) {
      code.loadLocal(TypeKind.from(parameterTypes[i]), slots[i]);
    }
    code.invokespecial(
            describeClass(recordType), INIT_NAME, MethodTypeDesc.of(CD_void, parameterTypes))
        .areturn();
  }

  /** Emits the code of each encoding of {@code component}, and the choice between them. */
  private static void emitByVersion(
      CodeBuilder code, ClassDesc streamClass, Component component, Consumer<Encoding> emitter) {
    if (component.absent == null) {
      emitter.accept(component.encoding);
      return;
    }
    Label absent = code.newLabel();
    Label end = code.newLabel();
    code.aload(STREAM_SLOT)
        .invokevirtual(streamClass, "getFormatVersion", INT_GETTER_TYPE)
        .loadConstant(component.firstVersion)
        .if_icmplt(absent);
    emitter.accept(component.encoding);
    code.goto_(end).labelBinding(absent);
    emitter.accept(component.absent);
    code.labelBinding(end);
  }

  /** Writes the value in the local variable {@code slot}. */
  private void emitWrite(CodeBuilder code, Encoding encoding, int slot) {
    switch (encoding) {
      case Scalar(Class<?> type, String suffix) -> {
        code.aload(STREAM_SLOT).loadLocal(TypeKind.from(type), slot);
        emitCast(code, type);
        code.invokevirtual(
            CD_WRITER, "write" + suffix, MethodTypeDesc.of(CD_void, describeClass(type)));
      }
      case OrNull(Encoding value) -> {
        Label isNull = code.newLabel();
        Label end = code.newLabel();
        code.aload(slot).ifnull(isNull);
        emitPresence(code, true);
        emitWrite(code, value, slot);
        code.goto_(end).labelBinding(isNull);
        emitPresence(code, false);
        code.labelBinding(end);
      }
      case Sequence(Encoding element) -> emitListWrite(code, element, slot);
      case Delegated(Class<?> type, int constantIndex) -> {
        code.getstatic(codecClass, getConstantName(constantIndex), CD_CODEC)
            .aload(STREAM_SLOT)
            .loadLocal(TypeKind.from(type), slot);
        if (type.isPrimitive()) {
          ClassDesc box = describeBox(type);
          code.invokestatic(box, "valueOf", MethodTypeDesc.of(box, describeClass(type)));
        }
        code.invokeinterface(CD_CODEC, "writeValue", WRITE_TYPE);
      }
    }
  }

  private static void emitPresence(CodeBuilder code, boolean present) {
    code.aload(STREAM_SLOT)
        .loadConstant(present ? 1 : 0)
        .invokevirtual(CD_WRITER, "writeBoolean", MethodTypeDesc.of(CD_void, CD_boolean));
  }

  private void emitListWrite(CodeBuilder code, Encoding element, int slot) {
    int iteratorSlot = code.allocateLocal(TypeKind.REFERENCE);
    int elementSlot = code.allocateLocal(TypeKind.REFERENCE);
    Label end = code.newLabel();
    code.aload(STREAM_SLOT)
        .aload(slot)
        .invokeinterface(CD_List, "size", INT_GETTER_TYPE)
        .invokevirtual(CD_WRITER, "writeInt", MethodTypeDesc.of(CD_void, CD_int))
        .aload(slot)
        .invokeinterface(CD_List, "iterator", MethodTypeDesc.of(CD_ITERATOR))
        .astore(iteratorSlot);
    Label next = code.newBoundLabel();
    code.aload(iteratorSlot)
        .invokeinterface(CD_ITERATOR, "hasNext", MethodTypeDesc.of(CD_boolean))
        .ifeq(end)
        .aload(iteratorSlot)
        .invokeinterface(CD_ITERATOR, "next", MethodTypeDesc.of(CD_Object))
        .astore(elementSlot);
    emitWrite(code, element, elementSlot);
    code.goto_(next).labelBinding(end);
  }

  /** Leaves the value on the stack, without a cast to its declared type. */
  private void emitRead(CodeBuilder code, Encoding encoding) {
    switch (encoding) {
      case Scalar(Class<?> type, String suffix) ->
          code.aload(STREAM_SLOT)
              .invokevirtual(CD_READER, "read" + suffix, MethodTypeDesc.of(describeClass(type)));
      case OrNull(Encoding value) -> {
        Label isNull = code.newLabel();
        Label end = code.newLabel();
        code.aload(STREAM_SLOT)
            .invokevirtual(CD_READER, "readBoolean", MethodTypeDesc.of(CD_boolean))
            .ifeq(isNull);
        emitRead(code, value);
        code.goto_(end).labelBinding(isNull).aconst_null().labelBinding(end);
      }
      case Sequence(Encoding element) -> emitListRead(code, element);
      case Delegated(Class<?> type, int constantIndex) -> {
        code.getstatic(codecClass, getConstantName(constantIndex), CD_CODEC)
            .aload(STREAM_SLOT)
            .invokeinterface(CD_CODEC, "readValue", READ_TYPE);
        if (type.isPrimitive()) {
          code.checkcast(describeBox(type))
              .invokevirtual(
                  describeBox(type),
                  type.getName() + "Value",
                  MethodTypeDesc.of(describeClass(type)));
        }
      }
    }
  }

  private void emitListRead(CodeBuilder code, Encoding element) {
    int remainingSlot = code.allocateLocal(TypeKind.INT);
    int listSlot = code.allocateLocal(TypeKind.REFERENCE);
    Label end = code.newLabel();
    code.aload(STREAM_SLOT)
        .invokevirtual(CD_READER, "readLength", INT_GETTER_TYPE)
        .istore(remainingSlot)
        .new_(CD_ARRAY_LIST)
        .dup()
        .iload(remainingSlot)
        .invokespecial(CD_ARRAY_LIST, INIT_NAME, MethodTypeDesc.of(CD_void, CD_int))
        .astore(listSlot);
    Label next = code.newBoundLabel();
    code.iload(remainingSlot).ifle(end);
    emitRead(code, element);
    code.aload(listSlot)
        .swap()
        .invokevirtual(CD_ARRAY_LIST, "add", MethodTypeDesc.of(CD_boolean, CD_Object))
        .pop()
        .iinc(remainingSlot, -1)
        .goto_(next)
        .labelBinding(end)
        .aload(listSlot);
  }

  private static void emitCast(CodeBuilder code, Class<?> type) {
    if (!type.isPrimitive()) {
      code.checkcast(describeClass(type));
    }
  }

  private static String getConstantName(int constantIndex) {
    return "codec" + constantIndex;
  }

  private static ClassDesc describeBox(Class<?> primitiveType) {
    return describeClass(MethodType.methodType(primitiveType).wrap().returnType());
  }

  private static ClassDesc describeClass(Class<?> type) {
    return type.describeConstable().orElseThrow();
  }
}
