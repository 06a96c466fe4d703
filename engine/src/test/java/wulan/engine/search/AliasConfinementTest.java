package wulan.engine.search;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wulan.api.query.Query;
import wulan.dsl.query.QueryParser;
import wulan.engine.cases.LocalIndices;
import wulan.engine.cases.Scenario;
import wulan.runtime.Json;

/** A confined search answers as an index does that has only the documents of the alias filter. */
class AliasConfinementTest {
  private static final String DEFINITION =
      """
      {'settings':{'number_of_shards':3},'mappings':{'properties':{'id':{'type':'keyword'},
       'seller':{'type':'keyword'},'title':{'type':'text'},'body':{'type':'text'},
       'embedding':{'type':'knn_vector','dimension':2},
       'offers':{'type':'nested','properties':{'note':{'type':'text'}}}}}}""";
  private static final List<String> OWN_WORDS =
      List.of("sepeda", "sepeta", "murah", "merah", "meja", "baru");
  private static final List<String> OTHER_WORDS =
      List.of("sepeda", "sepatu", "sepedah", "murah", "meja");
  private static final List<String> SEARCHES =
      List.of(
          "'query':{'match':{'title':'sepeda murah'}}",
          "'query':{'match':{'title':'sepeda murah'}},'min_score':0.6",
          "'query':{'match':{'title':{'query':'sepeda meja','_name':'n'}}},'include_named_queries_score':true",
          "'query':{'match':{'title':'sepeda'}},'sort':['id'],'track_scores':true",
          "'query':{'match':{'title':'sepeda'}},'explain':true",
          "'query':{'match_phrase':{'body':'sepeda murah'}}",
          "'query':{'match_phrase':{'body':{'query':'sepeda murah','slop':2}}}",
          "'query':{'match_phrase_prefix':{'body':{'query':'murah sep','max_expansions':1}}}",
          "'query':{'fuzzy':{'title':{'value':'sepeda','max_expansions':2}}}",
          "'query':{'prefix':{'title':{'value':'sep','rewrite':'top_terms_2'}}}",
          "'query':{'multi_match':{'query':'meja baru','fields':['title','body'],'type':'cross_fields'}}",
          "'query':{'more_like_this':{'like':'sepeda sepatu meja merah','fields':['title'],'min_term_freq':1,'min_doc_freq':1,'max_query_terms':2}}",
          "'query':{'nested':{'path':'offers','query':{'match':{'offers.note':'murah'}},'inner_hits':{}}}",
          "'query':{'knn':{'embedding':{'k':3,'vector':[7,7]}}}",
          "'query':{'knn':{'embedding':{'k':100,'vector':[7,7]}}}",
          "'rescore':{'window_size':100,'query':{'rescore_query':{'match':{'body':'baru'}}}}",
          "'query':{'match':{'title':'meja'}},'aggs':{'a':{'top_hits':{'size':5}}}");

  private final SplittableRandom random = new SplittableRandom(1);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void scoresAsAnIndexWithoutTheExcludedDocuments(
      boolean usesGlobalStatistics, @TempDir Path directory) throws IOException {
    List<Scenario.Index> definition =
        List.of(new Scenario.Index("listings", (ObjectNode) parseJson(DEFINITION), List.of()));
    Query filter = QueryParser.parseQuery(parseJson("{'term':{'seller':'own'}}"));
    try (LocalIndices shared = new LocalIndices(directory.resolve("shared"), definition);
        LocalIndices own = new LocalIndices(directory.resolve("own"), definition)) {
      for (int round = 0; round < 4; round++) {
        List<ObjectNode> documents = generateDocuments("own", 40, OWN_WORDS);
        own.putDocuments("listings", documents);
        shared.putDocuments("listings", documents);
        // The tail of the last round has no document of the alias.
        if (round == 3) {
          shared.commitStores();
        }
        shared.putDocuments("listings", generateDocuments("other", 400, OTHER_WORDS));
        if (round % 2 == 0) {
          shared.commitStores();
        }
        for (String search : SEARCHES) {
          JsonNode body = parseJson("{'size':100," + search + "}");
          // An explanation also lists the filter.
          JsonNode expected =
              removeDocIds(
                  own.runConfinedSearch(
                      body, usesGlobalStatistics, body.has("explain") ? filter : null));
          assertThat(expected.at("/hits/hits")).as(search).isNotEmpty();
          assertThat(removeDocIds(shared.runConfinedSearch(body, usesGlobalStatistics, filter)))
              .as(search)
              .isEqualTo(expected);
        }
      }
    }
  }

  /** IDs repeat, so later rounds replace documents. */
  private List<ObjectNode> generateDocuments(String seller, int count, List<String> vocabulary) {
    List<ObjectNode> documents = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      ObjectNode document =
          Json.createObject()
              .put("id", seller + random.nextInt(2 * count))
              .put("seller", seller)
              .put("title", generateText(vocabulary, 4))
              .put("body", generateText(vocabulary, seller.equals("own") ? 60 : 9));
      document.putArray("offers").addObject().put("note", generateText(vocabulary, 3));
      document.putArray("embedding").add(i).add(document.get("body").asText().length());
      documents.add(document);
    }
    return documents;
  }

  private String generateText(List<String> vocabulary, int maxWordCount) {
    return random
        .ints(1 + random.nextInt(maxWordCount), 0, vocabulary.size())
        .mapToObj(vocabulary::get)
        .collect(Collectors.joining(" "));
  }

  /** The text of an explanation has the doc ID, which is why a confined client gets none. */
  private static JsonNode removeDocIds(JsonNode response) {
    return Json.parseJson(response.toString().replaceAll(" in \\d+\\)", ")"));
  }

  private static JsonNode parseJson(String text) {
    return Json.parseJson(text.replace('\'', '"'));
  }
}
