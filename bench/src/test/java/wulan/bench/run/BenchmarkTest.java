package wulan.bench.run;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import wulan.bench.check.FinalVerifier;
import wulan.bench.http.ClientSettings;
import wulan.bench.http.HttpClient;
import wulan.bench.report.Counter;
import wulan.bench.report.Measurement;
import wulan.bench.report.TextReport;
import wulan.bench.workload.Dataset;
import wulan.bench.workload.ListingGenerator;
import wulan.bench.workload.Traffic;

/** Runs writes and gets against an in-memory document store that mishandles every tenth write. */
class BenchmarkTest {
  private static final ObjectMapper MAPPER = new ObjectMapper();
  private static final Dataset DATASET = new Dataset(1, "test-", 1, 1, 2000);

  private final Map<String, ObjectNode> documents = new HashMap<>();
  private int writeCount;
  private int searchCount;
  private boolean missesFirstProbe;

  @Test
  void acceptsErrorsOfWritesThatWereApplied() throws IOException {
    Measurement measurement = runWithFault(503, true);
    assertThat(measurement.getCount(Counter.UNKNOWN_WRITES)).isPositive();
    assertThat(measurement.getViolationExamples()).isEmpty();
  }

  @Test
  void acceptsErrorsOfWritesThatWereNotApplied() throws IOException {
    Measurement measurement = runWithFault(503, false);
    assertThat(measurement.getCount(Counter.ERRORS))
        .isPositive()
        .isEqualTo(measurement.getCount(Counter.UNKNOWN_WRITES));
    assertThat(measurement.getViolationExamples()).isEmpty();
  }

  @Test
  void countsRejectedWrites() throws IOException {
    Measurement measurement = runWithFault(429, false);
    assertThat(measurement.getCount(Counter.REJECTED)).isEqualTo(writeCount / 10);
    StringWriter report = new StringWriter();
    TextReport.printReport(
        Measurement.mergeJson(List.of(measurement.toJson())).toJson(),
        false,
        new PrintWriter(report));
    assertThat(report.toString()).contains("FAILURES " + writeCount / 10 + " write/429/");
    assertThat(measurement.getViolationExamples()).isEmpty();
  }

  @Test
  void detectsRejectedWritesThatWereApplied() throws IOException {
    assertThat(runWithFault(429, true).getCount(Counter.WRONG_ANSWERS)).isPositive();
  }

  @Test
  void detectsAcknowledgedWritesThatWereLost() throws IOException {
    assertThat(runWithFault(200, false).getCount(Counter.LOST_WRITES)).isPositive();
  }

  @Test
  void detectsAProbeThatMissesAnAcknowledgedWrite() throws IOException {
    missesFirstProbe = true;
    assertThat(runWithFault(200, true).getCount(Counter.STALE_HITS)).isOne();
  }

  private Measurement runWithFault(int faultStatus, boolean appliesFaultyWrite) throws IOException {
    ListingGenerator generator = new ListingGenerator(DATASET);
    for (int id = 0; id < DATASET.getListingsPerIndex(); id++) {
      String source =
          generator.generateLoadedListing(0, id).appendJson(new StringBuilder()).toString();
      documents.put(Integer.toString(id), (ObjectNode) MAPPER.readTree(source));
    }
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 1000);
    server.createContext("/", exchange -> handleRequest(exchange, faultStatus, appliesFaultyWrite));
    server.start();
    ClientSettings clientSettings =
        ClientSettings.createSettings(
            List.of(URI.create("http://127.0.0.1:" + server.getAddress().getPort())));
    try (Benchmark benchmark =
            new Benchmark(
                Benchmark.Settings.createSettings(
                    clientSettings, DATASET, Traffic.parseMix("2:0:1", 1, false)));
        HttpClient client = new HttpClient(clientSettings)) {
      benchmark.getModel().requireImmediateVisibility();
      Measurement measurement =
          benchmark.runSchedule(
              Schedule.createSchedule(400, Duration.ZERO, Duration.ofMillis(500)));
      FinalVerifier verifier =
          new FinalVerifier(client, benchmark.getModel(), measurement::recordViolation);
      verifier.selectSlotBatches(0, 1).forEach(slots -> verifier.verifyListings(0, slots));
      return measurement;
    } finally {
      server.stop(0);
    }
  }

  private void handleRequest(HttpExchange exchange, int faultStatus, boolean appliesFaultyWrite)
      throws IOException {
    String path = exchange.getRequestURI().getPath();
    String id = path.substring(path.lastIndexOf('/') + 1);
    JsonNode body = MAPPER.readTree(exchange.getRequestBody().readAllBytes());
    ObjectNode response = MAPPER.createObjectNode();
    int status = 200;
    if (id.equals("_mget")) {
      ArrayNode answers = response.putArray("docs");
      body.get("ids")
          .forEach(requestedId -> describeDocument(requestedId.asText(), answers.addObject()));
    } else if (id.equals("_search")) {
      ObjectNode hit = response.putObject("hits").putArray("hits").addObject();
      boolean isStale = missesFirstProbe && searchCount++ == 0;
      hit.putObject("_source").put("revision", isStale ? -1 : Integer.MAX_VALUE);
    } else if (exchange.getRequestMethod().equals("GET")) {
      describeDocument(id, response);
    } else {
      boolean isFaulty = ++writeCount % 10 == 0;
      status = isFaulty ? faultStatus : 200;
      if (!isFaulty || appliesFaultyWrite) {
        applyWrite(exchange.getRequestMethod(), id, body);
      }
    }
    exchange.sendResponseHeaders(status, 0);
    exchange.getResponseBody().write(response.toString().getBytes(UTF_8));
    exchange.close();
  }

  private void applyWrite(String method, String id, JsonNode body) {
    switch (method) {
      case "PUT" -> documents.put(id, (ObjectNode) body);
      case "POST" ->
          documents.computeIfPresent(
              id, (_, document) -> document.setAll((ObjectNode) body.get("doc")));
      default -> documents.remove(id);
    }
  }

  private void describeDocument(String id, ObjectNode answer) {
    answer.put("found", documents.containsKey(id));
    if (documents.containsKey(id)) {
      answer.set("_source", documents.get(id));
    }
  }
}
