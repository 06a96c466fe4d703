package wulan.script.compiler;

import static java.lang.constant.ConstantDescs.CD_MethodHandle;
import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.INIT_NAME;

import java.lang.constant.ClassDesc;
import java.lang.constant.MethodHandleDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodType;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import wulan.runtime.WulanException;
import wulan.script.compiler.Scope.Variable;
import wulan.script.library.Access;
import wulan.script.library.DocumentFields;
import wulan.script.library.Lambda;
import wulan.script.library.Regex;
import wulan.script.library.TypedArray;
import wulan.script.syntax.CompileException;
import wulan.script.syntax.Expression;
import wulan.script.syntax.Program;

/** Compiles the expressions of one method. */
final class ExpressionCompiler {
  private final ClassCompiler owner;
  private final Emitter emitter;
  private final Scope scope;
  private final OperatorCompiler operators;
  private final MemberCompiler members;

  ExpressionCompiler(ClassCompiler owner, Emitter emitter, Scope scope) {
    this.owner = owner;
    this.emitter = emitter;
    this.scope = scope;
    operators = new OperatorCompiler(emitter, scope);
    members = new MemberCompiler(owner, emitter, scope, this, operators);
  }

  Code compileExpression(Expression expression) {
    Program.checkDepth(++owner.depth, expression.offset());
    Code code = compileNode(expression);
    owner.depth--;
    return code;
  }

  /** Compiles the arguments of a call or the elements of a collection. */
  List<Code> compileExpressions(List<Expression> expressions) {
    return expressions.stream().map(this::compileOperand).toList();
  }

  /** Where a value is stored or passed, each branch of a conditional is converted by itself. */
  private Code compileOperand(Expression expression) {
    if (!(expression instanceof Expression.Conditional conditional)) {
      return compileExpression(expression);
    }
    Program.checkDepth(++owner.depth, expression.offset());
    Code condition = compileExpression(conditional.condition());
    Code ifTrue = compileOperand(conditional.ifTrue());
    Code ifFalse = compileOperand(conditional.ifFalse());
    owner.depth--;
    return emitter.selectValue(
        condition, ifTrue, ifFalse, ifTrue.type() == ifFalse.type() ? ifTrue.type() : Object.class);
  }

  private Code compileNode(Expression expression) {
    int offset = expression.offset();
    return switch (expression) {
      case Expression.Literal literal -> emitter.createLiteral(literal.value());
      case Expression.RegexLiteral regex -> compileRegex(regex);
      case Expression.Name name -> compileName(name);
      case Expression.ListLiteral list -> createCollection("createList", list.elements());
      case Expression.MapLiteral map -> createCollection("createMap", map.elements());
      case Expression.Property property -> members.compileProperty(property);
      case Expression.Element element -> members.compileElement(element);
      case Expression.MethodCall call -> members.compileMethodCall(call);
      case Expression.FunctionCall call -> members.compileFunctionCall(call);
      case Expression.NewObject creation -> members.compileConstructor(creation);
      case Expression.NewArray array -> compileArray(array);
      case Expression.Unary unary ->
          operators.compileUnary(offset, unary.operator(), compileExpression(unary.operand()));
      case Expression.Binary binary ->
          operators.compileBinary(
              offset,
              binary.operator(),
              compileExpression(binary.left()),
              compileExpression(binary.right()));
      case Expression.Conditional conditional ->
          operators.compileConditional(
              compileExpression(conditional.condition()),
              compileExpression(conditional.ifTrue()),
              compileExpression(conditional.ifFalse()));
      case Expression.Cast cast ->
          emitter.castValue(compileExpression(cast.operand()), Types.resolveType(cast.type()));
      case Expression.InstanceOf test ->
          testType(compileExpression(test.operand()), Types.resolveType(test.type()));
      case Expression.Assignment assignment -> compileAssignment(assignment);
      case Expression.Closure closure -> compileClosure(closure);
    };
  }

  /** Compiles a value that is stored as {@code type}, where an int literal can be narrowed. */
  Code compileInitializer(Expression value, Class<?> type) {
    Code code = type.isPrimitive() ? compileExpression(value) : compileOperand(value);
    boolean fits =
        value instanceof Expression.Literal(_, Integer number)
            && ((type == byte.class && number == number.byteValue())
                || (type == short.class && number == number.shortValue())
                || (type == char.class && number == (char) number.intValue()));
    return fits ? emitter.castValue(code, type) : code;
  }

  Code testType(Code value, Class<?> type) {
    return Code.createStatic(
        boolean.class,
        () -> {
          emitter.emitAs(value, Object.class);
          emitter.code.instanceOf(
              Types.describeType(
                  MethodType.methodType(Types.toRuntimeClass(type)).wrap().returnType()));
        });
  }

  private Code compileRegex(Expression.RegexLiteral regex) {
    owner.reservePatternBytes(Regex.estimateBytes(regex.pattern()));
    try {
      return emitter.readArrayField(
          "constants", owner.addConstant(new Regex(regex.pattern(), regex.flags())));
    } catch (IllegalArgumentException | WulanException exception) {
      throw new CompileException(
          regex.offset(), String.valueOf(exception.getMessage()).lines().findFirst().orElse(""));
    }
  }

  /** Returns whether {@code expression} is the context's variable {@code name}. */
  boolean isContextVariable(Expression expression, String name) {
    return expression instanceof Expression.Name variable
        && variable.name().equals(name)
        && scope.findVariable(name) == null
        && scope.seesContext
        && owner.context.hasVariable(name);
  }

  private Code compileName(Expression.Name name) {
    Variable variable = scope.findVariable(name.name());
    if (variable != null) {
      return scope.readVariable(variable);
    } else if (!isContextVariable(name, name.name())) {
      throw new CompileException(
          name.offset(),
          "the variable [%s] is not defined%s"
              .formatted(
                  name.name(),
                  owner.context.hasVariable(name.name())
                      ? " in a function; pass it as an argument"
                      : ""));
    }
    return switch (name.name()) {
      case "_score" -> {
        owner.readsScore = true;
        yield emitter.readField("score", double.class);
      }
      case "_value" -> emitter.convertValue(emitter.readField("value", Object.class), Object.class);
      case "doc" -> emitter.readField("doc", DocumentFields.class);
      default -> {
        // Any use of the params other than a constant key can read [_source].
        owner.readsSource |= owner.context.hasSourceParam();
        yield emitter.readField(name.name(), Map.class);
      }
    };
  }

  private Code createCollection(String helper, List<Expression> elements) {
    return emitter.callHelper(
        Access.class, helper, emitter.createArray(compileExpressions(elements)));
  }

  private Code compileArray(Expression.NewArray array) {
    Class<?> elementType = Types.resolveType(array.elementType());
    Code type = emitter.createClassLiteral(elementType);
    Code created =
        array.length() != null
            ? emitter.callHelper(
                TypedArray.class, "createArray", type, compileExpression(array.length()))
            : emitter.callHelper(
                TypedArray.class,
                "copyElements",
                type,
                createCollection("createList", array.elements()));
    return elementType.isPrimitive()
        ? Code.createStatic(Object.class, created.emitter()).withElementsOf(elementType.arrayType())
        : created;
  }

  private Code compileAssignment(Expression.Assignment assignment) {
    int offset = assignment.offset();
    return switch (assignment.target()) {
      case Expression.Name name -> {
        Code previous = compileName(name);
        Variable variable = scope.findVariable(name.name());
        if (variable == null || variable.isCaptured()) {
          throw new CompileException(offset, "the variable [" + name.name() + "] is read-only");
        }
        yield assignValue(
            assignment,
            previous,
            variable.type(),
            false,
            value -> Code.createStatic(void.class, () -> scope.storeVariable(variable, value)));
      }
      case Expression.Property property when !property.isNullSafe() ->
          assignElement(assignment, property.target(), emitter.createLiteral(property.name()));
      case Expression.Element element ->
          assignElement(assignment, element.target(), compileExpression(element.key()));
      default -> throw new CompileException(offset, "the left side cannot be assigned");
    };
  }

  private Code assignElement(Expression.Assignment assignment, Expression container, Code keyCode) {
    return scope.bindValue(
        assignment.offset(),
        compileExpression(container),
        target ->
            scope.bindValue(
                assignment.offset(),
                keyCode,
                key ->
                    assignValue(
                        assignment,
                        members.readElement(target, key),
                        target.elementType() == null ? Object.class : target.elementType(),
                        target.isDynamic(),
                        value ->
                            emitter.callHelper(Access.class, "setElement", target, key, value))));
  }

  /**
   * {@code current} reads the target, and {@code store} returns the code that writes it. A member
   * of a {@code def} has no declared type, to which the branches of a conditional could be
   * converted.
   */
  private Code assignValue(
      Expression.Assignment assignment,
      Code current,
      Class<?> type,
      boolean isMemberOfDef,
      Function<Code, Code> store) {
    int offset = assignment.offset();
    if (assignment.operator().isEmpty()) {
      Code value =
          isMemberOfDef
              ? compileExpression(assignment.value())
              : compileInitializer(assignment.value(), type);
      return scope.bindValue(
          offset,
          emitter.convertValue(value, type),
          stored -> runBefore(store.apply(stored), stored));
    }
    Code operand = compileExpression(assignment.value());
    return scope.bindValue(
        offset,
        current,
        previous ->
            scope.bindValue(
                offset,
                operators.compileCompound(offset, assignment.operator(), previous, operand),
                stored ->
                    runBefore(
                        store.apply(stored), assignment.yieldsOldValue() ? previous : stored)));
  }

  private static Code runBefore(Code effect, Code result) {
    return new Code(
        result.type(),
        result.isDynamic(),
        result.elementType(),
        () -> {
          effect.emitValue();
          result.emitValue();
        });
  }

  private Code compileClosure(Expression.Closure closure) {
    int parameterCount = closure.function().parameters().size();
    if (parameterCount > 2) {
      throw CompileException.createUnsupported(closure.offset(), "a lambda with over 2 parameters");
    }
    List<Variable> captures =
        scope.listVariables().stream()
            .filter(variable -> closure.names().contains(variable.name()))
            .toList();
    MethodHandleDesc body = owner.addLambda(closure.function(), captures, scope.seesContext);
    Code values = emitter.createArray(captures.stream().map(scope::readVariable).toList());
    ClassDesc lambda = Types.describeType(Lambda.class);
    return Code.createObject(
        () -> {
          emitter.code.new_(lambda).dup().aload(0).loadConstant(body).loadConstant(parameterCount);
          values.emitValue();
          emitter.code.invokespecial(
              lambda,
              INIT_NAME,
              MethodTypeDesc.of(
                  CD_void, Emitter.EXECUTION, CD_MethodHandle, CD_int, CD_Object.arrayType()));
        });
  }
}
