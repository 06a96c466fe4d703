package wulan.rest.document;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.api.write.WriteItem;

/** The parameters of a bulk action line. Each character of a line stands for one byte. */
class ActionLineTest {
  private static BulkItem parseItem(String operation, String parameters) {
    WriteSpec defaults = new WriteSpec("index");
    defaults.index = "listings";
    String body =
        "{'%s':{%s}}\n%s"
            .formatted(operation, parameters, operation.equals("delete") ? "" : "{'doc':{}}\n");
    return new BulkParser(body.replace('\'', '"').getBytes(ISO_8859_1), defaults)
        .parseItems(_ -> {})
        .getFirst();
  }

  @ParameterizedTest
  @ValueSource(strings = {"index", "create", "update", "delete"})
  void ignoresTheNumbersThatMeanNotSet(String operation) {
    BulkItem item =
        parseItem(
            operation,
            "'_id':'1','version':-3,'version_type':'internal','if_seq_no':-2,'if_primary_term':0");
    assertThat(item.failure()).isNull();
    assertThat(item.write().condition()).isEqualTo(WriteItem.Condition.NONE);
  }

  @ParameterizedTest
  @ValueSource(strings = {"index", "create"})
  void readsTheVersionOfAnAbsentDocumentAsACreate(String operation) {
    assertThat(parseItem(operation, "'_id':'1','version':-4").write().action())
        .isInstanceOf(WriteItem.Create.class);
  }

  @ParameterizedTest
  @CsvSource(
      quoteCharacter = '`',
      value = {"1.7e12, 1700000000000", "5.0, 5", "'7.00', 7"})
  void readsAnIntegerInAnyNotation(String version, long expected) {
    assertThat(
            parseItem(
                    "index",
                    "'_id':'1','if_seq_no':-2,'version_type':'external','version':" + version)
                .write()
                .condition())
        .isEqualTo(new WriteItem.ExternalVersion(expected, false));
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " | ",
      quoteCharacter = '`',
      textBlock =
          """
      '_id':'1','version':5.5,'version_type':'external' | [version] with value [5.5]
      '_id':'1','version':1e999999999,'version_type':'external' | [version] with value
      '_id':'1','version':-3,'version_type':'external' | illegal version value
      '_id':'1','if_seq_no':-2,'if_primary_term':1 | both must be set
      '_id':'1','if_seq_no':0,'if_primary_term':0 | both must be set
      '_id':'1','routing':'\\ud800' | routing must not contain an unpaired surrogate
      """)
  void refusesAValueThatWouldBeReadWithLoss(String parameters, String expectedMessage) {
    assertThat(parseItem("index", parameters).failure().reason()).contains(expectedMessage);
  }

  @ParameterizedTest
  @ValueSource(strings = {"caf\351s", "\300\257", "\340\200\257", "\360\200\200\257"})
  void refusesAnIdThatIsNotUtf8(String id) {
    assertThatThrownBy(() -> parseItem("index", "'_id':'" + id + "'"))
        .hasMessageContaining("line [1], Invalid UTF-8");
  }
}
