package wulan.rest.job;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import wulan.api.document.SourceFilter;
import wulan.api.query.Query;
import wulan.api.script.Script;
import wulan.api.write.CopyRules;
import wulan.coordinator.search.SearchScope;
import wulan.dsl.json.JsonOptions;
import wulan.dsl.query.QueryParser;
import wulan.dsl.search.SearchBodyParser;
import wulan.jobs.JobAction;
import wulan.jobs.JobParameters;
import wulan.jobs.JobService;
import wulan.rest.http.Access;
import wulan.rest.http.Authorizer;
import wulan.rest.http.RestHandler;
import wulan.rest.http.RestRequest;
import wulan.runtime.WildcardLimits;
import wulan.runtime.WulanException;

/** Serves {@code _reindex} within this cluster. */
record ReindexHandler(JobService jobs) implements RestHandler {
  @Override
  public Action prepareAction(RestRequest request) {
    JsonOptions body = new JsonOptions("reindex", request.getJsonBody());
    JsonOptions source = new JsonOptions("source", body.getNode("source"));
    SearchScope scope = parseScope(source);
    JobAction.Copy copy =
        parseDestination(
            new JsonOptions("dest", body.getNode("dest")),
            parseSourceFilter(source),
            request.getBoolean("require_alias", false),
            JobRequestParser.findScript(body));
    String alias = body.findString("swap_alias");
    JsonNode query = JobRequestParser.findQuery(source);
    JobRequestParser parser = new JobRequestParser(request, body);
    JobParameters parameters =
        parser.parseParameters(
            alias == null
                ? copy
                : new JobAction.Mirror(copy.destination(), copy.sourceFilter(), alias),
            scope,
            SearchBodyParser.applySlice(
                query == null ? Query.MATCH_ALL : QueryParser.parseQuery(query),
                source.findNode("slice")),
            source.findNode("sort"),
            source.getInt("size", JobRequestParser.DEFAULT_BATCH_SIZE, 1));
    source.checkFullyRead();
    Authorizer authorizer = request.getAuthorizer();
    request.setAuditDetail("copy " + scope.toIndexExpression() + " to " + copy.destination());
    authorizer.authorizeRequest(Access.READ, scope.toIndexExpression());
    authorizer.authorizeRequest(Access.WRITE, copy.destination());
    if (alias != null) {
      authorizer.authorizeRequest(
          Access.ADMIN_OF_INDICES,
          String.join(",", scope.toIndexExpression(), copy.destination(), alias));
      checkSwapParameters(parameters, copy);
    }
    return parser.prepareStart(jobs, parameters);
  }

  /** The destination of a swap must end up with exactly the documents of the source. */
  private static void checkSwapParameters(JobParameters parameters, JobAction.Copy copy) {
    Map<String, Boolean> usedByName = new LinkedHashMap<>();
    usedByName.put("query or slice", !(parameters.query() instanceof Query.MatchAll));
    usedByName.put("sort", !parameters.sort().isEmpty());
    usedByName.put("max_docs", parameters.maxDocumentCount() != Long.MAX_VALUE);
    usedByName.put("slices", parameters.sliceCount() > 1);
    usedByName.put("conflicts", parameters.proceedsOnConflict());
    usedByName.put("op_type", copy.createOnly());
    usedByName.put("version_type", copy.versionType() != JobAction.VersionType.UNSET);
    usedByName.put("routing", !copy.routing().equals("keep"));
    usedByName.put("deletes", copy.deletes() == CopyRules.Deletes.IGNORE);
    usedByName.put("require_alias", copy.requireAlias());
    usedByName.put("script", copy.script() != null);
    usedByName.forEach(
        (name, used) -> {
          if (used) {
            throw WulanException.createValidationError(
                "[swap_alias] copies every document with its versions and routing, so it cannot be combined with ["
                    + name
                    + "]");
          }
        });
  }

  private static SearchScope parseScope(JsonOptions source) {
    List<String> indices =
        source.getTexts("index").stream().flatMap(names -> Stream.of(names.split(","))).toList();
    if (indices.isEmpty()) {
      throw WulanException.createValidationError(
          "use _all if you really want to copy from all existing indexes");
    }
    return SearchScope.createScope(WildcardLimits.checkList("index", indices));
  }

  private static SourceFilter parseSourceFilter(JsonOptions source) {
    JsonNode json = source.findNode("_source");
    SourceFilter filter = json == null ? SourceFilter.ALL : SourceFilter.parseFilter(json);
    if (!filter.enabled()) {
      throw WulanException.createValidationError("_source:false is not supported in this context");
    }
    return filter;
  }

  private static JobAction.Copy parseDestination(
      JsonOptions dest, SourceFilter sourceFilter, boolean requireAlias, @Nullable Script script) {
    JobAction.Copy copy =
        new JobAction.Copy(
            dest.getString("index"),
            sourceFilter,
            dest.getChoice("op_type", "index", "create").equals("create"),
            parseVersionType(dest),
            dest.getString("routing", "keep"),
            requireAlias,
            parseDeletes(dest),
            script);
    dest.checkFullyRead();
    if (!copy.routing().matches("(?s)keep|discard|=.+")) {
      throw WulanException.createValidationError(
          "routing must be unset, [keep], [discard] or [=<some new value>]");
    }
    if (copy.createOnly()
        && (copy.versionType() == JobAction.VersionType.EXTERNAL
            || copy.versionType() == JobAction.VersionType.EXTERNAL_GTE)) {
      throw WulanException.createValidationError(
          "create operations only support internal versioning. use index instead");
    }
    return copy;
  }

  private static CopyRules.@Nullable Deletes parseDeletes(JsonOptions dest) {
    if (dest.findNode("deletes") == null) {
      return null;
    }
    return dest.getChoice("deletes", "apply", "ignore").equals("apply")
        ? CopyRules.Deletes.APPLY
        : CopyRules.Deletes.IGNORE;
  }

  private static JobAction.VersionType parseVersionType(JsonOptions dest) {
    if (dest.findNode("version_type") == null) {
      return JobAction.VersionType.UNSET;
    }
    return switch (dest.getChoice(
        "version_type", "internal", "external", "external_gt", "external_gte")) {
      // The high-level Java client sends this value unless its caller chooses another.
      case "internal" -> JobAction.VersionType.UNSET;
      case "external_gte" -> JobAction.VersionType.EXTERNAL_GTE;
      default -> JobAction.VersionType.EXTERNAL;
    };
  }
}
