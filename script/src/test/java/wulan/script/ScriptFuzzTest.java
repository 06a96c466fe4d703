package wulan.script;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.api.FuzzedDataProvider;
import com.code_intelligence.jazzer.junit.FuzzTest;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.IntUnaryOperator;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import wulan.runtime.WulanException;

/**
 * Every source gives a result or a {@code script_exception}, and never a defect such as a class
 * that the JVM refuses. With {@code JAZZER_FUZZ=1}, Jazzer searches for inputs of the selected
 * target.
 */
class ScriptFuzzTest {
  private static final int CASE_COUNT = Integer.getInteger("wulan.fuzz.count", 5000);
  private static final long SEED = Long.getLong("wulan.fuzz.seed", 1);
  private static final Pattern LITERAL = Pattern.compile("<([^ <>]+)>");

  private static final List<String> SOURCES =
      List.of(
          "int f ( int n , def m ) { return n < 2 ? m : f ( n - 1 , m ) * 2 ; } f ( 3 , 4 ) ;",
          "void g ( List l ) { l . add ( 1L ) ; } def l = [ ] ; g ( l ) ; l [ 0 ] += 2.5 ; l [ 0 ] ++ ; l",
          "def m = [ 'a' : 1 , 'b' : [ 2 ] ] ; for ( e in m . entrySet ( ) ) { if ( e . key == 'a' ) continue ; else break ; } m ?. a ?: 0",
          "double d = 1 ; long s = 0 ; for ( int i = 0 ; i < 3 ; ++ i ) { d /= 2 ; s |= 1 << i ; } ( int ) d + s",
          "int k = 2 ; byte b = 1 ; [ 3 , 1 ] . stream ( ) . map ( x -> { return x * k + b ; } ) . sorted ( ( p , q ) -> p - q )",
          "String t = 'a1' ; boolean y = t =~ /\\d/ && ! ( t instanceof List ) ; char c = ( char ) 'x' ; do { c -- ; } while ( false ) ; t + y + c",
          "float [ ] a = new float [ 2 ] ; for ( float v : a ) a [ 1 ] = - v ; ctx . x = new int [ ] { 1 } ; Math . max ( a . length , Long . MAX_VALUE )",
          "if ( ctx . op === null ) { throw new Exception ( 'no' ) ; } ZonedDateTime . parse ( '2025-01-01T00:00:00Z' ) . plusDays ( 1 ) . year");

  private static final List<String> TOKENS =
      SOURCES.stream().flatMap(source -> List.of(source.split(" ")).stream()).distinct().toList();

  private static final List<String> OPERANDS =
      List.of(
          "0",
          "3",
          "-7",
          "2147483647",
          "33",
          "5L",
          "9007199254740993L",
          "-1L",
          "0.5",
          "-0.0",
          "1e300",
          "2.5f",
          "16777216f",
          "(byte)-3",
          "(short)300",
          "(char)65",
          "true",
          "false");
  private static final List<String> OPERATORS =
      List.of("+ - * / % & | ^ << >> >>> < <= > >= == != === && ||".split(" "));
  private static final List<String> PREFIXES =
      List.of("- + ~ ! (int) (long) (float) (double) (byte) (short) (char)".split(" "));

  @Test
  void answersMutatedScripts() {
    Random random = new Random(SEED);
    int resultCount = 0;
    for (int i = 0; i < CASE_COUNT; i++) {
      resultCount += findResult(mutateScript(random::nextInt)).equals("error") ? 0 : 1;
    }
    assertThat(resultCount).isGreaterThan(CASE_COUNT / 50);
  }

  /**
   * The compiler's instructions for primitive types agree with the library's operators on boxes.
   */
  @Test
  void computesTheSameWithStaticAndDynamicTypes() {
    Random random = new Random(SEED);
    int resultCount = 0;
    for (int i = 0; i < CASE_COUNT / 2; i++) {
      String template = drawExpression(random, 3);
      String expected =
          findResult("def box(def x) { x } " + replaceLiterals(template, "box(%s)"::formatted));
      String source =
          "def box(def x) { x } "
              + replaceLiterals(
                  template,
                  literal -> (random.nextInt(4) == 0 ? "box(%s)" : "(%s)").formatted(literal));
      assertThat(findResult(source)).as(source).isEqualTo(expected);
      resultCount += expected.equals("error") ? 0 : 1;
    }
    assertThat(resultCount).isGreaterThan(CASE_COUNT / 10);
  }

  @FuzzTest
  void answersAnyText(FuzzedDataProvider data) {
    assertThat(findResult(data.consumeRemainingAsString())).isNotEmpty();
  }

  @FuzzTest
  void answersAnyMutation(FuzzedDataProvider data) {
    assertThat(findResult(mutateScript(bound -> data.consumeInt(0, bound - 1)))).isNotEmpty();
  }

  private static String mutateScript(IntUnaryOperator drawIndex) {
    List<String> tokens =
        new ArrayList<>(List.of(SOURCES.get(drawIndex.applyAsInt(SOURCES.size())).split(" ")));
    for (int count = 1 + drawIndex.applyAsInt(2); count > 0; count--) {
      int index = drawIndex.applyAsInt(tokens.size());
      String token = TOKENS.get(drawIndex.applyAsInt(TOKENS.size()));
      switch (drawIndex.applyAsInt(5)) {
        case 0 -> tokens.remove(index);
        case 1 -> tokens.add(index, token);
        case 2 -> tokens.set(index, tokens.get(drawIndex.applyAsInt(tokens.size())));
        case 3 -> tokens.set(index, tokens.get(index) + token);
        default -> tokens.set(index, token);
      }
    }
    return String.join(" ", tokens);
  }

  /** Returns an expression whose literals are in angle brackets. */
  private static String drawExpression(Random random, int depth) {
    return switch (depth == 0 ? 0 : random.nextInt(5)) {
      case 0 -> "<" + drawElement(random, OPERANDS) + ">";
      case 1 -> "(" + drawElement(random, PREFIXES) + " " + drawExpression(random, depth - 1) + ")";
      default ->
          "(%s %s %s)"
              .formatted(
                  drawExpression(random, depth - 1),
                  drawElement(random, OPERATORS),
                  drawExpression(random, depth - 1));
    };
  }

  private static String drawElement(Random random, List<String> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  private static String replaceLiterals(String template, UnaryOperator<String> replacer) {
    return "'' + "
        + LITERAL
            .matcher(template)
            .replaceAll(match -> Matcher.quoteReplacement(replacer.apply(match.group(1))));
  }

  /** Returns the result as JSON, or {@code error} for a {@code script_exception}. */
  private static String findResult(String source) {
    try {
      return ScriptTest.runScript(source);
    } catch (WulanException failure) {
      assertThat(failure.getFailure().type())
          .as("%s: %s", source, failure)
          .isEqualTo(ScriptFailures.TYPE);
      assertThat(failure.getFailure().reason()).as(source).doesNotContain("too large");
      return "error";
    }
  }
}
