package wulan.script.syntax;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A node of the syntax tree that is executed for its effect. */
public sealed interface Statement {
  /** Returns the index of the statement's first character in the source. */
  int offset();

  record Block(int offset, List<Statement> statements) implements Statement {}

  record Declaration(int offset, TypeName type, List<Declarator> variables) implements Statement {}

  record Declarator(int offset, String name, @Nullable Expression value) {}

  record Evaluation(int offset, Expression expression) implements Statement {}

  record If(int offset, Expression condition, Statement ifTrue, @Nullable Statement ifFalse)
      implements Statement {}

  /**
   * A {@code for}, {@code while} or {@code do} loop.
   *
   * @param tokenCount the steps of one iteration
   */
  record Loop(
      int offset,
      @Nullable Statement initializer,
      @Nullable Expression condition,
      @Nullable Expression update,
      Statement body,
      boolean testsFirst,
      int tokenCount)
      implements Statement {}

  record ForEach(
      int offset, Program.Parameter variable, Expression elements, Statement body, int tokenCount)
      implements Statement {}

  record Break(int offset) implements Statement {}

  record Continue(int offset) implements Statement {}

  record Return(int offset, @Nullable Expression value) implements Statement {}

  record Throw(int offset, Expression exception) implements Statement {}
}
