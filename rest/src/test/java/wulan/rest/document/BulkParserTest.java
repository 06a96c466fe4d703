package wulan.rest.document;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.code_intelligence.jazzer.junit.FuzzTest;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import wulan.api.write.WriteItem;
import wulan.runtime.WulanException;

class BulkParserTest {
  private static final String CLEAN_BODY =
      """
      {"index":{"_id":1,"version":"7","version_type":"external"}}
      {"price":1.50}
      {"delete":{"_index":"other","_id":"2","if_seq_no":3,"if_primary_term":1}}
      {"update":{"_id":"3","retry_on_conflict":2,"_source":["price"]}}
      {"doc":{"price":2.0},"doc_as_upsert":true}
      """;

  private static List<BulkItem> parseItems(byte[] body) {
    WriteSpec defaults = new WriteSpec("index");
    defaults.index = "listings";
    return new BulkParser(body, defaults).parseItems(_ -> {});
  }

  private static List<String> describeItems(String body) {
    return parseItems(body.getBytes(UTF_8)).stream()
        .map(
            item ->
                item.write() == null
                    ? "line " + item.lineNumber() + ": " + item.failure().reason()
                    : item.write().index()
                        + "/"
                        + item.write().id()
                        + " "
                        + item.write().condition()
                        + " "
                        + switch (item.write().action()) {
                          case WriteItem.Index index -> new String(index.source(), UTF_8);
                          case WriteItem.Update update -> new String(update.upsert(), UTF_8);
                          default -> item.spec().operation;
                        })
        .toList();
  }

  static Stream<UnaryOperator<String>> listRespellings() {
    return Stream.of(
        body -> body,
        body -> body.replace("\n", "\r\n"),
        body -> "// exported\n" + body.replace("\n", "\n // next\n"),
        body -> "\uFEFF" + body,
        body -> "\n" + body.replace("\n", " \r\n\t\n") + " ",
        body -> body.replace("\n{\"delete", "\n\uFEFF{\"delete"));
  }

  @ParameterizedTest
  @MethodSource("listRespellings")
  void readsFilesAsEditorsSaveThem(UnaryOperator<String> respelling) {
    assertThat(describeItems(respelling.apply(CLEAN_BODY)))
        .containsExactly(
            "listings/1 ExternalVersion[version=7, allowEqual=false, documentVersion=7, externalWrite=false] {\"price\":1.50}",
            "other/2 IfSeqNo[seqNo=3, primaryTerm=1] delete",
            "listings/3 Unconditional[] {\"price\":2.0}");
  }

  @Test
  void confinesADefectToItsItem() {
    List<String> items =
        describeItems(
            """
        {"update":{"_id":"1"}}
        {"doc":
        {"index":{"_id":"2","version":"x"}}
        {}
        {"index":{"_id":"3"}}

        {"delete":{}}
        {"delete":{"_id":"4"}}
        {"create":{"_id":"5"}}
        """);
    assertThat(items).hasSize(6);
    assertThat(items.get(0)).startsWith("line 2:").contains("end-of-input");
    assertThat(items.get(1)).contains("[version] with value [x]");
    assertThat(items.get(2)).contains("the action on line [5] is not followed by a document");
    assertThat(items.get(3)).contains("id is missing");
    assertThat(items.get(4)).isEqualTo("listings/4 Unconditional[] delete");
    assertThat(items.get(5)).contains("line [9] is not followed");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      {"delete":{"_id":1}}~~{"price":1}~     | line [3], expected one of [create, delete, index, update] but found [price]
      {"delete":{"_id":1}} {"delete":{}}~    | line [1], expected the end of the line
      {"index":{"_type":"_doc"}}~{}~         | line [1] contains an unknown parameter [_type]
      {"index":{}}~{"price":1}               | line [2] has none
          [{"index":{}},{"price":1}]~            | must be one JSON object on a line
      """)
  void namesTheLineThatFailsTheWholeRequest(String body, String expectedMessage) {
    assertThatThrownBy(() -> describeItems(body.replace('~', '\n')))
        .hasMessageContaining(expectedMessage);
  }

  static Stream<byte[]> listFuzzSeeds() {
    return Stream.of(
        CLEAN_BODY.getBytes(UTF_8),
        CLEAN_BODY.getBytes(StandardCharsets.UTF_16),
        "{\"update\":{\"_id\":\"\\ud800\",\"_source\":{\"excludes\":[]}}}\n{\"dac\":1,\"upsert\":{}}\n"
            .getBytes(UTF_8));
  }

  @MethodSource("listFuzzSeeds")
  @FuzzTest
  void failsOnlyWithStatus400(byte[] body) {
    try {
      assertThat(parseItems(body))
          .isNotEmpty()
          .allMatch(item -> item.write() != null || item.failure().status() == 400);
    } catch (WulanException failure) {
      assertThat(failure.getFailure().status()).isEqualTo(400);
    }
  }

  @Test
  void namesCarriageReturnsAsTheCauseOfAMissingNewline() {
    assertThatThrownBy(() -> describeItems(CLEAN_BODY.replace('\n', '\r')))
        .hasMessageContaining("a carriage return [\\r] alone does not end a line");
  }
}
