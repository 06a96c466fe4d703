package wulan.clients;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.opensearch.client.RestHighLevelClient;
import org.opensearch.data.client.orhlc.OpenSearchRestTemplate;
import org.springframework.data.annotation.Id;
import org.springframework.data.elasticsearch.annotations.Field;
import org.springframework.data.elasticsearch.annotations.FieldType;
import org.springframework.data.elasticsearch.core.IndexOperations;
import org.springframework.data.elasticsearch.core.document.Document;
import org.springframework.data.elasticsearch.core.index.AliasAction;
import org.springframework.data.elasticsearch.core.index.AliasActionParameters;
import org.springframework.data.elasticsearch.core.index.AliasActions;
import org.springframework.data.elasticsearch.core.index.PutTemplateRequest;
import org.springframework.data.elasticsearch.core.mapping.IndexCoordinates;
import org.springframework.data.elasticsearch.core.query.Criteria;
import org.springframework.data.elasticsearch.core.query.CriteriaQuery;
import org.springframework.data.elasticsearch.core.query.DeleteQuery;
import org.springframework.data.elasticsearch.core.query.Query;
import org.springframework.data.elasticsearch.core.query.ScriptType;
import org.springframework.data.elasticsearch.core.query.UpdateQuery;
import org.springframework.data.elasticsearch.core.reindex.ReindexRequest;

/** Runs the operations of Spring Data's template that a repository does not use. */
class SpringDataOperationsTest {
  private static final String NAME = "spring-operations";
  private static final IndexCoordinates INDEX = IndexCoordinates.of(NAME);

  @org.springframework.data.elasticsearch.annotations.Document(indexName = NAME)
  record Listing(@Id String id, @Field(type = FieldType.Long) long price) {}

  private RestHighLevelClient client;
  private OpenSearchRestTemplate template;
  private IndexOperations indices;

  @BeforeEach
  void createIndex() throws Exception {
    client = HighLevelClientTest.createClient();
    template = new OpenSearchRestTemplate(client);
    indices = template.indexOps(Listing.class);
    indices.createWithMapping();
    template.save(new Listing("1", 1), new Listing("2", 2));
    indices.refresh();
  }

  @AfterEach
  void deleteIndices() throws IOException {
    template.indexOps(IndexCoordinates.of(NAME + "*")).delete();
    client.close();
  }

  @Test
  void readsAndChangesTheIndex() {
    var alias = AliasActionParameters.builder().withIndices(NAME).withAliases("spring").build();

    assertThat(indices.putMapping()).isTrue();
    assertThat(indices.alias(new AliasActions(new AliasAction.Add(alias)))).isTrue();

    assertThat(indices.getMapping()).containsKey("properties");
    assertThat(indices.getSettings(true)).containsKey("index.number_of_shards");
    assertThat(indices.getAliases("spring")).containsOnlyKeys(NAME);
    assertThat(indices.getAliasesForIndex(NAME)).containsOnlyKeys(NAME);
    assertThat(indices.getInformation()).hasSize(1);
    assertThat(template.cluster().health().getNumberOfDataNodes()).isPositive();
  }

  @Test
  void managesALegacyTemplate() {
    indices.putTemplate(
        PutTemplateRequest.builder(NAME, NAME + "-old-*")
            .withSettings(Map.of("index.number_of_shards", 2))
            .withMappings(indices.createMapping())
            .build());

    assertThat(indices.existsTemplate(NAME)).isTrue();
    assertThat(indices.getTemplate(NAME).getIndexPatterns()).hasSize(1);
    assertThat(indices.deleteTemplate(NAME)).isTrue();
  }

  @Test
  void updatesDocuments() {
    template.update(new Listing("1", 10));
    Document change = Document.from(Map.of("price", 20));
    template.bulkUpdate(List.of(UpdateQuery.builder("2").withDocument(change).build()), INDEX);
    UpdateQuery increment =
        UpdateQuery.builder(Query.findAll())
            .withScriptType(ScriptType.INLINE)
            .withLang("painless")
            .withScript("ctx._source.price += params.step")
            .withParams(Map.of("step", 1))
            .build();

    assertThat(template.updateByQuery(increment, INDEX).getUpdated()).isEqualTo(2);

    assertThat(template.exists("1", INDEX)).isTrue();
    assertThat(template.get("1", Listing.class)).isEqualTo(new Listing("1", 11));
    assertThat(template.get("2", Listing.class)).isEqualTo(new Listing("2", 21));
  }

  @Test
  void searchesCopiesAndDeletesByQuery() {
    Query cheap = new CriteriaQuery(new Criteria("price").lessThan(2));

    assertThat(template.multiSearch(List.of(cheap, Query.findAll()), Listing.class))
        .extracting(hits -> hits.getTotalHits())
        .containsExactly(1L, 2L);
    var copy = ReindexRequest.builder(INDEX, IndexCoordinates.of(NAME + "-copy")).build();
    assertThat(template.reindex(copy).getCreated()).isEqualTo(2);
    assertThat(template.delete(DeleteQuery.builder(cheap).build(), Listing.class).getDeleted())
        .isEqualTo(1);
  }
}
