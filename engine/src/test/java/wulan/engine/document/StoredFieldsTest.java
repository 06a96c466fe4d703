package wulan.engine.document;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import wulan.engine.store.TestIndices;

class StoredFieldsTest {
  /** The field {@code a} is stored, {@code b} is copied to it, and {@code alias} refers to it. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          "type":"long","ignore_malformed":true | {"a":["call me",7]} | a | {"a":[7]}
          "type":"long","ignore_malformed":true | {"a":"call me"} | a | {}
          "type":"long","ignore_malformed":true,"coerce":false | {"a":["5",1.5,2]} | a | {"a":[2]}
          "type":"long","null_value":3 | {"a":[null,""]} | a | {"a":[3,3]}
          "type":"keyword" | {"b":"Bandung"} | a | {"a":["Bandung"]}
          "type":"keyword" | {"a":"Bandung"} | alias | {"alias":["Bandung"]}
          "type":"keyword","null_value":"none" | {"a":null} | a | {"a":["none"]}
          "type":"keyword","ignore_above":4 | {"a":["Bandung","Solo"]} | a | {"a":["Solo"]}
          "type":"keyword","normalizer":"lowercase" | {"a":"Solo"} | a | {"a":["solo"]}
          "type":"scaled_float","scaling_factor":10 | {"a":1.26} | a | {"a":[1.3]}
          "type":"keyword" | {"a":[1.50,12345678.5,1e3,-0]} | a | {"a":["1.50","12345678.5","1e3","-0"]}
          "type":"text" | {"b":0.00001} | a | {"a":["0.00001"]}
          "type":"long" | {"a":[9007199254740993.0,-0]} | a | {"a":[9007199254740993,0]}
          "type":"geo_point" | {"a":[106.5,-6.25]} | a | {"a":["-6.25, 106.5"]}
          "type":"keyword" | {"b":"Bandung"} | b | {}
          """)
  void returnsTheValuesThatTheFieldIndexes(
      String definition, String source, String pattern, String expected) {
    String properties =
        """
        {"a": {"store": true, %s}, "b": {"type": "keyword", "copy_to": "a"},
         "alias": {"type": "alias", "path": "a"}}"""
            .formatted(definition);
    IndexSchema schema = new IndexSchemas().getSchema(TestIndices.createIndex(properties));

    assertThat(
            new StoredFields(schema, List.of(pattern))
                .extractFields(source.getBytes(UTF_8))
                .toString())
        .isEqualTo(expected);
  }
}
