package wulan.rest.indices;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import wulan.dsl.json.JsonFields;
import wulan.rest.admin.AdminContext;
import wulan.rest.admin.CopyView;
import wulan.rest.admin.SettingsJson;
import wulan.rest.http.Access;
import wulan.rest.http.RestHandler;
import wulan.rest.http.RestRequest;
import wulan.runtime.Callback;
import wulan.runtime.IndexUuid;
import wulan.runtime.Json;
import wulan.runtime.Nanos;
import wulan.runtime.WulanException;
import wulan.state.ClusterState;
import wulan.state.index.Alias;
import wulan.state.index.CreateIndexRequest;
import wulan.state.index.IndexNames;
import wulan.state.index.IndexSettings;
import wulan.state.index.IndexState;
import wulan.state.index.IndexTemplates;
import wulan.state.settings.Settings;

/** {@code PUT /{index}}. */
public record CreateIndexHandler(AdminContext context) implements RestHandler {
  /** How long the response waits for assigned replicas beyond {@code wait_for_active_shards}. */
  private static final long REPLICA_WAIT_NANOS = Nanos.ofSeconds(2);

  @Override
  public Action prepareAction(RestRequest request) {
    String name = request.getRequiredString("index");
    IndexNames.validateIndexName(name);
    ObjectNode body = request.getJsonBody();
    JsonFields.checkKeys(body, "create index", List.of("settings", "mappings", "aliases"));
    Settings settings = SettingsJson.parseSettings(body.path("settings"), "index.");
    ObjectNode mapping = JsonFields.requireObject(body.path("mappings"), "mappings");
    List<Alias> aliases = new ArrayList<>();
    for (var alias : JsonFields.requireObject(body.path("aliases"), "aliases").properties()) {
      request.getAuthorizer().authorizeRequest(Access.ADMIN, alias.getKey());
      aliases.add(AliasParser.parseAlias(alias.getKey(), alias.getValue(), List.of()));
    }
    boolean requiresAll = "all".equals(request.getString("wait_for_active_shards"));
    int requiredCount =
        requiresAll ? Integer.MAX_VALUE : request.getInt("wait_for_active_shards", 1);
    long timeoutNanos = AdminContext.parseTimeout(request);
    try {
      request.getAuthorizer().authorizeRequest(Access.ADMIN, name);
    } catch (WulanException refusal) {
      // A feed's sink first creates its index, and continues only if it learns that the index
      // exists.
      return context.prepareAction(
          request,
          (state, callback) -> {
            IndexNames.checkNotExisting(state, name);
            callback.onFailure(refusal);
          });
    }
    return context.prepareUpdate(
        request,
        state -> {
          CreateIndexRequest creation =
              new CreateIndexRequest(
                  new IndexUuid(context.generateId()), name, settings, mapping, aliases);
          if (!requiresAll) {
            checkRequiredCopyCount(
                requiredCount, IndexTemplates.applyTemplates(state, creation).settings());
          }
          return creation;
        },
        (acknowledged, callback) ->
            awaitCopies(
                request,
                name,
                requiredCount,
                timeoutNanos,
                started ->
                    callback.onSuccess(
                        AdminContext.createAcknowledgement(
                            acknowledged,
                            Json.createObject()
                                .put("shards_acknowledged", acknowledged && started)
                                .put("index", name)))));
  }

  private void awaitCopies(
      RestRequest request,
      String name,
      int requiredCount,
      long timeoutNanos,
      Consumer<Boolean> respond) {
    Predicate<List<CopyView>> hasRequiredCopies =
        copies ->
            requiredCount == 0
                || (copies.getFirst().isActive()
                    && copies.stream().filter(CopyView::isActive).count()
                        >= Math.min(requiredCount, copies.size()));
    Predicate<List<CopyView>> isSettled =
        copies ->
            requiredCount == 0
                || copies.stream().noneMatch(copy -> copy.state() == CopyView.State.INITIALIZING);
    AdminContext.awaitUnlessCancelled(
        request,
        timeoutNanos,
        (nanos, done) ->
            context
                .clusterView()
                .awaitState(state -> matchAllShards(state, name, hasRequiredCopies), nanos, done),
        Callback.createCallback(
            _ ->
                context
                    .clusterView()
                    .awaitState(
                        state -> matchAllShards(state, name, isSettled),
                        Math.min(timeoutNanos, REPLICA_WAIT_NANOS),
                        Callback.createCallback(
                            _ -> respond.accept(true), _ -> respond.accept(true))),
            _ -> respond.accept(false)));
  }

  private static boolean matchAllShards(
      ClusterState state, String name, Predicate<List<CopyView>> condition) {
    IndexState index = state.getIndex(name);
    return index == null
        || IntStream.range(0, index.shards().size())
            .allMatch(number -> condition.test(CopyView.listCopies(state, index, number)));
  }

  private static void checkRequiredCopyCount(int requiredCount, Settings settings) {
    int copyCount = 1 + IndexSettings.REPLICA_COUNT.getValue(Settings.EMPTY.applyChanges(settings));
    if (requiredCount < 0 || requiredCount > copyCount) {
      throw WulanException.createIllegalArgument(
          "invalid wait_for_active_shards[%s]: must be from 0 to the number of shard copies [%s]"
              .formatted(requiredCount, copyCount));
    }
  }
}
