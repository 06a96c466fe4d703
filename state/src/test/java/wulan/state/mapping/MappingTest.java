package wulan.state.mapping;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import org.junit.jupiter.api.Test;
import wulan.runtime.Json;
import wulan.runtime.codec.Codec;
import wulan.runtime.codec.RecordCodec;

class MappingTest {
  private static Mapping mergeFields(Mapping base, String properties) {
    return base.mergePatch(
        Json.parseJson(("{'properties':" + properties + "}").replace('\'', '"')));
  }

  @Test
  void expandsDottedNamesAndOmitsDefaults() {
    Mapping mapping =
        mergeFields(
            Mapping.EMPTY,
            "{'seller.id':{'type':'keyword','index':'true','fields':{'words':{'type':'text'}}},'photos':{}}");
    assertThat(mapping.toJson())
        .isEqualTo(
            Json.parseJson(
                """
        {"properties":{"photos":{"type":"object"},
         "seller":{"properties":{"id":{"type":"keyword","fields":{"words":{"type":"text"}}}}}}}"""));
    assertThat(mapping.mergePatch(mapping.toJson())).isSameAs(mapping);
  }

  @Test
  void takesFixedRootParametersOnlyFromTheFirstMapping() {
    JsonNode routingRequired = Json.parseJson("{\"_routing\":{\"required\":true}}");
    assertThat(Mapping.EMPTY.mergePatch(routingRequired).isRoutingRequired()).isTrue();
    Mapping existing = mergeFields(Mapping.EMPTY, "{'a':{'type':'long'}}");
    assertThatThrownBy(() -> existing.mergePatch(routingRequired))
        .hasMessageContaining("Cannot update parameter [_routing]");
  }

  @Test
  void survivesEncoding() {
    Mapping mapping =
        mergeFields(
            Mapping.EMPTY,
            "{'a':{'type':'nested','properties':{'b':{'type':'long','null_value':5,'copy_to':'c'}}}}");
    Codec<Mapping> codec = RecordCodec.getCodec(Mapping.class);
    assertThat(codec.decodeValue(codec.encodeValue(mapping)))
        .isEqualTo(mapping)
        .hasSameHashCodeAs(mapping);
    assertThat(mapping.findNestedParent("a.b")).isEqualTo("a");
  }

  @Test
  void reconstructsTheFieldsAndParametersOfEachVersion() {
    Mapping first = mergeFields(Mapping.EMPTY, "{'city':{'type':'keyword','ignore_above':5}}");
    Mapping second =
        mergeFields(first, "{'city':{'type':'keyword','ignore_above':9},'price':{'type':'long'}}");
    assertThat(second.version()).isEqualTo(2);
    assertThat(second.getAtVersion(1)).isEqualTo(first);
    assertThat(second.getField("city").getInt("ignore_above", 0)).isEqualTo(9);
  }

  @Test
  void refusesChangesThatContradictIndexedDocuments() {
    Mapping mapping = mergeFields(Mapping.EMPTY, "{'title':{'type':'text','analyzer':'english'}}");
    assertThatThrownBy(() -> mergeFields(mapping, "{'title':{'type':'long'}}"))
        .hasMessageContaining("cannot be changed from type [text] to [long]");
    assertThatThrownBy(() -> mergeFields(mapping, "{'title':{'type':'text'}}"))
        .hasMessageContaining("Cannot update parameter [analyzer]");
    assertThatThrownBy(() -> mergeFields(mapping, "{'title.part':{'type':'text'}}"))
        .hasMessageContaining("to [object]");
  }

  @Test
  void namesAnUnsupportedParameterOrInvalidReference() {
    assertThatThrownBy(() -> mergeFields(Mapping.EMPTY, "{'a':{'type':'long','analyzer':'x'}}"))
        .hasMessageContaining("unknown parameter [analyzer] on mapper [a]");
    assertThatThrownBy(() -> mergeFields(Mapping.EMPTY, "{'a':{'type':'alias','path':'b'}}"))
        .hasMessageContaining("Invalid [path] value [b]");
    assertThatThrownBy(
            () ->
                mergeFields(
                    Mapping.EMPTY, "{'a':{'type':'long','copy_to':'n.b'},'n':{'type':'nested'}}"))
        .hasMessageContaining("Invalid [copy_to]");
  }
}
