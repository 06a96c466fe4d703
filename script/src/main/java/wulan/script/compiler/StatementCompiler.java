package wulan.script.compiler;

import static java.lang.constant.ConstantDescs.CD_int;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Label;
import java.lang.classfile.TypeKind;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import wulan.script.library.Access;
import wulan.script.library.Conversions;
import wulan.script.library.Execution;
import wulan.script.library.ThrownException;
import wulan.script.syntax.CompileException;
import wulan.script.syntax.Expression;
import wulan.script.syntax.Statement;

/** Compiles the body of one method. Each call and each iteration counts its tokens as steps. */
final class StatementCompiler {
  private record LoopLabels(Label next, Label end) {}

  private final ClassCompiler owner;
  private final Emitter emitter;
  private final CodeBuilder code;
  private final Scope scope;
  private final ExpressionCompiler expressions;
  private final Class<?> returnType;
  private final boolean isNested;
  private final Deque<LoopLabels> loops = new ArrayDeque<>();

  /** {@code isNested} is false for the script's own statements. */
  StatementCompiler(
      ClassCompiler owner, Emitter emitter, Scope scope, Class<?> returnType, boolean isNested) {
    this.owner = owner;
    this.emitter = emitter;
    this.code = emitter.code;
    this.scope = scope;
    this.returnType = returnType;
    this.isNested = isNested;
    expressions = new ExpressionCompiler(owner, emitter, scope);
  }

  /** Without a {@code return}, the result is the last expression, or else 0, false or null. */
  void compileBody(Statement.Block body, int tokenCount) {
    callExecution(isNested ? "enterLevel" : "countSteps", tokenCount);
    compileStatement(body, returnType != void.class);
    emitReturn(null);
  }

  private void callExecution(String method, int tokenCount) {
    emitter.callHelper(Execution.class, method, emitter.createLiteral(tokenCount)).emitValue();
  }

  private void emitReturn(@Nullable Code value) {
    if (returnType == void.class) {
      if (value != null) {
        emitter.discardValue(value);
      }
    } else if (value == null) {
      emitter.emitDefault(returnType);
    } else {
      emitter.emitAs(value, returnType);
    }
    if (isNested) {
      emitter.callHelper(Execution.class, "leaveLevel").emitValue();
    }
    code.return_(TypeKind.from(returnType));
  }

  private void compileNested(Statement statement, boolean isLast) {
    scope.runNested(() -> compileStatement(statement, isLast));
  }

  private void compileStatement(Statement statement, boolean isLast) {
    if (!(statement instanceof Statement.Block)) {
      code.aload(0)
          .loadConstant(statement.offset())
          .putfield(Emitter.EXECUTION, "position", CD_int);
    }
    switch (statement) {
      case Statement.Block(_, List<Statement> statements) ->
          scope.runNested(
              () -> {
                for (int i = 0; i < statements.size(); i++) {
                  compileStatement(statements.get(i), isLast && i == statements.size() - 1);
                }
              });
      case Statement.Declaration declaration -> compileDeclaration(declaration);
      case Statement.Evaluation(_, Expression expression) -> {
        Code value =
            isLast && returnType.isPrimitive()
                ? expressions.compileInitializer(expression, returnType)
                : expressions.compileExpression(expression);
        if (isLast && value.type() != void.class) {
          emitReturn(value);
        } else {
          emitter.discardValue(value);
        }
      }
      case Statement.If branch -> compileIf(branch, isLast);
      case Statement.Loop loop -> scope.runNested(() -> compileLoop(loop));
      case Statement.ForEach loop -> scope.runNested(() -> compileForEach(loop));
      case Statement.Break _ -> code.goto_(getLoop(statement, "break").end());
      case Statement.Continue _ -> code.goto_(getLoop(statement, "continue").next());
      case Statement.Return exit ->
          emitReturn(
              exit.value() == null
                  ? null
                  : expressions.compileInitializer(exit.value(), returnType));
      case Statement.Throw(_, Expression exception) -> {
        Code type = emitter.createClassLiteral(ThrownException.class);
        emitter
            .callHelper(
                Conversions.class, "requireType", expressions.compileExpression(exception), type)
            .emitValue();
        code.checkcast(Types.describeType(ThrownException.class)).athrow();
      }
    }
  }

  private LoopLabels getLoop(Statement statement, String keyword) {
    if (loops.isEmpty()) {
      throw new CompileException(statement.offset(), "[" + keyword + "] must be inside a loop");
    }
    return loops.getLast();
  }

  private void compileDeclaration(Statement.Declaration declaration) {
    Class<?> declaredType = Types.resolveType(declaration.type());
    boolean isDynamic = declaredType == Object.class;
    for (Statement.Declarator variable : declaration.variables()) {
      Code value =
          variable.value() == null
              ? Code.createStatic(declaredType, () -> emitter.emitDefault(declaredType))
              : expressions.compileInitializer(variable.value(), declaredType);
      boolean keepsType =
          isDynamic && value.type() != void.class && !owner.isAssigned(variable.name());
      Class<?> type = keepsType ? value.type() : declaredType;
      scope.storeVariable(
          scope.declareVariable(variable.offset(), variable.name(), type, isDynamic, false), value);
    }
  }

  private void jumpUnless(Expression condition, Label target) {
    emitter.emitAs(expressions.compileExpression(condition), boolean.class);
    code.ifeq(target);
  }

  private void compileIf(Statement.If branch, boolean isLast) {
    Label otherwise = code.newLabel();
    Label end = code.newLabel();
    jumpUnless(branch.condition(), otherwise);
    compileNested(branch.ifTrue(), isLast);
    code.goto_(end).labelBinding(otherwise);
    if (branch.ifFalse() != null) {
      compileNested(branch.ifFalse(), isLast);
    }
    code.labelBinding(end);
  }

  private void compileLoop(Statement.Loop loop) {
    if (loop.initializer() != null) {
      compileStatement(loop.initializer(), false);
    }
    LoopLabels labels = new LoopLabels(code.newLabel(), code.newLabel());
    Label start = code.newBoundLabel();
    if (loop.testsFirst() && loop.condition() != null) {
      jumpUnless(loop.condition(), labels.end());
    }
    compileIteration(loop.body(), labels, loop.tokenCount());
    if (loop.update() != null) {
      emitter.discardValue(expressions.compileExpression(loop.update()));
    }
    if (!loop.testsFirst() && loop.condition() != null) {
      jumpUnless(loop.condition(), labels.end());
    }
    code.goto_(start).labelBinding(labels.end());
  }

  private void compileForEach(Statement.ForEach loop) {
    Code elements =
        emitter.callHelper(
            Access.class, "iterateElements", expressions.compileExpression(loop.elements()));
    Scope.Variable iterator =
        scope.declareVariable(
            loop.offset(), "iterator at " + loop.offset(), Object.class, true, false);
    scope.storeVariable(iterator, elements);
    LoopLabels labels = new LoopLabels(code.newLabel(), code.newLabel());
    Label start = code.newBoundLabel();
    emitter.callHelper(Iterator.class, "hasNext", scope.readVariable(iterator)).emitValue();
    code.ifeq(labels.end());
    Class<?> type = Types.resolveType(loop.variable().type());
    scope.storeVariable(
        scope.declareVariable(
            loop.offset(), loop.variable().name(), type, type == Object.class, false),
        emitter.castValue(
            emitter.callHelper(Iterator.class, "next", scope.readVariable(iterator)), type));
    compileIteration(loop.body(), labels, loop.tokenCount());
    code.goto_(start).labelBinding(labels.end());
  }

  private void compileIteration(Statement body, LoopLabels labels, int tokenCount) {
    callExecution("countSteps", tokenCount);
    loops.addLast(labels);
    compileNested(body, false);
    loops.removeLast();
    code.labelBinding(labels.next());
  }
}
