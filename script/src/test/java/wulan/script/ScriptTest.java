package wulan.script;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.runtime.Json;
import wulan.runtime.WulanException;
import wulan.script.compiler.ScriptContext;
import wulan.script.library.FieldValues;

/** The limits and errors of scripts. The server's recorded requests compare their results. */
class ScriptTest {
  private static final String STEPS = "limit of 50000000 steps";
  private static final String MEMORY = "allocated bytes";
  private static final String DEPTH = "nested calls or collections";
  private static final String NESTING = "nested at most 250 deep";

  /** Two equal lists, each of which contains one list 2^60 times. */
  private static final String SHARED_LISTS =
      "def a = [], b = []; for (int i = 0; i < 60; i++) { a = [a, a]; b = [b, b] } ";

  private static final String LONG_TEXT =
      "String s = 'a'; for (int i = 0; i < 20; i++) { s += s } ";

  /** All keys have the hash code of the values, with which they cannot be compared. */
  private static final String COLLIDING_KEYS =
      "def keys = new HashSet(), values = []; for (long i = 0; i < 100000; i++) { keys.add((i << 32) | i); values.add(0) } ";

  static String runScript(String source) {
    ScriptRunner runner =
        CompiledScript.compileScript(source, ScriptContext.UPDATE).createRunner(null, 0, () -> {});
    runner.getVariables().ctx = new HashMap<>();
    return new String(runner.computeValue(new JsonValues()::writeJson), UTF_8);
  }

  static Stream<Arguments> listRefusedScripts() {
    return Stream.of(
        Arguments.of("while (true) {}", STEPS),
        Arguments.of("do { continue } while (true)", STEPS),
        Arguments.of("void f(int n) { if (n > 0) { f(n - 1); f(n - 1) } } f(90)", STEPS),
        Arguments.of(
            "def l = new int[1000]; l.forEach(a -> l.forEach(b -> l.forEach(c -> c)))", "limit of"),
        Arguments.of("def l = new int[500000]; for (x in l) { l.contains(1) }", STEPS),
        Arguments.of(
            "Map m = [:]; for (int i = 0; i < 200000; i++) { m[i] = 1 } m.clear(); m[1] = 1;"
                + " for (int i = 0; i < 200000; i++) { m.containsValue(2) }",
            STEPS),
        Arguments.of(
            "Set s = new HashSet(); for (long i = 0; i < 6000; i++) { s.add((i << 32) | i) }"
                + " for (int i = 0; i < 1000000; i++) { s.contains(0.0) }",
            STEPS),
        Arguments.of(COLLIDING_KEYS + "values.removeAll(keys)", STEPS),
        Arguments.of(LONG_TEXT + "s =~ /(?<=a{1,100000}b)a/", STEPS),
        Arguments.of("'' + [1].stream().findFirst()", "conversion to a string is not supported"),
        Arguments.of(SHARED_LISTS + "a == b", STEPS),
        Arguments.of(SHARED_LISTS + "[a].contains(b)", STEPS),
        Arguments.of(SHARED_LISTS + "'' + a", MEMORY),
        Arguments.of(SHARED_LISTS + "a", "limit of"),
        Arguments.of(SHARED_LISTS + "new HashSet([a])", "key of a map or a set cannot be a [List]"),
        Arguments.of(SHARED_LISTS + "a.hashCode()", "[hashCode] is not supported on [List]"),
        Arguments.of(LONG_TEXT + "s.contains(s.substring(500000) + 'b')", STEPS),
        Arguments.of(LONG_TEXT + "s.lastIndexOf(s.substring(500000) + 'b')", STEPS),
        Arguments.of(LONG_TEXT + "s.replace('a', s)", MEMORY),
        Arguments.of(LONG_TEXT + "s.replace('a', '\u00df').toUpperCase()", STEPS),
        Arguments.of(LONG_TEXT + "(new int[1000]).join(s)", MEMORY),
        Arguments.of(LONG_TEXT + "/a/.matcher(s).replaceAll(s)", MEMORY),
        Arguments.of(LONG_TEXT + "Double.parseDouble(s)", "at most 1024 characters"),
        Arguments.of("'" + "a".repeat(60) + "' ==~ /(.*a){20}b/", "steps"),
        Arguments.of("String s = 'a'; while (true) { s += s }", MEMORY),
        Arguments.of("def l = [1]; while (true) { l.addAll(l) }", MEMORY),
        Arguments.of("def m = [:]; for (int i = 0; ; i++) { m[i] = i }", MEMORY),
        Arguments.of("def b = new StringBuilder('ab'); while (true) { b.append(b) }", MEMORY),
        Arguments.of("new long[2000000000]", MEMORY),
        Arguments.of(
            "ctx.tags = ['a']; ctx.tags += 'b'", "cannot replace a [List] with a [String]"),
        Arguments.of("def m = ['a': 1]; m += 'b'", "cannot replace a [Map] with a [String]"),
        Arguments.of("'a'.concat(ctx.missing)", "expected [String], but found [null]"),
        Arguments.of("Long.toString(ctx.missing)", "expected [long], but found [null]"),
        Arguments.of("int f() { f() } f()", DEPTH),
        Arguments.of("def l = []; l.add(l); l.toString()", DEPTH),
        Arguments.of("def m = [:]; m.self = m; m", DEPTH),
        Arguments.of("(".repeat(30_000) + "1", NESTING),
        Arguments.of("-".repeat(60_000) + "x", NESTING),
        Arguments.of("{".repeat(60_000), NESTING),
        Arguments.of("1" + "+1".repeat(30_000), NESTING),
        Arguments.of("params" + ".a".repeat(30_000), NESTING),
        Arguments.of("1;".repeat(40_000), "at most 65535 characters"),
        Arguments.of("def x;" + "x+=x;".repeat(10_000), "too large"),
        Arguments.of(
            IntStream.range(0, 700).mapToObj(i -> "int v" + i + ";").collect(Collectors.joining()),
            "variables in scope"),
        Arguments.of("try { 1 } catch (Exception e) { 2 }", "[try] is not supported"),
        Arguments.of("[1].sort(Integer::compare)", "a method reference [::] is not supported"),
        Arguments.of("Thread t = null", "the type [Thread] is not supported"),
        Arguments.of("System.getenv('HOME')", "[System.getenv] with 1 arguments is not supported"),
        Arguments.of("Math.random()", "[Math.random] with 0 arguments is not supported"),
        Arguments.of("System.out", "[System.out] is not supported"),
        Arguments.of("new File('a')", "the constructor [File] with 1 arguments is not supported"),
        Arguments.of("ctx.getClass()", "the method [getClass] with 0 arguments is not supported"),
        Arguments.of("'a'.class", "the field [class] is not supported on [String]"),
        Arguments.of("doc['price']", "the variable [doc] is not defined"),
        Arguments.of("int x = 1;\n  x.y.z = 2", "runtime error at line 2, column 3"),
        Arguments.of(
            "1 +\n\n )",
            "compile error at line 3, column 2: expected an expression, but found [)]"));
  }

  @ParameterizedTest(name = "{index}: {1}")
  @MethodSource("listRefusedScripts")
  void refusesWithAReason(String source, String expectedReason) {
    assertThatThrownBy(() -> runScript(source))
        .isInstanceOf(WulanException.class)
        .hasMessageStartingWith(ScriptFailures.TYPE)
        .hasMessageContaining(expectedReason);
  }

  @Test
  void runsAMillionIterations() {
    assertThat(runScript("long sum = 0; for (int i = 0; i < 1000000; i++) { sum += i } sum"))
        .isEqualTo("499999500000");
  }

  @Test
  void acceptsTheDeepestNesting() {
    assertThat(runScript("(".repeat(240) + "1" + ")".repeat(240) + " + 1".repeat(240)))
        .isEqualTo("241");
    assertThat(runScript("params" + "?.size".repeat(120))).isEqualTo("null");
  }

  @Test
  void readsPastedWhitespace() {
    assertThat(runScript("\uFEFFint\u00A0x = 2;\r\n\tx // twice\r\n * 2;\n")).isEqualTo("4");
  }

  @Test
  void resetsTheLimitsForEachRun() {
    ScriptRunner runner =
        CompiledScript.compileScript(
                "for (int i = 0; i < 300000; i++) { [i] } true", ScriptContext.FILTER)
            .createRunner(null, 0, () -> {});
    for (int run = 0; run < 20; run++) {
      assertThat(runner.computeBoolean()).isTrue();
    }
    assertThat(runner.getStepCount()).isGreaterThan(50_000_000);
  }

  @Test
  void passesOnTheExceptionOfItsCheck() {
    WulanException timeout = new WulanException(504, "timeout_exception", "the search timed out");
    ScriptRunner runner =
        CompiledScript.compileScript("while (true) {}", ScriptContext.FILTER)
            .createRunner(
                null,
                0,
                () -> {
                  throw timeout;
                });

    assertThatThrownBy(runner::computeBoolean).isSameAs(timeout);
  }

  @Test
  void compilesOneSourceForEachTypeOfItsParams() {
    Map<String, Double> expectedByParams =
        Map.of("{\"a\":7}", 3.0, "{\"a\":7.0}", 3.5, "{\"a\":7000000001}", 3.5e9);
    for (int round = 0; round < 2; round++) {
      expectedByParams.forEach(
          (params, expected) ->
              assertThat(createRunner("params.a / 2", params).computeNumber(0))
                  .isEqualTo(expected));
    }
  }

  @Test
  void keepsTheParamsOfASearchReadOnly() {
    for (String source : List.of("params.a.add(1); 1", "params.b = 1", "params.a[0]++")) {
      assertThatThrownBy(() -> createRunner(source, "{\"a\":[1]}").computeNumber(0))
          .hasMessageContaining("read-only");
    }
  }

  @Test
  void keepsTheDigitsOfNumbersThatItDoesNotCompute() {
    String source =
        "{\"a\":1.10,\"b\":[0.1234567890123456789012,1e2,123456789012345678901234567890],\"c\":%s,\"d\":\"é😀\"}";
    JsonValues converter = new JsonValues();
    ScriptRunner runner =
        CompiledScript.compileScript("ctx.c += 1; ctx", ScriptContext.UPDATE)
            .createRunner(null, 0, () -> {});
    runner.getVariables().ctx = converter.parseSource(source.formatted("1.50").getBytes(UTF_8));

    assertThat(new String(runner.computeValue(converter::writeJson), UTF_8))
        .isEqualTo(source.formatted("2.5"));
  }

  private static ScriptRunner createRunner(String source, String params) {
    return CompiledScript.compileScript(
            source, ScriptContext.SCORE, Json.parseJson(params), _ -> FieldValues.Kind.OTHER)
        .createRunner(null, 0, () -> {});
  }

  @Test
  void keepsTheDigitsOfParams() {
    String numbers = "[12345678901234567.89,19.90,9007199254740993.0,1e400,-0,0]";
    byte[] params = ("{\"a\":" + numbers + "}").getBytes(UTF_8);
    JsonValues converter = new JsonValues();
    ScriptRunner runner =
        CompiledScript.compileScript("params.a", ScriptContext.UPDATE)
            .createRunner(null, 0, () -> {});
    runner.getVariables().params =
        converter.copyParams(Json.parseRequest(params, 0, params.length));

    assertThat(new String(runner.computeValue(converter::writeJson), UTF_8)).isEqualTo(numbers);
  }

  @Test
  void writesUnpairedSurrogates() {
    for (String text :
        List.of(
            "a\ud83d",
            "\ud83db",
            "\ude00\ud83d",
            "\ud83d\ud83d\ude00",
            "\ud83d\ude00".repeat(9000) + "\ud83dx")) {
      assertThat(Json.parseJson(runScript("'" + text + "'")).textValue()).isEqualTo(text);
    }
  }

  /** The expected results are those of Painless. */
  static Stream<Arguments> listResults() {
    return Stream.of(
        Arguments.of("def l = [1, 2, 3, 4]; l.subList(2, l.size()).clear(); l", "[1,2]"),
        Arguments.of("def l = [3, 2, 1]; l.subList(1, 3).sort(null); l", "[3,1,2]"),
        Arguments.of("def m = /\\w+/.matcher('a b'); m.matches(); m.find(); m.group()", "\"a\""),
        Arguments.of(
            "def m = /\\w/.matcher('a b'); m.replaceFirst(''); m.find(); m.group()", "\"b\""),
        Arguments.of("String s = 'abc'; return (true ? s.trim().length() : 0.5) / 2", "1.5"),
        Arguments.of("def s = 'abc'; return (true ? ('' + s).length() : 0.5) / 2", "1.5"),
        Arguments.of("def s = 'abc'; return (true ? ((String) s).length() : 0.5) / 2", "1.5"),
        Arguments.of("List l = ['abc']; return (true ? l.get(0).length() : 0.5) / 2", "1"),
        Arguments.of("def f(boolean b) { b ? 1 : 2.5 } return f(true) / 2", "0.5"),
        Arguments.of("def m = [:]; m.r = true ? 1 : 2.0; m.r", "1.0"),
        Arguments.of("'' + new Date(0L)", "\"Thu Jan 01 00:00:00 UTC 1970\""),
        Arguments.of("Double.toString(10L) + /a+/", "\"10.0a+\""));
  }

  @ParameterizedTest(name = "{0}")
  @MethodSource("listResults")
  void computesTheResultOfPainless(String source, String expectedJson) {
    assertThat(runScript(source)).isEqualTo(expectedJson);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "int[] a = new int[] {3}; return (true ? a[0] : 0.5) / 2",
        "return (true ? (new long[] {3})[0] : 0.5) / 2",
        "int[] f() { return new int[] {3} } return (true ? f()[0] : 0.5) / 2",
        "double f(int[] a) { return (true ? a[0] : 0.5) / 2 } return f(new int[] {3})",
        "def a = new int[] {3}; return (true ? ((int[]) a)[0] : 0.5) / 2",
        "byte[] a = new byte[1]; a[0] = 2; return (a instanceof byte[] ? ++a[0] : 0.5) / 2",
        "int[] a = new int[] {3}; def b = []; [0].forEach(i -> b.add((true ? a[i] : 0.5) / 2)); return b[0]",
        "def a = new int[] {3}; return (true ? a[0] : 0.5) / 2 + 0.5"
      })
  void promotesAnElementOfATypedArray(String source) {
    assertThat(runScript(source)).isEqualTo("1.5");
  }

  @Test
  void runsItsCheckDuringARegexMatch() {
    WulanException timeout = new WulanException(504, "timeout_exception", "the search timed out");
    ScriptRunner runner =
        CompiledScript.compileScript(
                "'" + "a".repeat(60) + "' ==~ /(.*a){20}b/", ScriptContext.FILTER)
            .createRunner(
                null,
                0,
                () -> {
                  throw timeout;
                });

    assertThatThrownBy(runner::computeBoolean).isSameAs(timeout);
  }

  @Test
  void readsTheSourceThroughAnyUseOfItsParams() {
    String function = "def f(Map values) { values._source } f(params) == null ? 0 : 1";
    assertThat(CompiledScript.compileScript(function, ScriptContext.FIELD).readsSource()).isTrue();
    assertThat(CompiledScript.compileScript("params.a", ScriptContext.FIELD).readsSource())
        .isFalse();
    assertThatThrownBy(() -> createRunner(function, "{}").computeNumber(0))
        .hasMessageContaining("[params._source] is not supported");
  }
}
