package wulan.rest.ui;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import wulan.rest.admin.AdminContext;
import wulan.rest.http.Access;
import wulan.rest.http.RestHandler;
import wulan.rest.http.RestResponse;
import wulan.rest.http.RestRouter;

/** The status page at {@code /_ui}: its static files and its two data endpoints. */
public final class StatusPageRoutes {
  private static final List<String> ASSET_NAMES =
      List.of(
          "style.css",
          "icon.svg",
          "main.js",
          "model.js",
          "dom.js",
          "nodes.js",
          "shard-layout.js",
          "shard-map.js",
          "latency.js",
          "recoveries.js",
          "unassigned.js");

  private StatusPageRoutes() {}

  /** Registers the routes, and the handler by which other nodes read this node's state version. */
  public static void registerRoutes(RestRouter router, AdminContext context) {
    registerAsset(router, "/_ui", "index.html");
    ASSET_NAMES.forEach(name -> registerAsset(router, "/_ui/" + name, name));
    StatusCollector collector = new StatusCollector(context);
    router.registerRoute(
        "GET",
        Access.MONITOR,
        RestHandler.markDiagnostic(_ -> collector::sendStatus),
        "/_ui/status");
    router.registerRoute(
        "GET",
        Access.MONITOR,
        RestHandler.markDiagnostic(_ -> collector::sendShardMap),
        "/_ui/shards");
  }

  private static void registerAsset(RestRouter router, String path, String name) {
    RestResponse response = new RestResponse.RawBody(200, getContentType(name), readAsset(name));
    router.registerRoute(
        "GET",
        Access.MONITOR,
        RestHandler.markDiagnostic(_ -> callback -> callback.onSuccess(response)),
        path);
  }

  private static String getContentType(String name) {
    return switch (name.substring(name.lastIndexOf('.') + 1)) {
      case "js" -> "text/javascript; charset=UTF-8";
      case "css" -> "text/css; charset=UTF-8";
      case "svg" -> "image/svg+xml";
      default -> "text/html; charset=UTF-8";
    };
  }

  private static byte[] readAsset(String name) {
    try (InputStream input =
        Objects.requireNonNull(StatusPageRoutes.class.getResourceAsStream(name), name)) {
      return input.readAllBytes();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
