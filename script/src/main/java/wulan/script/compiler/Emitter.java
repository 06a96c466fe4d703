package wulan.script.compiler;

import static java.lang.constant.ConstantDescs.CD_Object;
import static wulan.script.compiler.Types.describeType;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Label;
import java.lang.classfile.TypeKind;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodType;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.List;
import org.jspecify.annotations.Nullable;
import wulan.script.library.Conversions;
import wulan.script.library.Execution;

/**
 * Writes conversions and calls into one method, whose slot 0 holds the {@link Execution}. A
 * conversion that the static types do not prove is checked at run time.
 */
final class Emitter {
  static final ClassDesc EXECUTION = describeType(Execution.class);

  final CodeBuilder code;

  Emitter(CodeBuilder code) {
    this.code = code;
  }

  /** Returns a boolean, a character, a number, a string or null. */
  Code createLiteral(@Nullable Object value) {
    return Code.createStatic(
        Conversions.getUnboxedType(value),
        () -> {
          switch (value) {
            case null -> code.aconst_null();
            case Boolean bool -> code.loadConstant(bool ? 1 : 0);
            case Character character -> code.loadConstant((int) character);
            default -> code.loadConstant((ConstantDesc) value);
          }
        });
  }

  Code createClassLiteral(Class<?> type) {
    return Code.createObject(() -> code.loadConstant(describeType(type)));
  }

  Code readLocal(Class<?> type, boolean isDynamic, int slot) {
    return new Code(type, isDynamic, () -> code.loadLocal(TypeKind.from(type), slot));
  }

  /** Reads a public field of the {@link Execution}. */
  Code readField(String name, Class<?> type) {
    return Code.createStatic(
        type, () -> code.aload(0).getfield(EXECUTION, name, describeType(type)));
  }

  /** Reads an element of a public array of the {@link Execution}. */
  Code readArrayField(String name, int index) {
    return Code.createObject(
        () ->
            code.aload(0)
                .getfield(EXECUTION, name, CD_Object.arrayType())
                .loadConstant(index)
                .aaload());
  }

  Code createArray(List<Code> elements) {
    return Code.createObject(
        () -> {
          code.loadConstant(elements.size()).anewarray(CD_Object);
          for (int i = 0; i < elements.size(); i++) {
            code.dup().loadConstant(i);
            emitAs(elements.get(i), Object.class);
            code.aastore();
          }
        });
  }

  Code callHelper(Class<?> owner, String name, Code... arguments) {
    return callMethod(Library.getHelper(owner, name), List.of(arguments));
  }

  /** Calls a static method, or an instance method on the first argument or the execution. */
  Code callMethod(Method method, List<Code> arguments) {
    Class<?> owner = method.getDeclaringClass();
    boolean isStatic = Modifier.isStatic(method.getModifiers());
    int receiverCount = isStatic || owner == Execution.class ? 0 : 1;
    List<Class<?>> types = Library.listArgumentTypes(method);
    MethodTypeDesc descriptor =
        MethodType.methodType(method.getReturnType(), method.getParameterTypes())
            .describeConstable()
            .orElseThrow();
    return new Code(
        Types.eraseType(method.getReturnType()),
        !method.getReturnType().isPrimitive(),
        () -> {
          if (owner == Execution.class || Library.takesExecution(method)) {
            code.aload(0);
          }
          for (int i = 0; i < arguments.size(); i++) {
            Class<?> type = i < receiverCount ? owner : types.get(i - receiverCount);
            emitAs(arguments.get(i), type);
            if (Types.eraseType(type) != type) {
              code.checkcast(describeType(type));
            }
          }
          if (isStatic) {
            code.invokestatic(describeType(owner), method.getName(), descriptor);
          } else if (owner.isInterface()) {
            code.invokeinterface(describeType(owner), method.getName(), descriptor);
          } else {
            code.invokevirtual(describeType(owner), method.getName(), descriptor);
          }
        });
  }

  /** Pushes {@code value} after an implicit conversion. A missing value is null. */
  void emitAs(Code value, Class<?> target) {
    Class<?> source = value.type();
    if (source == target || (source.isPrimitive() && Conversions.isWidening(source, target))) {
      value.emitValue();
      convertPrimitive(source, target);
    } else if (target == Class.class) {
      value.emitValue(); // Only the compiler creates class literals.
    } else if (target == Object.class) {
      value.emitValue();
      boxValue(source);
    } else if (!target.isPrimitive()) {
      callHelper(
              Conversions.class,
              "checkType",
              value,
              createClassLiteral(Types.toRuntimeClass(target)))
          .emitValue();
    } else if (List.of(boolean.class, int.class, long.class, double.class).contains(target)) {
      String name = target.getName();
      callHelper(
              Conversions.class,
              "to" + Character.toUpperCase(name.charAt(0)) + name.substring(1),
              value)
          .emitValue();
    } else {
      unboxNumber(
          callHelper(Conversions.class, "toNumber", value, createClassLiteral(target)), target);
    }
  }

  /** Returns {@code value} after an implicit conversion. */
  Code convertValue(Code value, Class<?> target) {
    return new Code(Types.eraseType(target), target == Object.class, () -> emitAs(value, target))
        .withElementsOf(target);
  }

  /** Returns {@code value} after an explicit cast. */
  Code castValue(Code value, Class<?> target) {
    if (target == String.class) {
      return Code.createStatic(
          target, callHelper(Conversions.class, "castToString", value).emitter());
    } else if (!Types.isNumeric(target)) {
      return convertValue(value, target);
    }
    return Code.createStatic(
        target,
        () -> {
          if (value.isNumeric()) {
            value.emitValue();
            convertPrimitive(value.type(), target);
          } else {
            String helper = target == char.class ? "castToCharacterCode" : "castToNumber";
            unboxNumber(callHelper(Conversions.class, helper, value), target);
          }
        });
  }

  private void unboxNumber(Code number, Class<?> target) {
    Class<?> promoted = Types.promoteTypes(target, int.class);
    callHelper(Number.class, promoted.getName() + "Value", number).emitValue();
    convertPrimitive(promoted, target);
  }

  private void convertPrimitive(Class<?> source, Class<?> target) {
    if (source != target) {
      code.conversion(TypeKind.from(source), TypeKind.from(target));
    }
  }

  private void boxValue(Class<?> type) {
    if (type == void.class) {
      code.aconst_null();
    } else {
      ClassDesc box = describeType(MethodType.methodType(type).wrap().returnType());
      code.invokestatic(box, "valueOf", MethodTypeDesc.of(box, describeType(type)));
    }
  }

  /** Evaluates {@code value} for its effect. */
  void discardValue(Code value) {
    value.emitValue();
    switch (TypeKind.from(value.type()).slotSize()) {
      case 1 -> code.pop();
      case 2 -> code.pop2();
      default -> {}
    }
  }

  /** Pushes 0, false or null. */
  void emitDefault(Class<?> type) {
    if (type.isPrimitive()) {
      castValue(createLiteral(0), type == boolean.class ? int.class : type).emitValue();
    } else {
      code.aconst_null();
    }
  }

  /** Returns one of two values of {@code type}, of which only one is evaluated. */
  Code selectValue(Code condition, Code ifTrue, Code ifFalse, Class<?> type) {
    return new Code(
        type,
        ifTrue.isDynamic() || ifFalse.isDynamic(),
        ifTrue.elementType() == ifFalse.elementType() ? ifTrue.elementType() : null,
        () -> {
          Label otherwise = code.newLabel();
          Label end = code.newLabel();
          emitAs(condition, boolean.class);
          code.ifeq(otherwise);
          emitAs(ifTrue, type);
          code.goto_(end).labelBinding(otherwise);
          emitAs(ifFalse, type);
          code.labelBinding(end);
        });
  }

  Code negateCondition(Code condition) {
    return Code.createStatic(
        boolean.class,
        () -> {
          emitAs(condition, boolean.class);
          code.iconst_1().ixor();
        });
  }
}
