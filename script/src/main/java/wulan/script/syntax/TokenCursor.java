package wulan.script.syntax;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/** The position of the parsers in the tokens of one source, and their depth of recursion. */
final class TokenCursor {
  private static final Set<String> KEYWORDS =
      Set.of(
          ("if else while do for in continue break return new try catch throw this instanceof true"
                  + " false null")
              .split(" "));

  private final List<Token> tokens;
  private int index;
  private int depth;

  TokenCursor(List<Token> tokens) {
    this.tokens = tokens;
  }

  int getIndex() {
    return index;
  }

  /** Returns the token {@code distance} after the next one, or the end. */
  Token peekToken(int distance) {
    return tokens.get(Math.min(index + distance, tokens.size() - 1));
  }

  Token readToken() {
    Token token = peekToken(0);
    index = Math.min(index + 1, tokens.size() - 1);
    return token;
  }

  boolean isAt(String text) {
    return peekToken(0).hasText(text);
  }

  boolean isName(int distance) {
    Token token = peekToken(distance);
    return token.kind() == Token.Kind.WORD && !KEYWORDS.contains(token.text());
  }

  /** Reads the next token only if it is {@code text}. */
  boolean skipToken(String text) {
    boolean matches = isAt(text);
    index += matches ? 1 : 0;
    return matches;
  }

  void expectToken(String text) {
    if (!skipToken(text)) {
      throw createUnexpected("[" + text + "]");
    }
  }

  String readName() {
    if (!isName(0)) {
      throw createUnexpected("a name");
    }
    return readToken().text();
  }

  /** Returns the number of tokens of the type that can start at {@code distance}, or 0. */
  int measureType(int distance) {
    if (!isName(distance)) {
      return 0;
    }
    return peekToken(distance + 1).hasText("[") && peekToken(distance + 2).hasText("]") ? 3 : 1;
  }

  /** Returns whether a type and a name follow. */
  boolean isAtDeclaration() {
    return measureType(0) > 0 && isName(measureType(0));
  }

  TypeName readType() {
    int offset = peekToken(0).offset();
    boolean isArray = measureType(0) > 1;
    String name = readName();
    index += isArray ? 2 : 0;
    return new TypeName(offset, name, isArray);
  }

  /** Parses elements that commas separate, and the token {@code closing} after them. */
  <T> List<T> parseList(String closing, Supplier<T> parser) {
    List<T> elements = new ArrayList<>();
    if (!skipToken(closing)) {
      do {
        elements.add(parser.get());
      } while (skipToken(","));
      expectToken(closing);
    }
    return elements;
  }

  <T> T parseNested(Supplier<T> parser) {
    Program.checkDepth(++depth, peekToken(0).offset());
    T result = parser.get();
    depth--;
    return result;
  }

  /** Returns the words from the token at {@code startIndex} to the last one that was read. */
  Set<String> collectWords(int startIndex) {
    Set<String> words = new HashSet<>();
    for (Token token : tokens.subList(startIndex, index)) {
      if (token.kind() == Token.Kind.WORD) {
        words.add(token.text());
      }
    }
    return words;
  }

  CompileException createUnexpected(String expected) {
    Token token = peekToken(0);
    if (token.hasText("::")) {
      return CompileException.createUnsupported(token.offset(), "a method reference [::]");
    }
    return new CompileException(
        token.offset(), "expected " + expected + ", but found " + token.describeToken());
  }
}
