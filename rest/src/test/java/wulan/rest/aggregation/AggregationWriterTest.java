package wulan.rest.aggregation;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.io.StringWriter;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import wulan.api.aggregation.AggregationResult;
import wulan.api.aggregation.ValueFormat;
import wulan.dsl.search.SearchBodyParser;
import wulan.runtime.Json;

class AggregationWriterTest {
  @ParameterizedTest
  @CsvSource({"geohash_grid, 2, 2", "geotile_grid, 2, 2", "geohash_grid, 0, ''"})
  void reportsTheErrorOfAnInexactGrid(String type, long countError, String expected)
      throws IOException {
    String body = "{\"aggs\": {\"cells\": {\"%s\": {\"field\": \"place\"}}}}".formatted(type);
    ValueFormat format = new ValueFormat(ValueFormat.Kind.LONG, null, null);
    StringWriter text = new StringWriter();
    try (JsonGenerator generator = Json.MAPPER.createGenerator(text)) {
      generator.writeStartObject();
      AggregationWriter.writeAggregations(
          generator,
          SearchBodyParser.parseBody(Json.parseJson(body), null, false).body().aggregations(),
          List.of(new AggregationResult.TermBuckets(format, List.of(), 9, countError)),
          false,
          false);
    }

    assertThat(
            Json.parseJson(text.toString())
                .at("/aggregations/cells/doc_count_error_upper_bound")
                .asText())
        .isEqualTo(expected);
  }
}
