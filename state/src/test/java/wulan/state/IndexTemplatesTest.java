package wulan.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import wulan.runtime.IndexUuid;
import wulan.runtime.Json;
import wulan.state.index.CreateIndexRequest;
import wulan.state.index.IndexTemplates;
import wulan.state.index.Template;
import wulan.state.mapping.Mapping;
import wulan.state.settings.Settings;

/** The layers of templates and of a create request are merged as mappings. */
class IndexTemplatesTest {
  private static JsonNode toJson(String json) {
    return Json.parseJson(json.replace('\'', '"'));
  }

  private static Template createTemplate(
      Template.Kind kind, String mapping, String... componentNames) {
    return new Template(
        kind,
        "t",
        List.of("a"),
        null,
        List.of(componentNames),
        Settings.EMPTY,
        toJson(mapping),
        List.of(),
        Json.createObject());
  }

  private static CreateIndexRequest createRequest(String mapping) {
    return new CreateIndexRequest(
        new IndexUuid(1), "a", Settings.EMPTY, toJson(mapping), List.of());
  }

  private static JsonNode createMapping(String requestMapping, Template... templates) {
    StateBuilder builder = new StateBuilder(ClusterState.EMPTY);
    for (Template template : templates) {
      builder.applyChange(new StateChange.PutTemplate(template.getKey(), template));
    }
    return Mapping.EMPTY
        .mergePatch(
            IndexTemplates.applyTemplates(builder.getState(), createRequest(requestMapping))
                .mapping())
        .toJson();
  }

  private static JsonNode composeMapping(String component, String template) {
    return createMapping(
        "{}",
        createTemplate(Template.Kind.COMPONENT, component),
        createTemplate(Template.Kind.INDEX, template, "t"));
  }

  private static String toMapping(String properties) {
    return "{'properties':" + properties + "}";
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " | ",
      quoteCharacter = '`',
      textBlock =
          """
      {'o':{'properties':{'x':{'type':'double'}}}} | {'o':{'type':'object'}} | {'o.x':{'type':'double'}}
      {'o':{'properties':{'x':{'type':'double'}}}} | {'o':{'dynamic':false}} | {'o':{'dynamic':false},'o.x':{'type':'double'}}
      {'o':{'properties':{'x':{'type':'double'}}}} | {'o':{'properties':[]}} | {'o.x':{'type':'double'}}
      {'o':{'properties':{'x':{'type':'double'}}}} | {'o.x':{'type':'long'}} | {'o.x':{'type':'long'}}
      {'o.x':{'type':'double'},'o.y':{'type':'ip'}} | {'o':{'properties':{'x':{'type':'long'}}}} | {'o.x':{'type':'long'},'o.y':{'type':'ip'}}
      {'o':{'type':'nested','properties':{'x':{'type':'ip'}}}} | {'o':{'type':'nested'}} | {'o':{'type':'nested'},'o.x':{'type':'ip'}}
      {'o':{'type':'nested'}} | {'o.y':{'type':'ip'}} | {'o':{'type':'nested'},'o.y':{'type':'ip'}}
      {'t':{'type':'text','fields':{'k':{'type':'keyword'}}}} | {'t':{'type':'keyword'}} | {'t':{'type':'keyword'}}
      {'x':{'type':'double'}} | [] | {'x':{'type':'double'}}
      """)
  void mergesFieldsByPath(String earlier, String later, String expected) {
    JsonNode expectedMapping = Mapping.EMPTY.mergePatch(toJson(toMapping(expected))).toJson();

    assertThat(composeMapping(toMapping(earlier), toMapping(later))).isEqualTo(expectedMapping);
    for (Template.Kind kind : List.of(Template.Kind.INDEX, Template.Kind.LEGACY)) {
      assertThat(createMapping(toMapping(later), createTemplate(kind, toMapping(earlier))))
          .isEqualTo(expectedMapping);
    }
  }

  @Test
  void mergesMetadataAndDynamicTemplates() {
    assertThat(
            composeMapping(
                "{'_meta':{'a':1,'n':{'x':1}},'dynamic':'strict','dynamic_templates':[{'a':{'mapping':{}}},{'b':{'mapping':{}}}]}",
                "{'_meta':{'n':{'y':2}},'dynamic_templates':[{'c':{'mapping':{}}},{'a':{'match':'x','mapping':{}}}]}"))
        .isEqualTo(
            toJson(
                "{'_meta':{'a':1,'n':{'x':1,'y':2}},'dynamic':'strict','dynamic_templates':[{'a':{'match':'x','mapping':{}}},{'b':{'mapping':{}}},{'c':{'mapping':{}}}]}"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " | ",
      quoteCharacter = '`',
      textBlock =
          """
      {'o.x':{'type':'double'}} | {'o':{'type':'keyword'}} | keyword
      {'o':{'type':'keyword'}} | {'o.x':{'type':'double'}} | ``
      {'o.x':{'type':'double'}} | {'o':{'type':'nested'}} | nested
      """)
  void refusesANewConflictButAppliesAStoredOne(String earlier, String later, String expectedType) {
    Template template = createTemplate(Template.Kind.INDEX, toMapping(earlier));
    List<Template> layers =
        List.of(template, createTemplate(Template.Kind.INDEX, toMapping(later)));

    assertThatThrownBy(() -> createMapping(toMapping(later), template))
        .hasMessageContaining("field [o] has type");
    assertThatThrownBy(() -> IndexTemplates.applyLayers(layers, createRequest("{}")))
        .hasMessageContaining("field [o] has type");
    assertThat(
            composeMapping(toMapping(earlier), toMapping(later)).at("/properties/o/type").asText())
        .isEqualTo(expectedType);
  }
}
