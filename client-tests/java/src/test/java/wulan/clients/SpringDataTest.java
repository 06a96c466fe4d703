package wulan.clients;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.opensearch.client.RestHighLevelClient;
import org.opensearch.data.client.orhlc.OpenSearchRestTemplate;
import org.springframework.data.annotation.Id;
import org.springframework.data.domain.PageRequest;
import org.springframework.data.domain.Sort;
import org.springframework.data.elasticsearch.annotations.DateFormat;
import org.springframework.data.elasticsearch.annotations.Document;
import org.springframework.data.elasticsearch.annotations.Field;
import org.springframework.data.elasticsearch.annotations.FieldType;
import org.springframework.data.elasticsearch.core.SearchHit;
import org.springframework.data.elasticsearch.core.query.Query;
import org.springframework.data.elasticsearch.repository.ElasticsearchRepository;
import org.springframework.data.elasticsearch.repository.support.ElasticsearchRepositoryFactory;

/** Runs a repository of Spring Data OpenSearch, with its defaults, against {@code WULAN_URL}. */
class SpringDataTest {
  @Document(indexName = "spring-data")
  record Listing(
      @Id String id,
      @Field(type = FieldType.Text) String title,
      @Field(type = FieldType.Long) long price,
      @Field(type = FieldType.Date, format = DateFormat.date_time) Instant listed) {}

  interface Listings extends ElasticsearchRepository<Listing, String> {
    List<Listing> findByTitleAndPriceLessThan(String title, long price);

    long deleteByPriceGreaterThan(long price);
  }

  @Test
  void createsItsIndexAndSavesFindsAndDeletes() throws Exception {
    try (RestHighLevelClient client = HighLevelClientTest.createClient()) {
      OpenSearchRestTemplate template = new OpenSearchRestTemplate(client);
      Listings listings =
          new ElasticsearchRepositoryFactory(template).getRepository(Listings.class);
      List<Listing> saved =
          IntStream.range(0, 10)
              .mapToObj(
                  price ->
                      new Listing("" + price, "sepeda lipat", price, Instant.ofEpochSecond(price)))
              .toList();

      listings.saveAll(saved);

      assertThat(listings.findById("3")).contains(saved.get(3));
      assertThat(listings.findAllById(List.of("1", "2"))).hasSize(2);
      assertThat(listings.findByTitleAndPriceLessThan("sepeda", 2))
          .containsExactlyInAnyOrderElementsOf(saved.subList(0, 2));
      assertThat(listings.findAll(PageRequest.of(1, 4, Sort.by("price"))))
          .containsExactlyElementsOf(saved.subList(4, 8));
      assertThat(
              listings.searchSimilar(
                  saved.getFirst(), new String[] {"title"}, PageRequest.of(0, 1)))
          .isEmpty();
      Query pagedQuery = Query.findAll().setPageable(PageRequest.of(0, 3, Sort.by("price")));
      try (Stream<SearchHit<Listing>> hits =
          template.searchForStream(pagedQuery, Listing.class).stream()) {
        assertThat(hits.map(SearchHit::getContent)).containsExactlyElementsOf(saved);
      }
      for (long seconds : List.of(60L, 100L)) {
        String id =
            template.openPointInTime(
                template.getIndexCoordinatesFor(Listing.class), Duration.ofSeconds(seconds));
        assertThat(template.closePointInTime(id)).isTrue();
      }
      assertThat(listings.deleteByPriceGreaterThan(7)).isEqualTo(2);
      listings.deleteById("0");
      assertThat(listings.count()).isEqualTo(7);
      listings.deleteAll();
      assertThat(listings.count()).isZero();
      assertThat(template.indexOps(Listing.class).delete()).isTrue();
    }
  }
}
