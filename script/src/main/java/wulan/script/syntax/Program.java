package wulan.script.syntax;

import java.util.List;
import java.util.Set;

/**
 * A parsed script. Immutable.
 *
 * @param assignedNames the variables that are assigned anywhere outside their declarations
 */
public record Program(
    List<Function> functions, Statement.Block body, int tokenCount, Set<String> assignedNames) {
  /** The longest source, in characters. */
  public static final int MAX_SOURCE_LENGTH = 65_535;

  /** The deepest nesting of statements and expressions, which bounds the recursion on the tree. */
  public static final int MAX_DEPTH = 250;

  public record Parameter(TypeName type, String name) {}

  /**
   * A function or a lambda.
   *
   * @param tokenCount the steps of one call, without those of its loops' iterations
   */
  public record Function(
      TypeName returnType,
      String name,
      List<Parameter> parameters,
      Statement.Block body,
      int tokenCount) {}

  /** Parses {@code source}, or throws a {@link CompileException}. */
  public static Program parseProgram(String source) {
    if (source.length() > MAX_SOURCE_LENGTH) {
      throw new CompileException(
          0,
          "a script can have at most %d characters, but had %d"
              .formatted(MAX_SOURCE_LENGTH, source.length()));
    }
    return new StatementParser(new TokenCursor(Lexer.readTokens(source))).parseProgram();
  }

  /** Throws a {@link CompileException} if {@code depth} exceeds {@link #MAX_DEPTH}. */
  public static void checkDepth(int depth, int offset) {
    if (depth > MAX_DEPTH) {
      throw new CompileException(
          offset, "statements and operators can be nested at most " + MAX_DEPTH + " deep");
    }
  }
}
