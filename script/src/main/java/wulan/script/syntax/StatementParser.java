package wulan.script.syntax;

import java.util.ArrayList;
import java.util.List;
import wulan.script.syntax.Program.Function;
import wulan.script.syntax.Program.Parameter;
import wulan.script.syntax.Statement.Block;

/** Parses functions and statements by recursive descent, without backtracking. */
final class StatementParser {
  private final TokenCursor cursor;
  private final ExpressionParser expressions;

  StatementParser(TokenCursor cursor) {
    this.cursor = cursor;
    expressions = new ExpressionParser(cursor, this::parseBlock);
  }

  Program parseProgram() {
    List<Function> functions = new ArrayList<>();
    while (cursor.isAtDeclaration() && cursor.peekToken(cursor.measureType(0) + 1).hasText("(")) {
      functions.add(parseFunction());
    }
    int startIndex = cursor.getIndex();
    List<Statement> statements = new ArrayList<>();
    do {
      statements.add(parseStatement());
    } while (cursor.peekToken(0).kind() != Token.Kind.END);
    return new Program(
        functions,
        new Block(0, statements),
        cursor.getIndex() - startIndex,
        expressions.getAssignedNames());
  }

  private Function parseFunction() {
    int startIndex = cursor.getIndex();
    TypeName returnType = cursor.readType();
    String name = cursor.readName();
    cursor.expectToken("(");
    List<Parameter> parameters =
        cursor.parseList(")", () -> new Parameter(cursor.readType(), cursor.readName()));
    Block body = parseBlock();
    return new Function(returnType, name, parameters, body, cursor.getIndex() - startIndex);
  }

  private Block parseBlock() {
    int offset = cursor.peekToken(0).offset();
    cursor.expectToken("{");
    List<Statement> statements = new ArrayList<>();
    while (!cursor.skipToken("}")) {
      statements.add(parseStatement());
    }
    return new Block(offset, statements);
  }

  private Statement parseStatement() {
    return cursor.parseNested(
        () -> {
          int offset = cursor.peekToken(0).offset();
          if (cursor.isAt("{")) {
            return parseBlock();
          } else if (cursor.skipToken(";")) {
            return new Block(offset, List.of());
          } else if (cursor.skipToken("if")) {
            Expression condition = parseCondition();
            Statement ifTrue = parseStatement();
            return new Statement.If(
                offset, condition, ifTrue, cursor.skipToken("else") ? parseStatement() : null);
          } else if (cursor.isAt("while") || cursor.isAt("for")) {
            return parseLoop(offset);
          } else if (cursor.isAt("try") || cursor.isAt("switch")) {
            throw CompileException.createUnsupported(offset, cursor.readToken().describeToken());
          }
          Statement statement = parseSimpleStatement(offset);
          if (!isAtStatementEnd()) {
            throw cursor.createUnexpected("[;]");
          }
          cursor.skipToken(";");
          return statement;
        });
  }

  private boolean isAtStatementEnd() {
    return cursor.isAt(";") || cursor.isAt("}") || cursor.peekToken(0).kind() == Token.Kind.END;
  }

  private Statement parseSimpleStatement(int offset) {
    int startIndex = cursor.getIndex();
    if (cursor.skipToken("break")) {
      return new Statement.Break(offset);
    } else if (cursor.skipToken("continue")) {
      return new Statement.Continue(offset);
    } else if (cursor.skipToken("return")) {
      return new Statement.Return(
          offset, isAtStatementEnd() ? null : expressions.parseExpression());
    } else if (cursor.skipToken("throw")) {
      return new Statement.Throw(offset, expressions.parseExpression());
    } else if (cursor.skipToken("do")) {
      Block body = parseBlock();
      cursor.expectToken("while");
      Expression condition = parseCondition();
      return new Statement.Loop(
          offset, null, condition, null, body, false, cursor.getIndex() - startIndex);
    }
    return parseDeclarationOrExpression();
  }

  private Statement parseDeclarationOrExpression() {
    int offset = cursor.peekToken(0).offset();
    if (!cursor.isAtDeclaration()) {
      return new Statement.Evaluation(offset, expressions.parseExpression());
    }
    TypeName type = cursor.readType();
    List<Statement.Declarator> variables = new ArrayList<>();
    do {
      int nameOffset = cursor.peekToken(0).offset();
      String name = cursor.readName();
      if (cursor.isAt("(")) {
        throw new CompileException(
            nameOffset, "the function [" + name + "] must precede the script's statements");
      }
      variables.add(
          new Statement.Declarator(
              nameOffset, name, cursor.skipToken("=") ? expressions.parseExpression() : null));
    } while (cursor.skipToken(","));
    return new Statement.Declaration(offset, type, variables);
  }

  private Expression parseCondition() {
    cursor.expectToken("(");
    Expression condition = expressions.parseExpression();
    cursor.expectToken(")");
    return condition;
  }

  private Statement parseLoop(int offset) {
    int startIndex = cursor.getIndex();
    Statement initializer = null;
    Expression condition;
    Expression update = null;
    if (cursor.readToken().hasText("while")) {
      condition = parseCondition();
    } else {
      cursor.expectToken("(");
      boolean isTyped =
          cursor.isAtDeclaration() && cursor.peekToken(cursor.measureType(0) + 1).hasText(":");
      if (isTyped || cursor.peekToken(1).hasText("in")) {
        Parameter variable =
            new Parameter(
                isTyped ? cursor.readType() : TypeName.createDynamic(offset), cursor.readName());
        cursor.readToken();
        Expression elements = expressions.parseExpression();
        cursor.expectToken(")");
        Statement body = parseStatement();
        return new Statement.ForEach(
            offset, variable, elements, body, cursor.getIndex() - startIndex);
      }
      initializer = cursor.isAt(";") ? null : parseDeclarationOrExpression();
      cursor.expectToken(";");
      condition = cursor.isAt(";") ? null : expressions.parseExpression();
      cursor.expectToken(";");
      update = cursor.isAt(")") ? null : expressions.parseExpression();
      cursor.expectToken(")");
    }
    Statement body = parseStatement();
    return new Statement.Loop(
        offset, initializer, condition, update, body, true, cursor.getIndex() - startIndex);
  }
}
