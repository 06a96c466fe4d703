package wulan.rest.document;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.stream.Stream;
import wulan.api.document.CopyTarget;
import wulan.api.document.DocumentWrite;
import wulan.api.document.SourceFilter;
import wulan.api.query.Query;
import wulan.api.search.Hit;
import wulan.api.search.HitContent;
import wulan.coordinator.search.SearchRequest;
import wulan.coordinator.search.SearchScope;
import wulan.rest.http.Access;
import wulan.rest.http.RestHandler;
import wulan.rest.http.RestRequest;
import wulan.rest.query.JsonOptions;
import wulan.rest.query.QueryParser;
import wulan.rest.search.SearchBodyParser;
import wulan.runtime.WulanException;
import wulan.state.ClusterState;
import wulan.state.ClusterView;
import wulan.state.IndexOptions;
import wulan.state.IndexResolver;

/** Serves {@code _reindex} within this cluster. */
record ReindexHandler(ScrollJobs jobs, ClusterView clusterView) implements RestHandler {
  @Override
  public Action prepareAction(RestRequest request) {
    JsonOptions body = new JsonOptions("reindex", request.getJsonBody());
    SearchRequest search = parseSource(new JsonOptions("source", body.getNode("source")));
    CopyTarget destination =
        parseDestination(
            new JsonOptions("dest", body.getNode("dest")),
            request.getBoolean("require_alias", false));
    request.getAuthorizer().authorizeRequest(Access.READ, search.scope().toIndexExpression());
    request.getAuthorizer().authorizeRequest(Access.WRITE, destination.index());
    Action job =
        jobs.prepareJob(
            request,
            body,
            search,
            () -> hit -> convertHit(destination, hit),
            destination,
            "reindex",
            destination.index());
    return callback -> {
      ClusterState state = clusterView.getState();
      IndexResolver.DocumentTarget target =
          IndexResolver.findWriteTarget(state, destination.index(), null);
      if (target != null
          && IndexResolver.resolveIndices(state, search.scope().indices(), IndexOptions.LENIENT)
              .stream()
              .anyMatch(source -> source == target.index())) {
        throw WulanException.createValidationError(
            "reindex cannot write into an index its reading from ["
                + target.index().metadata().name()
                + "]");
      }
      job.executeAction(callback);
    };
  }

  private static SearchRequest parseSource(JsonOptions source) {
    List<String> indices =
        source.getStrings("index").stream().flatMap(names -> Stream.of(names.split(","))).toList();
    JsonNode query = source.findNode("query");
    JsonNode sourceJson = source.findNode("_source");
    SourceFilter filter =
        sourceJson == null ? SourceFilter.ALL : SourceFilter.parseFilter(sourceJson);
    if (indices.isEmpty() || !filter.enabled()) {
      throw WulanException.createValidationError(
          indices.isEmpty()
              ? "use _all if you really want to copy from all existing indexes"
              : "_source:false is not supported in this context");
    }
    SearchRequest search =
        ScrollJobs.createSearch(
            SearchScope.createScope(indices),
            SearchBodyParser.applySlice(
                query == null ? new Query.MatchAll() : QueryParser.parseQuery(query),
                source.findNode("slice")),
            source.findNode("sort"),
            source.getInt("size", ScrollJobs.DEFAULT_BATCH_SIZE, 1),
            filter);
    source.checkFullyRead();
    return search;
  }

  private static CopyTarget parseDestination(JsonOptions dest, boolean requireAlias) {
    CopyTarget destination =
        new CopyTarget(
            dest.getString("index"),
            dest.getChoice("op_type", "index", "create").equals("create"),
            parseVersionType(dest),
            dest.getString("routing", "keep"),
            requireAlias);
    dest.checkFullyRead();
    if (!destination.routing().matches("(?s)keep|discard|=.+")) {
      throw WulanException.createValidationError(
          "routing must be unset, [keep], [discard] or [=<some new value>]");
    }
    if (destination.createOnly()
        && (destination.versionType() == CopyTarget.VersionType.EXTERNAL
            || destination.versionType() == CopyTarget.VersionType.EXTERNAL_GTE)) {
      throw WulanException.createValidationError(
          "create operations only support internal versioning. use index instead");
    }
    return destination;
  }

  private static CopyTarget.VersionType parseVersionType(JsonOptions dest) {
    if (dest.findNode("version_type") == null) {
      return CopyTarget.VersionType.UNSET;
    }
    return switch (dest.getChoice(
        "version_type", "internal", "external", "external_gt", "external_gte")) {
      case "internal" -> CopyTarget.VersionType.INTERNAL;
      case "external_gte" -> CopyTarget.VersionType.EXTERNAL_GTE;
      default -> CopyTarget.VersionType.EXTERNAL;
    };
  }

  private static DocumentWrite convertHit(CopyTarget destination, Hit hit) {
    HitContent content = requireNonNull(hit.content());
    return destination.createDocumentWrite(
        content.id(),
        content.routing(),
        content.version(),
        content.externalVersion(),
        requireNonNull(content.source()));
  }
}
