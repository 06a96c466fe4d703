package wulan.server.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;
import wulan.server.launcher.NodeClient;

/** The connection options of the {@code wulan admin} commands, and requests that must succeed. */
final class AdminClient {
  private static final Duration TIMEOUT = Duration.ofSeconds(90);

  @Option(
      names = "--url",
      paramLabel = "URL",
      showDefaultValue = Visibility.ALWAYS,
      description =
          "Any node. A secured cluster also needs WULAN_CREDENTIAL=NAME:SECRET in the environment.")
  private String url = "http://127.0.0.1:9200";

  @Option(
      names = "--ca-certificate",
      paramLabel = "FILE",
      description = "The cluster's ca.pem, for an https URL.")
  private @Nullable Path caCertificate;

  private @Nullable NodeClient client;

  JsonNode sendRequest(String method, String path, @Nullable JsonNode body)
      throws IOException, InterruptedException {
    if (!url.matches("https?://.+")) {
      throw new IllegalArgumentException(
          "--url must start with http:// or https://, but was " + url);
    }
    if (client == null) {
      client = new NodeClient(caCertificate);
    }
    NodeClient.Response response =
        client.sendRequest(method, url.replaceAll("/+$", "") + path, body, TIMEOUT);
    if (response.status() >= 300) {
      throw new IOException(
          "status "
              + response.status()
              + ": "
              + response.body().path("error").path("reason").asText(response.body().toString())
              + (response.status() == 401 ? "; set WULAN_CREDENTIAL to NAME:SECRET" : ""));
    }
    return response.body();
  }

  static String encodeSegment(String text) {
    return URLEncoder.encode(text, UTF_8).replace("+", "%20");
  }
}
