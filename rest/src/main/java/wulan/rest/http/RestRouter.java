package wulan.rest.http;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import wulan.runtime.Invariants;
import wulan.runtime.WulanException;

/** Maps a method and a path to a handler. Routes are registered before the server starts. */
public final class RestRouter {
  /** A handler with the privilege that it needs on the {@code {index}} of its path. */
  record Route(
      RestHandler handler,
      @Nullable Access access,
      String path,
      List<String> template,
      Runnable precondition,
      @Nullable LeaseGate leaseGate) {}

  private static final class PathNode {
    final Map<String, PathNode> literalChildren = new HashMap<>();
    final Map<String, Route> routesByMethod = new HashMap<>();
    @Nullable PathNode variableChild;
  }

  private static final Route OPTIONS_ROUTE =
      new Route(
          _ -> callback -> callback.onSuccess(RestResponse.ofText(200, "")),
          null,
          "",
          List.of(),
          () -> {},
          null);

  private final PathNode root;
  private final Runnable precondition;
  private final @Nullable LeaseGate leaseGate;

  public RestRouter() {
    this(new PathNode(), () -> {}, null);
  }

  private RestRouter(PathNode root, Runnable precondition, @Nullable LeaseGate leaseGate) {
    this.root = root;
    this.precondition = precondition;
    this.leaseGate = leaseGate;
  }

  /**
   * Returns a view of this router. For each route that is registered through it, {@code check} runs
   * before the handler, and refuses the request by throwing.
   */
  public RestRouter withPrecondition(Runnable check) {
    return new RestRouter(root, check, leaseGate);
  }

  /** Returns a view of this router, whose routes parse a request only once {@code gate} is open. */
  public RestRouter withLeaseGate(LeaseGate gate) {
    return new RestRouter(root, precondition, gate);
  }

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
            node.routesByMethod.put(
                method, new Route(handler, access, path, template, precondition, leaseGate));
        Invariants.checkInvariant(previous == null, "%s %s is registered twice", method, path);
      }
    }
  }

  /** Returns the routes of each handler, such as {@code GET /{index}/_doc/{id}}, in any order. */
  public Collection<Set<String>> listRoutesByHandler() {
    Map<RestHandler, Set<String>> routesByHandler = new HashMap<>();
    collectRoutes(root, routesByHandler);
    return routesByHandler.values();
  }

  private static void collectRoutes(PathNode node, Map<RestHandler, Set<String>> routesByHandler) {
    node.routesByMethod.forEach(
        (method, route) ->
            routesByHandler
                .computeIfAbsent(route.handler(), _ -> new TreeSet<>())
                .add(method + " " + route.path()));
    node.literalChildren.values().forEach(child -> collectRoutes(child, routesByHandler));
    if (node.variableChild != null) {
      collectRoutes(node.variableChild, routesByHandler);
    }
  }

  /** Returns the route of a request and adds its path variables to {@code parameters}. */
  Route findRoute(String method, String rawPath, Map<String, String> parameters) {
    checkNoEmptySegment(method, rawPath);
    List<String> segments = splitPath(rawPath);
    Set<String> allowedMethods = new TreeSet<>();
    Route route = searchRoute(root, method, segments, 0, allowedMethods);
    if (isAbsentEndpoint(method, route, segments)) {
      route = null;
      allowedMethods.clear();
    }
    if (route == null && method.equals("OPTIONS") && !allowedMethods.isEmpty()) {
      return OPTIONS_ROUTE;
    } else if (route == null) {
      String target = "uri [" + rawPath + "] and method [" + method + "]";
      throw allowedMethods.isEmpty()
          ? WulanException.createIllegalArgument("no handler found for " + target)
          : new WulanException(
              405,
              "method_not_allowed_exception",
              "Incorrect HTTP method for " + target + ", allowed: " + allowedMethods);
    }
    for (int i = 0; i < route.template().size(); i++) {
      String variable = route.template().get(i);
      if (variable.startsWith("{")) {
        if (variable.equals("{id}")) {
          checkIdSegment(method, rawPath);
        }
        parameters.put(
            variable.substring(1, variable.length() - 1),
            RequestTarget.decodeSegment(segments.get(i)));
      }
    }
    return route;
  }

  /** Returns whether an endpoint such as {@code GET /_recovery} has been taken for an index. */
  private boolean isAbsentEndpoint(String method, @Nullable Route route, List<String> segments) {
    return !method.equals("PUT")
        && segments.size() == 1
        && (route == null
            ? !root.literalChildren.containsKey(segments.getFirst())
            : route.path().equals("/{index}"))
        && segments.getFirst().startsWith("_")
        && !segments.getFirst().equals("_all");
  }

  /** A list of unset variables, as in {@code /$A,$B/_close}, would otherwise select every index. */
  static void checkIndexList(String rawPath, @Nullable String indexList) {
    if (indexList != null && indexList.startsWith(",") && indexList.split(",").length == 0) {
      throw WulanException.createIllegalArgument(
          "the index list in uri ["
              + rawPath
              + "] has only commas; name the indices, or use [_all]");
    }
  }

  /** Returns the value of the {@code Allow} header for {@code rawPath}. */
  String listAllowedMethods(String rawPath) {
    Set<String> allowedMethods = new TreeSet<>();
    searchRoute(root, "", splitPath(rawPath), 0, allowedMethods);
    return String.join(",", allowedMethods);
  }

  /**
   * An empty segment is usually an unset variable, and skipping it would address another resource.
   * Clients do send an empty list of indices before an endpoint, as in {@code GET //_search}.
   */
  private static void checkNoEmptySegment(String method, String rawPath) {
    boolean hasEmptyIndexList =
        rawPath.startsWith("//_") && !method.equals("DELETE") && !method.equals("PUT");
    if (rawPath.indexOf("//", hasEmptyIndexList ? 1 : 0) >= 0) {
      throw WulanException.createIllegalArgument(
          "uri ["
              + rawPath
              + "] has an empty segment; remove the extra [/], or encode it as [%2F]");
    }
  }

  /** A final slash is ignored, so a write to an ID that ends with one would change another. */
  private static void checkIdSegment(String method, String rawPath) {
    if (!method.equals("GET") && !method.equals("HEAD") && rawPath.endsWith("/")) {
      throw WulanException.createIllegalArgument(
          "the ID in uri [" + rawPath + "] ends with [/]; remove the slash, or encode it as [%2F]");
    }
  }

  private static @Nullable Route searchRoute(
      @Nullable PathNode node,
      String method,
      List<String> segments,
      int depth,
      Set<String> allowedMethods) {
    if (node == null) {
      return null;
    }
    if (depth == segments.size()) {
      Route route = node.routesByMethod.get(method);
      if (route == null) {
        allowedMethods.addAll(node.routesByMethod.keySet());
      }
      return route;
    }

    Route route =
        searchRoute(
            node.literalChildren.get(segments.get(depth)),
            method,
            segments,
            depth + 1,
            allowedMethods);
    return route != null || !allowedMethods.isEmpty()
        ? route
        : searchRoute(node.variableChild, method, segments, depth + 1, allowedMethods);
  }

  private static List<String> splitPath(String path) {
    List<String> segments = new ArrayList<>(4);
    for (int start = 0, end; start < path.length(); start = end + 1) {
      end = path.indexOf('/', start);
      end = end < 0 ? path.length() : end;
      if (end > start) {
        segments.add(path.substring(start, end));
      }
    }
    return segments;
  }
}
