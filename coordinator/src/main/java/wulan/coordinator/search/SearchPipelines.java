package wulan.coordinator.search;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import wulan.api.page.Composition;
import wulan.api.page.Fusion;
import wulan.api.page.Hybrid;
import wulan.coordinator.search.routing.SearchTargets;
import wulan.dsl.search.SearchPipelineParser;
import wulan.runtime.WulanException;
import wulan.state.ClusterState;
import wulan.state.index.IndexSettings;
import wulan.state.index.Template;

/** Finds the stored search pipeline of a search. */
public final class SearchPipelines {
  private SearchPipelines() {}

  /**
   * Returns {@code composition} with the fusion of its hybrid query: that of the request, of the
   * pipeline that it names, or of the indices' default pipeline. An undefined pipeline is a 400.
   */
  public static Composition resolvePipeline(
      ClusterState state, SearchTargets targets, Composition composition) {
    Hybrid hybrid = composition.hybrid();
    String name = composition.pipelineName();
    Fusion fusion = hybrid == null ? null : hybrid.fusion();
    if (name != null) {
      fusion = findFusion(state, name);
    } else if (hybrid != null && fusion == null) {
      fusion = findFusion(state, getDefaultName(state, targets));
    }
    if (hybrid == null) {
      return composition;
    }
    fusion = Objects.requireNonNullElse(fusion, Fusion.DEFAULT);
    fusion.checkQueryCount(hybrid.queries().size());
    return composition.withHybrid(new Hybrid(hybrid.queries(), hybrid.depth(), fusion));
  }

  private static @Nullable Fusion findFusion(ClusterState state, String name) {
    if (name.equals(Composition.NO_PIPELINE)) {
      return null;
    }
    Template pipeline = state.templates().get(Template.Kind.SEARCH_PIPELINE.toKey(name));
    if (pipeline == null) {
      throw WulanException.createIllegalArgument("Pipeline " + name + " is not defined");
    }
    return SearchPipelineParser.parsePipeline(pipeline.annotations());
  }

  private static String getDefaultName(ClusterState state, SearchTargets targets) {
    List<String> names =
        targets.indices().stream()
            .map(index -> state.getIndex(index.metadata().uuid()))
            .filter(Objects::nonNull)
            .map(
                index ->
                    IndexSettings.DEFAULT_SEARCH_PIPELINE.getValue(index.metadata().settings()))
            .filter(name -> !name.equals(Composition.NO_PIPELINE))
            .distinct()
            .toList();
    if (names.size() > 1) {
      throw WulanException.createIllegalArgument(
          "the searched indices have different values of [index.search.default_pipeline], %s; select one with [search_pipeline]"
              .formatted(names));
    }
    return names.isEmpty() ? Composition.NO_PIPELINE : names.getFirst();
  }
}
