package wulan.script.syntax;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A node of the syntax tree that has a value. */
public sealed interface Expression {
  /** Returns the index of the source character that an error points at. */
  int offset();

  /** A boolean, a number, a string or null. */
  record Literal(int offset, @Nullable Object value) implements Expression {}

  record RegexLiteral(int offset, String pattern, String flags) implements Expression {}

  /** A variable, or a class before one of its static members. */
  record Name(int offset, String name) implements Expression {}

  record ListLiteral(int offset, List<Expression> elements) implements Expression {}

  /** Keys and values alternate in {@code elements}. */
  record MapLiteral(int offset, List<Expression> elements) implements Expression {}

  /** {@code target.name}, or {@code target?.name} if {@code isNullSafe}. */
  record Property(int offset, Expression target, String name, boolean isNullSafe)
      implements Expression {}

  record Element(int offset, Expression target, Expression key) implements Expression {}

  record MethodCall(
      int offset, Expression target, String name, List<Expression> arguments, boolean isNullSafe)
      implements Expression {}

  record FunctionCall(int offset, String name, List<Expression> arguments) implements Expression {}

  record NewObject(int offset, String className, List<Expression> arguments)
      implements Expression {}

  /** An array of {@code length} default values, or of {@code elements} if that is null. */
  record NewArray(
      int offset, TypeName elementType, @Nullable Expression length, List<Expression> elements)
      implements Expression {}

  record Unary(int offset, String operator, Expression operand) implements Expression {}

  record Binary(int offset, String operator, Expression left, Expression right)
      implements Expression {}

  record Conditional(int offset, Expression condition, Expression ifTrue, Expression ifFalse)
      implements Expression {}

  record Cast(int offset, TypeName type, Expression operand) implements Expression {}

  record InstanceOf(int offset, Expression operand, TypeName type) implements Expression {}

  /**
   * An assignment, an increment or a decrement.
   *
   * @param operator the binary operator of a compound assignment; empty for a plain one
   */
  record Assignment(
      int offset, Expression target, String operator, Expression value, boolean yieldsOldValue)
      implements Expression {}

  /**
   * A lambda.
   *
   * @param names every word of the body, which includes the variables that it captures
   */
  record Closure(int offset, Program.Function function, Set<String> names) implements Expression {}
}
