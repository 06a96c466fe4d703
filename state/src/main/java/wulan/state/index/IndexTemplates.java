package wulan.state.index;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import wulan.runtime.Wildcards;
import wulan.runtime.WulanException;
import wulan.state.ClusterState;
import wulan.state.mapping.MappingLayers;
import wulan.state.settings.Settings;

/**
 * Applies the templates that match a new index: the index template of the highest priority, or else
 * all legacy ones in order.
 */
public final class IndexTemplates {
  private IndexTemplates() {}

  public static List<Template> listTemplates(ClusterState state, Template.Kind kind) {
    return state.templates().values().stream().filter(template -> template.kind() == kind).toList();
  }

  /** Returns {@code request} with what the templates define and it does not. */
  public static CreateIndexRequest applyTemplates(ClusterState state, CreateIndexRequest request) {
    List<Template> matches = listMatches(state, Template.Kind.INDEX, request.name());
    List<Template> layers =
        matches.isEmpty()
            ? listMatches(state, Template.Kind.LEGACY, request.name())
            : listLayers(state, matches.getLast());
    return layers.isEmpty() ? request : mergeLayers(layers, request, false);
  }

  /**
   * Returns the components of {@code template}, followed by itself. A missing component is a 400.
   */
  public static List<Template> listLayers(ClusterState state, Template template) {
    List<Template> layers = new ArrayList<>();
    for (String name : template.componentNames()) {
      Template component = state.templates().get(Template.Kind.COMPONENT.toKey(name));
      if (component == null) {
        throw new WulanException(
            400,
            "invalid_index_template_exception",
            "index template ["
                + template.name()
                + "] specifies component templates ["
                + name
                + "] that do not exist");
      }
      layers.add(component);
    }
    layers.add(template);
    return layers;
  }

  /** Applies the layers of a template that is about to be stored. Conflicting fields are a 400. */
  public static CreateIndexRequest applyLayers(List<Template> layers, CreateIndexRequest request) {
    return mergeLayers(layers, request, true);
  }

  /**
   * Each of {@code layers} overrides the earlier ones, and {@code request} overrides all. Layers
   * that are stored already are never refused for a conflict among themselves.
   */
  private static CreateIndexRequest mergeLayers(
      List<Template> layers, CreateIndexRequest request, boolean refusesLayerConflicts) {
    Settings settings = Settings.EMPTY;

    Map<String, Alias> aliases = new TreeMap<>();
    MappingLayers mapping = new MappingLayers(layers.getLast().kind() != Template.Kind.LEGACY);
    for (Template layer : layers) {
      settings = settings.applyChanges(layer.settings());
      mapping.addLayer(layer.mapping(), refusesLayerConflicts);
      for (Alias alias : layer.aliases()) {
        String name = alias.name().replace("{index}", request.name());
        aliases.put(name, alias.withName(name));
      }
    }
    mapping.addLayer(request.mapping(), true);
    request.aliases().forEach(alias -> aliases.put(alias.name(), alias));
    return new CreateIndexRequest(
        request.uuid(),
        request.name(),
        settings.applyChanges(request.settings()),
        mapping.getMapping(),
        List.copyOf(aliases.values()));
  }

  private static List<Template> listMatches(
      ClusterState state, Template.Kind kind, String indexName) {
    return listTemplates(state, kind).stream()
        .filter(template -> Wildcards.matchesAny(template.patterns(), indexName))
        .sorted(Comparator.comparingInt(Template::getRank))
        .toList();
  }
}
