package wulan.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A change feed with external versions, and the listings that it must lead to. Thread-safe. */
final class ListingFeed {
  /** One event; a negative {@code price} deletes the listing. */
  record Event(int id, long version, int price) {
    String toBulkItem() {
      String target = "{'_id':'%d','version':%d,'version_type':'external'}".formatted(id, version);
      return price < 0
          ? "{'delete':" + target + "}\n"
          : "{'index':%s}\n{'price':%d,'city':'Kota Bogor'}\n".formatted(target, price);
    }
  }

  private final Random random = new Random(1);
  private final List<Event> latestEvents = new ArrayList<>();

  ListingFeed(int listingCount) {
    IntStream.range(0, listingCount).forEach(id -> latestEvents.add(new Event(id, 1, id)));
  }

  /** Sends {@code events} through one node, and expects that no item fails. */
  static void sendBulk(TestCluster cluster, int nodeIndex, String index, List<Event> events) {
    assertThat(sendEvents(cluster, nodeIndex, index, events)).isSubsetOf("200", "201", "404");
  }

  /** Returns the status of each event. */
  static List<String> sendEvents(
      TestCluster cluster, int nodeIndex, String index, List<Event> events) {
    String body =
        events.stream().map(Event::toBulkItem).collect(Collectors.joining()).replace('\'', '"');
    return cluster
        .sendOk(nodeIndex, "POST", "/" + index + "/_bulk", body)
        .findValuesAsText("status");
  }

  synchronized void loadListings(TestCluster cluster, String index) {
    sendBulk(cluster, 0, index, latestEvents);
  }

  synchronized List<Event> drawEvents(int count) {
    List<Event> events = new ArrayList<>();
    for (int id : random.ints(count, 0, latestEvents.size()).toArray()) {
      events.add(
          new Event(
              id,
              latestEvents.get(id).version() + 1,
              random.nextInt(4) == 0 ? -1 : random.nextInt(1000)));
      latestEvents.set(id, events.getLast());
    }
    return events;
  }

  synchronized int countLiveListings() {
    return (int) latestEvents.stream().filter(event -> event.price() >= 0).count();
  }

  /** Expects exactly the live listings, and a conflict for the repetition of every last event. */
  synchronized void checkListings(TestCluster cluster, String index) {
    Map<Integer, Integer> prices = new TreeMap<>();
    cluster
        .sendOk("GET", "/" + index + "/_search?size=10000", null)
        .at("/hits/hits")
        .forEach(hit -> prices.put(hit.path("_id").asInt(), hit.at("/_source/price").asInt()));
    assertThat(prices)
        .isEqualTo(
            latestEvents.stream()
                .filter(event -> event.price() >= 0)
                .collect(Collectors.toMap(Event::id, Event::price)));
    assertThat(sendEvents(cluster, 0, index, latestEvents)).containsOnly("409");
  }
}
