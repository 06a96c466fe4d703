package wulan.master.metadata;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import wulan.master.DeferredRequestException;
import wulan.master.MasterContext;
import wulan.runtime.IndexUuid;
import wulan.runtime.Json;
import wulan.runtime.Unit;
import wulan.runtime.Wildcards;
import wulan.runtime.WulanException;
import wulan.state.ClusterState;
import wulan.state.StateBuilder;
import wulan.state.StateChange;
import wulan.state.admin.MetadataRequest;
import wulan.state.index.CreateIndexRequest;
import wulan.state.index.IndexSettings;
import wulan.state.index.IndexTemplates;
import wulan.state.index.Template;
import wulan.state.settings.Settings;

/**
 * Turns a change of templates into state changes, after checking that they still define valid
 * indices.
 */
public final class TemplateUpdate {
  private static final int MAX_TEMPLATE_COUNT = 1_000;

  private TemplateUpdate() {}

  /** {@code validator} throws a 400 if its request defines an invalid index. */
  static List<StateChange> putTemplate(
      ClusterState state,
      MetadataRequest.PutTemplate request,
      MasterContext context,
      Consumer<CreateIndexRequest> validator) {
    Template template = request.template();
    boolean exists = state.templates().containsKey(template.getKey());
    if (exists && request.createOnly()) {
      throw WulanException.createIllegalArgument(
          "index template [" + template.name() + "] already exists");
    } else if (!exists && state.templates().size() >= MAX_TEMPLATE_COUNT) {
      throw WulanException.createIllegalArgument(
          "a cluster holds at most " + MAX_TEMPLATE_COUNT + " templates and search pipelines");
    } else if (template.kind() == Template.Kind.SEARCH_PIPELINE) {

      return List.of(new StateChange.PutTemplate(template.getKey(), template));
    }
    IndexSettings.REGISTRY.validateSettings(template.settings());
    StateBuilder trial = new StateBuilder(state);
    trial.applyChange(new StateChange.PutTemplate(template.getKey(), template));
    // A component can use the analyzers of another, so it is checked as a part of its index
    // templates.
    List<Template> affected =
        template.kind() == Template.Kind.COMPONENT
            ? listDependents(state, template)
            : List.of(template);
    ClusterState updated = trial.getState();
    Function<Template, Unit> validation =
        dependent -> {
          validator.accept(
              IndexTemplates.applyLayers(
                  IndexTemplates.listLayers(updated, dependent),
                  new CreateIndexRequest(
                      new IndexUuid(request.requestId()),
                      dependent.name(),
                      Settings.EMPTY,
                      Json.createObject(),
                      List.of())));
          return Unit.INSTANCE;
        };
    if (affected.size() <= IndexValidation.MAX_INLINE_INDEX_COUNT) {
      List<Unit> _ = affected.stream().map(validation).toList();
    } else {
      // A change of any template can change the outcome.
      context.computeInBackground(
          List.of(state.templates()),
          _ ->
              affected.stream()
                  .map(
                      dependent ->
                          DeferredRequestException.runWithPreparations(
                              () -> validation.apply(dependent)))
                  .toList());
    }
    if (template.kind() == Template.Kind.INDEX) {
      checkPriority(state, template);
    }
    return trial.getChanges();
  }

  /**
   * Adds the templates of a snapshot to {@code trial}. Throws a 400 if one of them would have no
   * effect, because it overlaps a template that the snapshot lacks and has the same priority.
   */
  public static void restoreTemplates(StateBuilder trial, List<Template> templates) {
    StateBuilder others = new StateBuilder(trial.getState());
    for (Template template : templates) {
      others.applyChange(new StateChange.PutTemplate(template.getKey(), null));
      trial.applyChange(new StateChange.PutTemplate(template.getKey(), template));
    }
    templates.stream()
        .filter(template -> template.kind() == Template.Kind.INDEX)
        .forEach(template -> checkPriority(others.getState(), template));
  }

  static List<StateChange> deleteTemplates(
      ClusterState state, MetadataRequest.DeleteTemplates request) {
    List<StateChange> changes = new ArrayList<>();
    for (Template template : IndexTemplates.listTemplates(state, request.kind())) {
      if (Wildcards.matchesPattern(request.pattern(), template.name())) {
        if (template.kind() == Template.Kind.COMPONENT
            && !listDependents(state, template).isEmpty()) {
          throw WulanException.createIllegalArgument(
              "component template ["
                  + template.name()
                  + "] cannot be removed as it is still in use by index template ["
                  + listDependents(state, template).getFirst().name()
                  + "]");
        }
        changes.add(new StateChange.PutTemplate(template.getKey(), null));
      }
    }
    if (changes.isEmpty() && !request.pattern().equals("*")) {
      throw request.kind() == Template.Kind.SEARCH_PIPELINE
          ? new WulanException(
              404,
              "resource_not_found_exception",
              "pipeline [" + request.pattern() + "] is missing")
          : new WulanException(
              404,
              "index_template_missing_exception",
              "index_template [" + request.pattern() + "] missing");
    }
    return changes;
  }

  private static List<Template> listDependents(ClusterState state, Template component) {
    return IndexTemplates.listTemplates(state, Template.Kind.INDEX).stream()
        .filter(template -> template.componentNames().contains(component.name()))
        .toList();
  }

  private static void checkPriority(ClusterState state, Template template) {
    for (Template other : IndexTemplates.listTemplates(state, Template.Kind.INDEX)) {
      if (!other.name().equals(template.name())
          && other.getRank() == template.getRank()
          && other.patterns().stream()
              .anyMatch(
                  left ->
                      template.patterns().stream()
                          .anyMatch(right -> haveCommonMatch(left, right)))) {
        throw WulanException.createIllegalArgument(
            "index template [%s] has index patterns %s matching patterns from existing template [%s] with the same priority [%d]; use a different priority"
                .formatted(template.name(), template.patterns(), other.name(), template.getRank()));
      }
    }
  }

  /**
   * Two patterns with wildcards match a common name if their prefixes agree and their suffixes
   * agree.
   */
  private static boolean haveCommonMatch(String left, String right) {
    if (!Wildcards.isPattern(left) || !Wildcards.isPattern(right)) {
      return Wildcards.matchesPattern(left, right) || Wildcards.matchesPattern(right, left);
    }
    int suffixLength =
        Math.min(left.length() - left.lastIndexOf('*'), right.length() - right.lastIndexOf('*'))
            - 1;
    return left.regionMatches(0, right, 0, Math.min(left.indexOf('*'), right.indexOf('*')))
        && left.endsWith(right.substring(right.length() - suffixLength));
  }
}
