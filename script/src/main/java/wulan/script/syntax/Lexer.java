package wulan.script.syntax;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import wulan.script.syntax.Token.Kind;

/** Splits a source into tokens, in time that is linear in its length. */
final class Lexer {
  /** A symbol precedes each of its prefixes. */
  private static final List<String> SYMBOLS =
      List.of(
          (">>>= >>> <<= >>= === !== ==~ == != =~ <= >= << >> && || ++ -- += -= *= /= %= &= |= ^="
                  + " ?. ?: -> :: + - * / % = < > ! ~ & | ^ ? : ; , . ( ) [ ] { }")
              .split(" "));

  private static final Pattern NUMBER =
      Pattern.compile("0[xX]\\p{XDigit}++[lL]?|\\d++(?:\\.\\d++)?(?:[eE][+-]?\\d++)?[lLfFdD]?");
  private static final Pattern WORD = Pattern.compile("[a-zA-Z_]\\w*+");

  private final String source;
  private final List<Token> tokens = new ArrayList<>();
  private int offset;

  private Lexer(String source) {
    this.source = source;
  }

  /** Returns the tokens, of which the last one is {@link Kind#END}. */
  static List<Token> readTokens(String source) {
    Lexer lexer = new Lexer(source);
    while (lexer.skipBlanks()) {
      lexer.tokens.add(lexer.readToken());
    }
    lexer.tokens.add(new Token(Kind.END, "", "", source.length()));
    return lexer.tokens;
  }

  /** Skips whitespace, byte order marks and comments. Returns whether a token follows. */
  private boolean skipBlanks() {
    while (offset < source.length()) {
      char character = source.charAt(offset);
      if (Character.isWhitespace(character)
          || Character.isSpaceChar(character)
          || character == '\uFEFF') {
        offset++;
      } else if (source.startsWith("//", offset)) {
        while (offset < source.length() && "\r\n".indexOf(source.charAt(offset)) < 0) {
          offset++;
        }
      } else if (source.startsWith("/*", offset)) {
        int end = source.indexOf("*/", offset + 2);
        if (end < 0) {
          throw new CompileException(offset, "the comment has no closing [*/]");
        }
        offset = end + 2;
      } else {
        return true;
      }
    }
    return false;
  }

  private Token readToken() {
    int start = offset;
    char first = source.charAt(start);
    if (first == '"' || first == '\'') {
      return readString(first);
    } else if (first == '/' && !followsOperand()) {
      return readRegex();
    }
    boolean isNumber = first >= '0' && first <= '9';
    Matcher matcher = (isNumber ? NUMBER : WORD).matcher(source).region(start, source.length());
    if (matcher.lookingAt()) {
      offset = matcher.end();
      return new Token(isNumber ? Kind.NUMBER : Kind.WORD, matcher.group(), "", start);
    }
    for (String symbol : SYMBOLS) {
      if (source.startsWith(symbol, start)) {
        offset += symbol.length();
        return new Token(Kind.SYMBOL, symbol, "", start);
      }
    }
    throw new CompileException(
        start, "unexpected character [" + Character.toString(source.codePointAt(start)) + "]");
  }

  /** A slash after an operand is a division, and any other one starts a regex. */
  private boolean followsOperand() {
    if (tokens.isEmpty()) {
      return false;
    }
    Token previous = tokens.getLast();
    return previous.kind() == Kind.SYMBOL
        ? List.of(")", "]", "++", "--").contains(previous.text())
        : !previous.hasText("return");
  }

  private Token readString(char quote) {
    int start = offset++;
    StringBuilder value = new StringBuilder();
    while (offset < source.length()) {
      char character = source.charAt(offset++);
      if (character == quote) {
        return new Token(Kind.STRING, value.toString(), "", start);
      } else if (character == '\\' && offset < source.length()) {
        character = source.charAt(offset++);
        if (character != quote && character != '\\') {
          throw new CompileException(
              offset - 2,
              "a string has only the escapes [\\\\] and [\\%c], but found [\\%c]"
                  .formatted(quote, character));
        }
      }
      value.append(character);
    }
    throw new CompileException(start, "the string has no closing quote");
  }

  private Token readRegex() {
    int start = offset++;
    while (offset < source.length() && source.charAt(offset) != '/') {
      offset += source.charAt(offset) == '\\' ? 2 : 1;
    }
    if (offset >= source.length()) {
      throw new CompileException(start, "the regular expression has no closing [/]");
    }
    int end = offset++;
    while (offset < source.length() && Character.isLetter(source.charAt(offset))) {
      offset++;
    }
    return new Token(
        Kind.REGEX, source.substring(start + 1, end), source.substring(end + 1, offset), start);
  }
}
