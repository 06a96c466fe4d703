package wulan.repository;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URLDecoder;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import software.amazon.awssdk.auth.credentials.AnonymousCredentialsProvider;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.utils.Md5Utils;

/**
 * The requests of {@link S3BlobStore} on one bucket, served by one thread on the loopback address.
 * It requires {@code Content-MD5} on each upload and deletion.
 */
final class MemoryS3Server implements AutoCloseable {
  static final String BUCKET = "backups";

  private final SortedMap<String, byte[]> objects = new TreeMap<>();
  private final HttpServer server;
  private final S3Client client;

  /** Whether each ranged response ends in the middle of its body. */
  volatile boolean truncatesBodies;

  /** Whether one byte of each request body is inverted before the server reads it. */
  volatile boolean corruptsBodies;

  /** How many of the next requests get a closed connection instead of a response. */
  final AtomicInteger droppedRequestCount = new AtomicInteger();

  MemoryS3Server() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    server.createContext("/" + BUCKET, this::handleRequest);
    server.start();
    client =
        S3BlobStore.createClientBuilder()
            .credentialsProvider(AnonymousCredentialsProvider.create())
            .region(Region.US_EAST_1)
            .endpointOverride(URI.create("http://127.0.0.1:" + server.getAddress().getPort()))
            .forcePathStyle(true)
            .build();
  }

  S3BlobStore openStore() {
    return new S3BlobStore(client, BUCKET, "base/");
  }

  @Override
  public void close() {
    client.close();
    server.stop(0);
  }

  private void handleRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      String key = exchange.getRequestURI().getPath().replaceFirst("^/" + BUCKET + "/?", "");
      byte[] body = exchange.getRequestBody().readAllBytes();
      if (droppedRequestCount.getAndUpdate(count -> Math.max(0, count - 1)) > 0) {
        return;
      }
      if (corruptsBodies && body.length > 0) {
        body[0] ^= -1;
      }
      String digest = exchange.getRequestHeaders().getFirst("Content-MD5");
      if (!exchange.getRequestMethod().equals("GET")
          && !Md5Utils.md5AsBase64(body).equals(digest)) {
        String code = digest == null ? "MissingContentMD5" : "BadDigest";
        sendXml(exchange, 400, "<Error><Code>" + code + "</Code></Error>");
        return;
      }
      switch (exchange.getRequestMethod()) {
        case "PUT" -> putObject(exchange, key, body);
        case "POST" -> {
          Pattern.compile("<Key>(.*?)</Key>")
              .matcher(new String(body, UTF_8))
              .results()
              .forEach(match -> objects.remove(match.group(1)));
          sendXml(exchange, 200, "<DeleteResult/>");
        }
        default -> {
          if (key.isEmpty()) {
            listObjects(exchange);
          } else {
            getObject(exchange, key);
          }
        }
      }
    }
  }

  private void putObject(HttpExchange exchange, String key, byte[] body) throws IOException {
    String expectedTag = exchange.getRequestHeaders().getFirst("If-Match");
    if (objects.containsKey(key)
        ? exchange.getRequestHeaders().containsKey("If-None-Match")
            || (expectedTag != null && !expectedTag.equals(computeTag(key)))
        : expectedTag != null) {
      sendXml(exchange, 412, "<Error><Code>PreconditionFailed</Code></Error>");
    } else {
      objects.put(key, body);
      exchange.sendResponseHeaders(200, -1);
    }
  }

  private void getObject(HttpExchange exchange, String key) throws IOException {
    byte[] bytes = objects.get(key);
    if (bytes == null) {
      sendXml(exchange, 404, "<Error><Code>NoSuchKey</Code></Error>");
      return;
    }
    String range = exchange.getRequestHeaders().getFirst("Range");
    if (range != null) {
      String[] parts = range.split("[=-]");
      int end = Math.min(bytes.length, Integer.parseInt(parts[2]) + 1);
      if (Integer.parseInt(parts[1]) >= end) {
        sendXml(exchange, 416, "<Error><Code>InvalidRange</Code></Error>");
        return;
      }
      bytes = Arrays.copyOfRange(bytes, Integer.parseInt(parts[1]), end);
    }
    exchange.getResponseHeaders().set("ETag", computeTag(key));
    exchange.sendResponseHeaders(range == null ? 200 : 206, bytes.length == 0 ? -1 : bytes.length);
    exchange.getResponseBody().write(bytes, 0, truncatesBodies ? bytes.length / 2 : bytes.length);
    exchange.getResponseBody().flush();
  }

  private void listObjects(HttpExchange exchange) throws IOException {
    Map<String, String> query = new HashMap<>();
    for (String parameter : exchange.getRequestURI().getRawQuery().split("&")) {
      String[] parts = parameter.split("=", 2);
      query.put(parts[0], URLDecoder.decode(parts[1], UTF_8));
    }
    String prefix = query.get("prefix");
    String delimiter = query.get("delimiter");
    sendXml(
        exchange,
        200,
        objects.keySet().stream()
            .filter(key -> key.startsWith(prefix))
            .filter(key -> delimiter == null || key.indexOf(delimiter, prefix.length()) < 0)
            .map(
                key ->
                    "<Contents><Key>%s</Key><Size>%d</Size></Contents>"
                        .formatted(key, objects.get(key).length))
            .collect(Collectors.joining("", "<ListBucketResult>", "</ListBucketResult>")));
  }

  private String computeTag(String key) {
    return "\"" + Arrays.hashCode(objects.get(key)) + "\"";
  }

  private static void sendXml(HttpExchange exchange, int status, String xml) throws IOException {
    byte[] bytes = xml.getBytes(UTF_8);
    exchange.sendResponseHeaders(status, bytes.length);
    exchange.getResponseBody().write(bytes);
  }
}
