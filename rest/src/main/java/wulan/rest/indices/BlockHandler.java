package wulan.rest.indices;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import wulan.rest.admin.AdminContext;
import wulan.rest.http.RestHandler;
import wulan.rest.http.RestRequest;
import wulan.runtime.Json;
import wulan.runtime.WulanException;
import wulan.state.admin.MetadataRequest;
import wulan.state.index.IndexBlock;
import wulan.state.index.IndexOptions;
import wulan.state.index.IndexState;
import wulan.state.settings.Settings;

/**
 * {@code _close}, {@code _open} and {@code _block/{block}}, each of which changes one {@link
 * IndexBlock}.
 */
public record BlockHandler(AdminContext context, Operation operation) implements RestHandler {
  public enum Operation {
    CLOSE,
    OPEN,
    BLOCK
  }

  @Override
  public Action prepareAction(RestRequest request) {
    IndexBlock block =
        operation == Operation.BLOCK
            ? parseBlock(request.getRequiredString("block"))
            : IndexBlock.CLOSED;
    boolean opens = operation == Operation.OPEN;
    var resolveIndices =
        IndexParameters.parseChangedIndices(
            request, new IndexOptions(false, true, !opens, false, opens));
    // No copy stops or starts, so there is nothing to wait for.
    request.markReadIfEqual("wait_for_active_shards", "0");
    request.markReadIfEqual("wait_for_active_shards", "1");
    Settings changes =
        new Settings(
            new TreeMap<>(Map.of(block.getKey(), Json.parseJson(opens ? "null" : "\"true\""))));
    List<String> changedNames = new ArrayList<>();
    return context.prepareUpdate(
        request,
        state -> {
          IndexParameters.checkDestructive(state, request.getList("index"));
          List<IndexState> indices = resolveIndices.apply(state);
          indices.stream()
              .map(IndexState::metadata)
              .filter(index -> block.isSet(index) == opens)
              .forEach(index -> changedNames.add(index.name()));
          return new MetadataRequest.UpdateIndexSettings(
              context.generateId(),
              IndexParameters.listUuids(indices),
              changes,
              false,
              state.version());
        },
        (acknowledged, callback) ->
            callback.onSuccess(
                AdminContext.createAcknowledgement(
                    acknowledged, renderOutcome(acknowledged, changedNames))));
  }

  private ObjectNode renderOutcome(boolean acknowledged, List<String> changedNames) {
    ObjectNode json =
        Json.createObject()
            .put(
                "shards_acknowledged",
                acknowledged && (operation == Operation.OPEN || !changedNames.isEmpty()));
    if (operation == Operation.CLOSE) {
      ObjectNode indices = json.putObject("indices");
      changedNames.forEach(name -> indices.putObject(name).put("closed", true));
    } else if (operation == Operation.BLOCK) {
      ArrayNode indices = json.putArray("indices");
      changedNames.forEach(name -> indices.addObject().put("name", name).put("blocked", true));
    }
    return json;
  }

  private static IndexBlock parseBlock(String name) {
    return Arrays.stream(IndexBlock.values())
        .filter(block -> block.getKey().equals(IndexBlock.KEY_PREFIX + name))
        .findFirst()
        .orElseThrow(
            () ->
                WulanException.createIllegalArgument(
                    "[block] must be one of [write, read_only, read], but was [" + name + "]"));
  }
}
