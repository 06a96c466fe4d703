package wulan.state.mapping;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import org.junit.jupiter.api.Test;
import wulan.runtime.Json;
import wulan.runtime.OptionLimits;
import wulan.runtime.WildcardLimits;

class DynamicTemplateLimitsTest {
  private static final int EXCESSIVE_COUNT = WildcardLimits.MAX_COUNT_PER_REQUEST + 1;

  @Test
  void storedMappingOverTheLimitsOpensAndTakesNewFields() {
    ObjectNode definition = createDefinition(EXCESSIVE_COUNT);
    Mapping stored = Mapping.EMPTY.mergePatch(definition);
    assertThat(OptionLimits.parseAccepted(() -> Mapping.parseDefinition(definition)))
        .isEqualTo(stored);

    definition.putObject("properties").putObject("price").put("type", "long");

    assertThat(stored.mergeUpdate(definition).getField("price")).isNotNull();
    assertThat(stored.mergeUpdate(createDefinition(1))).isNotEqualTo(stored);
    assertThatThrownBy(() -> stored.mergeUpdate(createDefinition(EXCESSIVE_COUNT + 1)))
        .hasMessageContaining("[dynamic_templates] can have at most");
  }

  private static ObjectNode createDefinition(int templateCount) {
    ObjectNode definition = Json.createObject();
    ArrayNode templates = definition.putArray("dynamic_templates");
    for (int index = 0; index < templateCount; index++) {
      templates.addObject().putObject("t" + index).put("match", "*" + index).putObject("mapping");
    }
    return definition;
  }
}
