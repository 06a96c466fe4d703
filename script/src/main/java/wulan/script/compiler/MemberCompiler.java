package wulan.script.compiler;

import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import wulan.script.compiler.Library.Namespace;
import wulan.script.library.Access;
import wulan.script.library.Conversions;
import wulan.script.library.DocumentFields;
import wulan.script.library.Execution;
import wulan.script.library.FieldValues;
import wulan.script.syntax.CompileException;
import wulan.script.syntax.Expression;
import wulan.script.syntax.Program;

/**
 * Compiles fields, elements and calls. A doc field or a param with a constant name is resolved
 * once, and its value has a primitive type if the {@link Bindings} give it one.
 */
final class MemberCompiler {
  private final ClassCompiler owner;
  private final Emitter emitter;
  private final Scope scope;
  private final ExpressionCompiler expressions;
  private final OperatorCompiler operators;

  MemberCompiler(
      ClassCompiler owner,
      Emitter emitter,
      Scope scope,
      ExpressionCompiler expressions,
      OperatorCompiler operators) {
    this.owner = owner;
    this.emitter = emitter;
    this.scope = scope;
    this.expressions = expressions;
    this.operators = operators;
  }

  Code compileElement(Expression.Element element) {
    Code known = findKnownValue(element);
    return known != null
        ? known
        : readElement(
            expressions.compileExpression(element.target()),
            expressions.compileExpression(element.key()));
  }

  /**
   * An element has the declared type of its array of primitives, and is a {@code def} otherwise.
   */
  Code readElement(Code container, Code key) {
    Code element = emitter.callHelper(Access.class, "getElement", container, key);
    return container.elementType() == null
        ? element
        : emitter.convertValue(element, container.elementType());
  }

  /**
   * {@code a.b} is the result of a getter, except that on a map it is an entry unless it is {@code
   * empty}.
   */
  Code compileProperty(Expression.Property property) {
    String name = property.name();
    String className = findClassName(property.target());
    Code known =
        className != null ? compileConstant(property, className) : findKnownValue(property);
    if (known != null) {
      return known;
    }
    String suffix = Character.toUpperCase(name.charAt(0)) + name.substring(1);
    Method getMethod = Library.findMethod(Namespace.INSTANCE_METHOD, "get" + suffix, 1);
    Method getter =
        getMethod != null
            ? getMethod
            : Library.findMethod(Namespace.INSTANCE_METHOD, "is" + suffix, 1);
    Code target = expressions.compileExpression(property.target());
    if (getter != null && findKey(property.target(), "doc") != null) {
      return markDynamic(emitter.callMethod(getter, List.of(target)));
    }
    UnaryOperator<Code> readEntry =
        value ->
            emitter.callHelper(Access.class, "getProperty", value, emitter.createLiteral(name));
    return accessMember(
        property.offset(),
        target,
        property.isNullSafe(),
        receiver ->
            getter == null
                ? readEntry.apply(receiver)
                : name.equals("empty")
                    ? markDynamic(emitter.callMethod(getter, List.of(receiver)))
                    : scope.bindValue(
                        property.offset(),
                        receiver,
                        value ->
                            emitter.selectValue(
                                expressions.testType(value, Map.class),
                                readEntry.apply(value),
                                emitter.callMethod(getter, List.of(value)),
                                Object.class)));
  }

  private Code compileConstant(Expression.Property property, String className) {
    String name = className + "." + property.name();
    Object value = Library.findConstant(name);
    if (value == null) {
      throw CompileException.createUnsupported(property.target().offset(), "[" + name + "]");
    }
    return value instanceof Number
        ? emitter.createLiteral(value)
        : emitter.readArrayField("constants", owner.addConstant(value));
  }

  Code compileMethodCall(Expression.MethodCall call) {
    String className = findClassName(call.target());
    if (className != null) {
      return callLibrary(
          Namespace.STATIC_METHOD, className + "." + call.name(), call, call.arguments());
    }
    Code known = findKnownValue(call);
    if (known != null) {
      return known;
    }
    return accessMember(
        call.offset(),
        expressions.compileExpression(call.target()),
        call.isNullSafe(),
        receiver -> {
          Method method = getMethod(Namespace.INSTANCE_METHOD, call.name(), call, call.arguments());
          Code name = emitter.createLiteral(call.name());
          List<Code> arguments = new ArrayList<>();
          arguments.add(emitter.callHelper(Conversions.class, "checkReceiver", receiver, name));
          arguments.addAll(expressions.compileExpressions(call.arguments()));
          Code result = callLibraryMethod(method, arguments);
          return receiver.isDynamic() ? markDynamic(result) : result;
        });
  }

  Code compileFunctionCall(Expression.FunctionCall call) {
    Program.Function function = owner.findFunction(call.name(), call.arguments().size());
    if (function == null) {
      return callLibrary(Namespace.SCORE_FUNCTION, call.name(), call, call.arguments());
    }
    List<Code> arguments = expressions.compileExpressions(call.arguments());
    Class<?> returnType = Types.resolveReturnType(function.returnType());
    return new Code(
        Types.eraseType(returnType),
        returnType == Object.class,
        returnType.componentType(),
        () -> {
          emitter.code.aload(0);
          for (int i = 0; i < arguments.size(); i++) {
            emitter.emitAs(
                arguments.get(i), Types.resolveType(function.parameters().get(i).type()));
          }
          owner.emitCall(emitter.code, function);
        });
  }

  Code compileConstructor(Expression.NewObject creation) {
    return callLibrary(Namespace.CONSTRUCTOR, creation.className(), creation, creation.arguments());
  }

  private Code callLibrary(
      Namespace namespace, String name, Expression call, List<Expression> arguments) {
    boolean readsTime =
        name.equals("System.currentTimeMillis") || (name.equals("Date") && arguments.isEmpty());
    if (readsTime && !owner.context.hasTime()) {
      throw CompileException.createUnsupported(
          call.offset(), "the current time in a bucket script");
    }
    return callLibraryMethod(
        getMethod(namespace, name, call, arguments), expressions.compileExpressions(arguments));
  }

  private Code callLibraryMethod(Method method, List<Code> arguments) {
    Code result = emitter.callMethod(method, arguments);
    return new Code(result.type(), Library.returnsDef(method), result.emitter());
  }

  private static Method getMethod(
      Namespace namespace, String name, Expression call, List<Expression> arguments) {
    int receiverCount = namespace == Namespace.INSTANCE_METHOD ? 1 : 0;
    Method method = Library.findMethod(namespace, name, receiverCount + arguments.size());
    if (method == null) {
      String kind =
          switch (namespace) {
            case INSTANCE_METHOD, STATIC_METHOD -> "method";
            case CONSTRUCTOR -> "constructor";
            case SCORE_FUNCTION -> "function";
          };
      throw CompileException.createUnsupported(
          call.offset(), "the %s [%s] with %d arguments".formatted(kind, name, arguments.size()));
    }
    return method;
  }

  private Code accessMember(
      int offset, Code target, boolean isNullSafe, UnaryOperator<Code> access) {
    return !isNullSafe
        ? access.apply(target)
        : scope.bindValue(
            offset,
            target,
            value ->
                emitter.selectValue(
                    operators.testNull(value),
                    emitter.createLiteral(null),
                    access.apply(value),
                    Object.class));
  }

  private static Code markDynamic(Code code) {
    return new Code(code.type(), true, code.emitter());
  }

  private @Nullable String findClassName(Expression target) {
    return target instanceof Expression.Name(_, String name)
            && Character.isUpperCase(name.charAt(0))
            && scope.findVariable(name) == null
        ? name
        : null;
  }

  /** Returns {@code key} if {@code expression} reads it from the context's map {@code variable}. */
  private @Nullable String findKey(Expression expression, String variable) {
    return switch (expression) {
      case Expression.Property property
          when expressions.isContextVariable(property.target(), variable) ->
          property.name();
      case Expression.Element(_, Expression target, Expression.Literal(_, String key))
          when expressions.isContextVariable(target, variable) ->
          key;
      case Expression.MethodCall(_, Expression target, String name, List<Expression> arguments, _)
          when name.equals("get")
              && arguments.size() == 1
              && expressions.isContextVariable(target, variable)
              && arguments.getFirst() instanceof Expression.Literal(_, String key) ->
          key;
      default -> null;
    };
  }

  /** Returns the target of {@code expression} if that is one of the fields or methods named. */
  private static @Nullable Expression findReceiver(
      @Nullable Expression expression, String... names) {
    return switch (expression) {
      case Expression.Property property when List.of(names).contains(property.name()) ->
          property.target();
      case Expression.MethodCall call
          when call.arguments().isEmpty() && List.of(names).contains(call.name() + "()") ->
          call.target();
      case null, default -> null;
    };
  }

  /** Returns null unless {@code expression} is a param, a doc field, or a number of a doc field. */
  private @Nullable Code findKnownValue(Expression expression) {
    String paramName = findKey(expression, "params");
    if (paramName != null) {
      return findParam(expression.offset(), paramName);
    }
    String fieldName = findKey(expression, "doc");
    if (fieldName != null) {
      return readField(fieldName);
    }
    Expression date = findReceiver(expression, "millis", "getMillis()");
    if (date == null) {
      date = findReceiver(findReceiver(expression, "toEpochMilli()"), "toInstant()");
    }
    Expression field = findReceiver(date != null ? date : expression, "value", "getValue()");
    String name = field == null ? null : findKey(field, "doc");
    if (name == null) {
      return null;
    }
    FieldValues.Kind kind = owner.getFieldKind(name);
    if (date != null && kind != FieldValues.Kind.DATE) {
      return null;
    }
    String reader =
        switch (kind) {
          case LONG -> "readLong";
          case DOUBLE -> "readDouble";
          case DATE -> date != null ? "readLong" : "readValue";
          case OTHER -> "readValue";
        };
    return markDynamic(emitter.callHelper(FieldValues.class, reader, readField(name)));
  }

  private Code readField(String name) {
    return emitter.callHelper(
        Execution.class, "getField", emitter.createLiteral(owner.getFieldIndex(name)));
  }

  private @Nullable Code findParam(int offset, String name) {
    if (name.equals("_source") && owner.context.hasSourceParam()) {
      return null;
    } else if (DocumentFields.PARAM_NAMES.contains(name) && owner.context.hasVariable("doc")) {
      throw CompileException.createUnsupported(
          offset, "[params." + name + "] in this kind of script");
    } else if (!owner.context.hasConstantParams()) {
      return null;
    }
    Code value = emitter.readArrayField("paramValues", owner.getParamIndex(name));
    return markDynamic(emitter.convertValue(value, owner.getParamType(name)));
  }
}
