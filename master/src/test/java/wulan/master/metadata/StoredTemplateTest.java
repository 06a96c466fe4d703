package wulan.master.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import org.junit.jupiter.api.Test;
import wulan.master.allocation.ModelMaster;
import wulan.runtime.IndexUuid;
import wulan.runtime.Json;
import wulan.runtime.OptionLimits;
import wulan.state.admin.MetadataRequest;
import wulan.state.index.PutMappingRequest;
import wulan.state.index.Template;
import wulan.state.mapping.Mapping;
import wulan.state.settings.Settings;

/** A template that an earlier release has accepted keeps working under stricter limits. */
class StoredTemplateTest {
  private static final String COPY = "{'type':'keyword','copy_to':'specs.all'}";

  @Test
  void createsAnIndexAndADynamicFieldFromAcceptedTemplates() {
    ModelMaster master = new ModelMaster(1);
    JsonNode mapping =
        parseJson(
            "{'properties':{'specs':{'type':'flat_object'}},'dynamic_templates':[{'t':{'match':'size','mapping':%s}}]}"
                .formatted(COPY));
    Template template =
        new Template(
            Template.Kind.INDEX,
            "events",
            List.of("events-*"),
            null,
            List.of(),
            Settings.EMPTY,
            mapping,
            List.of(),
            Json.createObject());
    assertThatThrownBy(() -> Mapping.parseDefinition(mapping))
        .hasMessageContaining("inside a [flat_object]");
    OptionLimits.parseAccepted(
        () -> {
          master.executeRequest(new MetadataRequest.PutTemplate(2, template, false));
          return template;
        });

    IndexUuid index = master.createIndex("events-1", Settings.EMPTY, "{}");
    JsonNode patch = parseJson("{'properties':{'size':%s}}".formatted(COPY));

    assertThat(master.getState().indices().values())
        .singleElement()
        .satisfies(
            created ->
                assertThat(created.metadata().mapping().addDynamicFields(patch).getField("size"))
                    .isNotNull());
    assertThatThrownBy(() -> master.executeRequest(new PutMappingRequest(List.of(index), patch)))
        .hasMessageContaining("inside a [flat_object]");
  }

  private static JsonNode parseJson(String text) {
    return Json.parseJson(text.replace('\'', '"'));
  }
}
