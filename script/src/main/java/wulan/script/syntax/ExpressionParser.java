package wulan.script.syntax;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Supplier;
import wulan.script.syntax.Expression.Literal;
import wulan.script.syntax.Program.Parameter;

/** Parses expressions by precedence climbing, without backtracking. */
final class ExpressionParser {
  private static final Set<String> ASSIGNMENTS =
      Set.of("=", "+=", "-=", "*=", "/=", "%=", "&=", "|=", "^=", "<<=", ">>=", ">>>=");

  /** With any other name in the parentheses, {@code (name) - 1} is a subtraction. */
  private static final Set<String> NUMERIC_TYPES =
      Set.of("byte", "short", "char", "int", "long", "float", "double", "def");

  private final TokenCursor cursor;
  private final Supplier<Statement.Block> blockParser;
  private final Set<String> assignedNames = new HashSet<>();

  ExpressionParser(TokenCursor cursor, Supplier<Statement.Block> blockParser) {
    this.cursor = cursor;
    this.blockParser = blockParser;
  }

  Set<String> getAssignedNames() {
    return assignedNames;
  }

  Expression parseExpression() {
    return cursor.parseNested(
        () -> {
          Expression left = parseBinary(1);
          Token operator = cursor.peekToken(0);
          if (cursor.skipToken("?")) {
            Expression ifTrue = parseExpression();
            cursor.expectToken(":");
            return new Expression.Conditional(operator.offset(), left, ifTrue, parseExpression());
          } else if (cursor.skipToken("?:")) {
            return new Expression.Binary(operator.offset(), "?:", left, parseExpression());
          } else if (operator.kind() == Token.Kind.SYMBOL
              && ASSIGNMENTS.contains(operator.text())) {
            String text = cursor.readToken().text();
            return createAssignment(
                operator, left, text.substring(0, text.length() - 1), parseExpression(), false);
          }
          return left;
        });
  }

  /** Returns 0 if {@code token} is no binary operator. A higher value binds more tightly. */
  private static int getPrecedence(Token token) {
    return switch (token.hasText(token.text()) ? token.text() : "") {
      case "||" -> 1;
      case "&&" -> 2;
      case "|" -> 3;
      case "^" -> 4;
      case "&" -> 5;
      case "==", "!=", "===", "!==" -> 6;
      case "instanceof" -> 7;
      case "<", "<=", ">", ">=" -> 8;
      case "<<", ">>", ">>>" -> 9;
      case "=~", "==~" -> 10;
      case "+", "-" -> 11;
      case "*", "/", "%" -> 12;
      default -> 0;
    };
  }

  private Expression parseBinary(int minPrecedence) {
    Expression left = parseUnary();
    while (getPrecedence(cursor.peekToken(0)) >= minPrecedence) {
      Token operator = cursor.readToken();
      left =
          operator.hasText("instanceof")
              ? new Expression.InstanceOf(operator.offset(), left, cursor.readType())
              : new Expression.Binary(
                  operator.offset(),
                  operator.text(),
                  left,
                  cursor.parseNested(() -> parseBinary(getPrecedence(operator) + 1)));
    }
    return left;
  }

  private Expression parseUnary() {
    Token token = cursor.peekToken(0);
    if (cursor.isAt("-") && cursor.peekToken(1).kind() == Token.Kind.NUMBER) {
      cursor.readToken();
      return parseNumber(cursor.readToken(), "-");
    } else if (cursor.isAt("-") || cursor.isAt("+") || cursor.isAt("!") || cursor.isAt("~")) {
      cursor.readToken();
      return new Expression.Unary(
          token.offset(), token.text(), cursor.parseNested(this::parseUnary));
    } else if (cursor.skipToken("++") || cursor.skipToken("--")) {
      return createIncrement(token, cursor.parseNested(this::parseUnary), false);
    } else if (isAtCast()) {
      cursor.readToken();
      TypeName type = cursor.readType();
      cursor.readToken();
      return new Expression.Cast(token.offset(), type, cursor.parseNested(this::parseUnary));
    }
    return parsePostfix(parsePrimary());
  }

  private boolean isAtCast() {
    int length = cursor.isAt("(") ? cursor.measureType(1) : 0;
    if (length == 0 || !cursor.peekToken(length + 1).hasText(")")) {
      return false;
    }
    Token next = cursor.peekToken(length + 2);
    return length > 1
        || NUMERIC_TYPES.contains(cursor.peekToken(1).text())
        || switch (next.kind()) {
          case WORD -> !next.hasText("instanceof");
          case NUMBER, STRING -> true;
          case SYMBOL ->
              next.hasText("(")
                  || next.hasText("!")
                  || (next.hasText("[")
                      && Character.isUpperCase(cursor.peekToken(1).text().charAt(0)));
          case REGEX, END -> false;
        };
  }

  private Expression parsePostfix(Expression primary) {
    Expression target = primary;
    while (true) {
      Token token = cursor.peekToken(0);
      if (cursor.skipToken(".") || cursor.skipToken("?.")) {
        Token member = cursor.peekToken(0);
        if (member.kind() != Token.Kind.WORD) {
          throw cursor.createUnexpected("the name of a field or method");
        }
        cursor.readToken();
        boolean isNullSafe = token.hasText("?.");
        target =
            cursor.isAt("(")
                ? new Expression.MethodCall(
                    member.offset(), target, member.text(), parseArguments(), isNullSafe)
                : new Expression.Property(member.offset(), target, member.text(), isNullSafe);
      } else if (cursor.skipToken("[")) {
        target = new Expression.Element(token.offset(), target, parseExpression());
        cursor.expectToken("]");
      } else if (cursor.skipToken("++") || cursor.skipToken("--")) {
        return createIncrement(token, target, true);
      } else {
        return target;
      }
    }
  }

  private Expression parsePrimary() {
    Token token = cursor.peekToken(0);
    int offset = token.offset();
    if (token.kind() == Token.Kind.NUMBER) {
      return parseNumber(cursor.readToken(), "");
    } else if (token.kind() == Token.Kind.STRING) {
      return new Literal(offset, cursor.readToken().text());
    } else if (token.kind() == Token.Kind.REGEX) {
      return new Expression.RegexLiteral(offset, cursor.readToken().text(), token.flags());
    } else if (cursor.skipToken("true") || cursor.skipToken("false")) {
      return new Literal(offset, token.hasText("true"));
    } else if (cursor.skipToken("null")) {
      return new Literal(offset, null);
    } else if (cursor.skipToken("new")) {
      return parseNew(offset);
    } else if (cursor.skipToken("[")) {
      return parseCollection(offset);
    } else if (cursor.skipToken("(")) {
      Expression inner = parseExpression();
      cursor.expectToken(")");
      return inner;
    } else if (!cursor.isName(0)) {
      throw cursor.createUnexpected("an expression");
    }
    String name = cursor.readName();
    return cursor.isAt("(")
        ? new Expression.FunctionCall(offset, name, parseArguments())
        : new Expression.Name(offset, name);
  }

  private static Literal parseNumber(Token token, String sign) {
    String text = token.text().toLowerCase(Locale.ROOT);
    boolean isHex = text.startsWith("0x");
    try {
      Object value;
      if (text.endsWith("l")) {
        value = Long.decode(sign + text.substring(0, text.length() - 1));
      } else if (isHex || text.chars().allMatch(Character::isDigit)) {
        value = Integer.decode(sign + text);
      } else if (text.endsWith("f")) {
        value = Float.valueOf(sign + text);
      } else {
        value = Double.valueOf(sign + text);
      }
      return new Literal(token.offset(), value);
    } catch (NumberFormatException _) {
      throw new CompileException(
          token.offset(),
          "the number ["
              + token.text()
              + "] is invalid or out of range; a long has the suffix [L]");
    }
  }

  private Expression parseNew(int offset) {
    TypeName type = cursor.readType();
    if (type.isArray()) {
      cursor.expectToken("{");
      return new Expression.NewArray(
          offset,
          new TypeName(type.offset(), type.name(), false),
          null,
          cursor.parseList("}", this::parseExpression));
    } else if (cursor.skipToken("[")) {
      Expression length = parseExpression();
      cursor.expectToken("]");
      if (cursor.isAt("[")) {
        throw CompileException.createUnsupported(offset, "an array of several dimensions");
      }
      return new Expression.NewArray(offset, type, length, List.of());
    }
    return new Expression.NewObject(offset, type.name(), parseArguments());
  }

  private Expression parseCollection(int offset) {
    List<Expression> elements = new ArrayList<>();
    boolean isMap = cursor.skipToken(":");
    if (!isMap && !cursor.isAt("]")) {
      do {
        elements.add(parseExpression());
        isMap |= elements.size() == 1 && cursor.isAt(":");
        if (isMap) {
          cursor.expectToken(":");
          elements.add(parseExpression());
        }
      } while (cursor.skipToken(","));
    }
    cursor.expectToken("]");
    return isMap
        ? new Expression.MapLiteral(offset, elements)
        : new Expression.ListLiteral(offset, elements);
  }

  private List<Expression> parseArguments() {
    cursor.expectToken("(");
    return cursor.parseList(")", () -> isAtLambda() ? parseLambda() : parseExpression());
  }

  private boolean isAtLambda() {
    if (!cursor.isAt("(")) {
      return cursor.isName(0) && cursor.peekToken(1).hasText("->");
    }
    int distance = 1;
    while (cursor.isName(distance) || cursor.peekToken(distance).hasText(",")) {
      distance++;
    }
    return cursor.peekToken(distance).hasText(")") && cursor.peekToken(distance + 1).hasText("->");
  }

  private Expression parseLambda() {
    int offset = cursor.peekToken(0).offset();
    int startIndex = cursor.getIndex();
    TypeName dynamic = TypeName.createDynamic(offset);
    Supplier<Parameter> parameterParser =
        () ->
            new Parameter(
                cursor.isAtDeclaration() ? cursor.readType() : dynamic, cursor.readName());
    List<Parameter> parameters =
        cursor.skipToken("(")
            ? cursor.parseList(")", parameterParser)
            : List.of(parameterParser.get());
    cursor.expectToken("->");
    Statement.Block body =
        cursor.isAt("{")
            ? blockParser.get()
            : new Statement.Block(offset, List.of(new Statement.Return(offset, parseExpression())));
    return new Expression.Closure(
        offset,
        new Program.Function(dynamic, "", parameters, body, cursor.getIndex() - startIndex),
        cursor.collectWords(startIndex));
  }

  private Expression createIncrement(Token operator, Expression target, boolean isPostfix) {
    return createAssignment(
        operator,
        target,
        operator.text().substring(1),
        new Literal(operator.offset(), 1),
        isPostfix);
  }

  private Expression createAssignment(
      Token token, Expression target, String operator, Expression value, boolean yieldsOldValue) {
    if (target instanceof Expression.Name variable) {
      assignedNames.add(variable.name());
    }
    return new Expression.Assignment(token.offset(), target, operator, value, yieldsOldValue);
  }
}
