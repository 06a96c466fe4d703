package wulan.script.compiler;

import java.lang.classfile.Label;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.OperatorInstruction;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import wulan.script.library.Conversions;
import wulan.script.library.Operators;
import wulan.script.library.Regex;

/** Compiles operators: to instructions if the operands are primitive, and otherwise to calls. */
final class OperatorCompiler {
  private static final Map<String, String> MNEMONICS =
      Map.ofEntries(
          Map.entry("+", "ADD"),
          Map.entry("-", "SUB"),
          Map.entry("*", "MUL"),
          Map.entry("/", "DIV"),
          Map.entry("%", "REM"),
          Map.entry("&", "AND"),
          Map.entry("|", "OR"),
          Map.entry("^", "XOR"),
          Map.entry("<<", "SHL"),
          Map.entry(">>", "SHR"),
          Map.entry(">>>", "USHR"),
          Map.entry("<", "LT"),
          Map.entry("<=", "LE"),
          Map.entry(">", "GT"),
          Map.entry(">=", "GE"),
          Map.entry("==", "EQ"),
          Map.entry("===", "EQ"));

  private final Emitter emitter;
  private final Scope scope;

  OperatorCompiler(Emitter emitter, Scope scope) {
    this.emitter = emitter;
    this.scope = scope;
  }

  Code compileUnary(int offset, String operator, Code operand) {
    return switch (operator) {
      case "!" -> emitter.negateCondition(operand);
      case "~" -> compileBinary(offset, "^", operand, emitter.createLiteral(-1));
      // The product equals the negation for every value, including 0.0 and the lowest integer.
      default ->
          compileBinary(offset, "*", operand, emitter.createLiteral(operator.equals("-") ? -1 : 1));
    };
  }

  Code compileBinary(int offset, String operator, Code left, Code right) {
    return switch (operator) {
      case "&&" -> emitter.selectValue(left, right, emitter.createLiteral(false), boolean.class);
      case "||" -> emitter.selectValue(left, emitter.createLiteral(true), right, boolean.class);
      case "?:" ->
          scope.bindValue(
              offset,
              left,
              value -> emitter.selectValue(testNull(value), right, value, Object.class));
      case "!=", "!==" ->
          emitter.negateCondition(compileEquality("=" + operator.substring(1), left, right));
      case "==", "===" -> compileEquality(operator, left, right);
      case "<", "<=", ">", ">=" -> compileComparison(operator, left, right);
      case "=~", "==~" ->
          scope.bindValue(
              offset,
              left,
              text ->
                  emitter.callHelper(
                      Regex.class,
                      operator.equals("=~") ? "find" : "matches",
                      emitter.callHelper(Regex.class, "matcher", right, text)));
      case "<<", ">>", ">>>" -> compileShift(operator, left, right);
      case "&", "|", "^" -> compileBitwise(operator, left, right);
      default -> compileArithmetic(operator, left, right);
    };
  }

  Code testNull(Code value) {
    return emitter.callHelper(Objects.class, "isNull", value);
  }

  /** Branches of static types are promoted as in Java, while a {@code def} keeps its own type. */
  Code compileConditional(Code condition, Code ifTrue, Code ifFalse) {
    Class<?> type = Object.class;
    if (ifTrue.type() == ifFalse.type()) {
      type = ifTrue.type();
    } else if (ifTrue.isNumeric()
        && ifFalse.isNumeric()
        && !ifTrue.isDynamic()
        && !ifFalse.isDynamic()) {
      type = Types.promoteTypes(ifTrue.type(), ifFalse.type());
    }
    return emitter.selectValue(condition, ifTrue, ifFalse, type);
  }

  /** Returns the result of a compound assignment, in the numeric type of {@code previous}. */
  Code compileCompound(int offset, String operator, Code previous, Code operand) {
    Code result = compileBinary(offset, operator, previous, operand);
    return previous.type().isPrimitive()
        ? emitter.castValue(result, previous.type())
        : emitter.callHelper(Conversions.class, "castLike", result, previous);
  }

  /** With one double, the other operand of a numeric operator becomes a double whatever it is. */
  private static boolean hasPrimitiveType(Code left, Code right) {
    return (left.isNumeric() && right.isNumeric())
        || left.type() == double.class
        || right.type() == double.class;
  }

  private static boolean isStaticReference(Code operand) {
    return !operand.isDynamic() && !operand.type().isPrimitive();
  }

  private Code compileArithmetic(String operator, Code left, Code right) {
    if (operator.equals("+") && !(left.isNumeric() && right.isNumeric())) {
      Code sum = emitter.callHelper(Operators.class, "addValues", left, right);
      // An operand of a static reference type makes the result a String.
      return isStaticReference(left) || isStaticReference(right)
          ? Code.createStatic(String.class, sum.emitter())
          : sum;
    } else if (!hasPrimitiveType(left, right)) {
      return callOperator("computeArithmetic", operator.charAt(0), left, right);
    }
    return applyInstruction(operator, Types.promoteTypes(left.type(), right.type()), left, right);
  }

  private Code compileBitwise(String operator, Code left, Code right) {
    if (left.type() == boolean.class && right.type() == boolean.class) {
      return applyInstruction(operator, boolean.class, left, right);
    }
    return Types.isIntegral(left.type()) && Types.isIntegral(right.type())
        ? applyInstruction(operator, Types.promoteTypes(left.type(), right.type()), left, right)
        : callOperator("computeBitwise", operator.charAt(0), left, right);
  }

  private Code compileShift(String operator, Code left, Code right) {
    if (!Types.isIntegral(left.type()) || !Types.isIntegral(right.type())) {
      char character =
          switch (operator) {
            case "<<" -> Operators.SHIFT_LEFT;
            case ">>" -> Operators.SHIFT_RIGHT;
            default -> Operators.SHIFT_UNSIGNED;
          };
      return callOperator("computeShift", character, left, right);
    }
    Class<?> type = Types.promoteTypes(left.type(), int.class);
    return new Code(
        type,
        left.isDynamic() || right.isDynamic(),
        () -> {
          emitter.emitAs(left, type);
          emitter.castValue(right, int.class).emitValue();
          emitInstruction(type, MNEMONICS.get(operator));
        });
  }

  private Code callOperator(String helper, char operator, Code left, Code right) {
    return emitter.callHelper(
        Operators.class, helper, emitter.createLiteral(operator), left, right);
  }

  private Code applyInstruction(String operator, Class<?> type, Code left, Code right) {
    return new Code(
        type,
        left.isDynamic() || right.isDynamic(),
        () -> {
          emitter.emitAs(left, type);
          emitter.emitAs(right, type);
          emitInstruction(type, MNEMONICS.get(operator));
        });
  }

  /** An opcode's name is the initial of its operand type and a mnemonic, as in {@code DADD}. */
  private void emitInstruction(Class<?> type, @Nullable String mnemonic) {
    String initial = TypeKind.from(type).asLoadable().name().substring(0, 1);
    emitter.code.with(OperatorInstruction.of(Opcode.valueOf(initial + mnemonic)));
  }

  private Code compileEquality(String operator, Code left, Code right) {
    if (left.isNumeric() && right.isNumeric()) {
      return compileComparison(operator, left, right);
    }
    return emitter.callHelper(
        Operators.class, operator.equals("==") ? "areEqual" : "areIdentical", left, right);
  }

  private Code compileComparison(String operator, Code left, Code right) {
    boolean isLess = operator.startsWith("<");
    if (!hasPrimitiveType(left, right)) {
      int order = isLess ? -1 : 1;
      int otherOrder = operator.endsWith("=") ? 0 : order;
      return emitter.callHelper(
          Operators.class,
          "isOrdered",
          left,
          right,
          emitter.createLiteral(Math.min(order, otherOrder)),
          emitter.createLiteral(Math.max(order, otherOrder)));
    }
    Class<?> type = Types.promoteTypes(left.type(), right.type());
    return Code.createStatic(
        boolean.class,
        () -> {
          emitter.emitAs(left, type);
          emitter.emitAs(right, type);
          if (type != int.class) {
            // CMPG orders NaN last and CMPL first, so that every comparison with it is false.
            emitInstruction(type, type == long.class ? "CMP" : isLess ? "CMPG" : "CMPL");
          }
          Label holds = emitter.code.newLabel();
          Label end = emitter.code.newLabel();
          emitter
              .code
              .branch(
                  Opcode.valueOf((type == int.class ? "IF_ICMP" : "IF") + MNEMONICS.get(operator)),
                  holds)
              .iconst_0()
              .goto_(end)
              .labelBinding(holds)
              .iconst_1()
              .labelBinding(end);
        });
  }
}
