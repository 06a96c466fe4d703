package wulan.rest.http;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import wulan.runtime.Invariants;
import wulan.runtime.WulanException;

/** Maps a method and a path to a handler. Routes are registered before the server starts. */
public final class RestRouter {
  /** A handler with the privilege that it needs on the {@code {index}} of its path. */
  record Route(RestHandler handler, @Nullable Access access, String path, List<String> template) {}

  private static final class PathNode {
    final Map<String, PathNode> literalChildren = new HashMap<>();
    final Map<String, Route> routesByMethod = new TreeMap<>();
    @Nullable PathNode variableChild;
  }

  private final PathNode root = new PathNode();

  /**
   * Registers {@code handler} for each of the comma-separated {@code methods} on each of {@code
   * paths}, such as {@code /{index}/_doc/{id}}. The client needs {@code access} to {@code {index}},
   * or to all indices if the path has none. With a null {@code access}, any authenticated client is
   * admitted, and the handler calls the request's {@link Authorizer} for each index that it
   * touches.
   */
  public void registerRoute(
      String methods, @Nullable Access access, RestHandler handler, String... paths) {
    for (String path : paths) {
      List<String> template = splitPath(path);
      PathNode node = root;
      for (String segment : template) {
        if (!segment.startsWith("{")) {
          node = node.literalChildren.computeIfAbsent(segment, _ -> new PathNode());
        } else {
          node.variableChild = Objects.requireNonNullElseGet(node.variableChild, PathNode::new);
          node = node.variableChild;
        }
      }
      for (String method : methods.split(",")) {
        Route previous =
            node.routesByMethod.put(method, new Route(handler, access, path, template));
        Invariants.checkInvariant(previous == null, "%s %s is registered twice", method, path);
      }
    }
  }

  /** Returns the route of a request and adds its path variables to {@code parameters}. */
  Route findRoute(String method, String rawPath, Map<String, String> parameters) {
    List<String> segments = splitPath(rawPath);
    Set<String> allowedMethods = new TreeSet<>();
    Route route = searchRoute(root, method, segments, allowedMethods);
    if (route == null) {
      String target = "uri [" + rawPath + "] and method [" + method + "]";
      throw allowedMethods.isEmpty()
          ? WulanException.createIllegalArgument("no handler found for " + target)
          : new WulanException(
              405,
              "method_not_allowed_exception",
              "Incorrect HTTP method for " + target + ", allowed: " + allowedMethods);
    }
    for (int i = 0; i < segments.size(); i++) {
      String variable = route.template().get(i);
      if (variable.startsWith("{")) {
        if (variable.equals("{id}")) {
          checkIdSegment(method, rawPath, segments.get(i));
        }
        parameters.put(
            variable.substring(1, variable.length() - 1),
            RequestTarget.decodeSegment(segments.get(i)));
      }
    }
    return route;
  }

  /** Empty segments are ignored, so an ID that starts or ends with a slash would name another. */
  private static void checkIdSegment(String method, String rawPath, String id) {
    boolean read = method.equals("GET") || method.equals("HEAD");
    if (!read && (rawPath.endsWith("/") || rawPath.endsWith("//" + id))) {
      throw WulanException.createIllegalArgument(
          "the ID in uri ["
              + rawPath
              + "] starts or ends with [/]; remove the slash, or encode it as [%2F]");
    }
  }

  private static @Nullable Route searchRoute(
      @Nullable PathNode node, String method, List<String> segments, Set<String> allowedMethods) {
    if (node == null) {
      return null;
    }
    if (segments.isEmpty()) {
      Route route = node.routesByMethod.get(method);
      if (route == null) {
        allowedMethods.addAll(node.routesByMethod.keySet());
      }
      return route;
    }
    List<String> remaining = segments.subList(1, segments.size());
    Route route =
        searchRoute(
            node.literalChildren.get(segments.getFirst()), method, remaining, allowedMethods);
    return route != null || !allowedMethods.isEmpty()
        ? route
        : searchRoute(node.variableChild, method, remaining, allowedMethods);
  }

  private static List<String> splitPath(String path) {
    List<String> segments = new ArrayList<>(Arrays.asList(path.split("/")));
    segments.removeIf(String::isEmpty);
    return segments;
  }
}
