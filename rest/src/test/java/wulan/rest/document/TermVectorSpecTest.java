package wulan.rest.document;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import wulan.runtime.Json;

class TermVectorSpecTest {
  @Test
  void readsAStoredDocumentWithAMappingThatHasItsFields() {
    TermVectorSpec spec =
        TermVectorSpec.parseSpec(
            Json.createObject().put("_index", "listings"), Json.createObject().put("_id", "1"));

    assertThat(spec.get().read().needsMapping()).isTrue();
  }
}
