package wulan.rest.indices;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import wulan.dsl.json.JsonFields;
import wulan.dsl.json.JsonOptions;
import wulan.rest.admin.IndexJson;
import wulan.rest.admin.SettingsJson;
import wulan.runtime.Json;
import wulan.runtime.WulanException;
import wulan.state.index.Template;

/** Converts templates from and to OpenSearch's JSON. */
public final class TemplateJson {
  private TemplateJson() {}

  static Template parseTemplate(Template.Kind kind, String name, ObjectNode body) {
    if (!name.matches("[^_\\p{Lu}\\p{Cntrl} ,#*][^\\p{Lu}\\p{Cntrl} ,#*]{0,254}")) {
      throw new WulanException(
          400,
          "invalid_index_template_exception",
          "template name ["
              + name
              + "] must be lowercase, not start with '_', and contain no space, ',', '#' or '*'");
    }
    JsonOptions options = new JsonOptions("template", body, "x_content_parse_exception");
    boolean isLegacy = kind == Template.Kind.LEGACY;
    boolean isComponent = kind == Template.Kind.COMPONENT;
    List<String> patterns = isComponent ? List.of() : options.getPatterns("index_patterns");
    if (!isComponent && patterns.isEmpty()) {
      throw WulanException.createValidationError("index patterns are missing");
    }
    for (String pattern : patterns) {
      if (pattern.contains(",") || pattern.contains(" ")) {
        throw new WulanException(
            400,
            "invalid_index_template_exception",
            "index pattern ["
                + pattern
                + "] must not contain a ',' or a space; list several patterns in an array");
      }
    }
    JsonOptions content = isLegacy ? options : options.getObject("template");
    ObjectNode annotations = Json.createObject();
    if (options.findNode("version") != null) {
      annotations.put("version", options.getInt("version", 0, Integer.MIN_VALUE));
    }
    if (!isLegacy && options.findNode("_meta") != null) {
      annotations.set("_meta", readObject(options, "_meta"));
    }
    String priorityKey = isLegacy ? "order" : "priority";
    Template template =
        new Template(
            kind,
            name,
            patterns,
            isComponent || options.findNode(priorityKey) == null
                ? null
                : options.getInt(priorityKey, 0, isLegacy ? Integer.MIN_VALUE : 0),
            kind == Template.Kind.INDEX ? options.getStrings("composed_of") : List.of(),
            // A null stays, because it resets the setting of an earlier layer.
            SettingsJson.parseSettings(readObject(content, "settings"), "index."),
            readObject(content, "mappings"),
            readObject(content, "aliases")
                .propertyStream()
                .map(alias -> AliasParser.parseAlias(alias.getKey(), alias.getValue(), List.of()))
                .toList(),
            annotations);
    content.checkFullyRead();
    options.checkFullyRead();
    return template;
  }

  /** Returns the response that lists {@code templates}, which are all of {@code kind}. */
  public static ObjectNode renderTemplates(
      Template.Kind kind, List<Template> templates, boolean flat) {
    ObjectNode json = Json.createObject();
    if (kind == Template.Kind.LEGACY) {
      templates.forEach(template -> json.set(template.name(), renderTemplate(template, flat)));
    } else {
      String key = kind.name().toLowerCase(Locale.ROOT) + "_template";
      ArrayNode entries = json.putArray(key + "s");
      templates.forEach(
          template ->
              entries
                  .addObject()
                  .put("name", template.name())
                  .set(key, renderTemplate(template, flat)));
    }
    return json;
  }

  private static ObjectNode renderTemplate(Template template, boolean flat) {
    ObjectNode content = Json.createObject();
    content.set("settings", SettingsJson.renderSettings(template.settings(), flat));
    content.set("mappings", template.mapping());
    content.set("aliases", IndexJson.renderAliases(template.aliases()));
    ObjectNode json = template.annotations().deepCopy();
    template.patterns().forEach(pattern -> json.withArrayProperty("index_patterns").add(pattern));
    if (template.kind() == Template.Kind.LEGACY) {
      return json.put("order", template.getRank()).setAll(content);
    }
    content.properties().removeIf(section -> section.getValue().isEmpty());
    if (!content.isEmpty() || template.kind() == Template.Kind.COMPONENT) {
      json.set("template", content);
    }
    if (template.kind() == Template.Kind.INDEX) {
      template.componentNames().forEach(json.putArray("composed_of")::add);
    }
    return template.priority() == null ? json : json.put("priority", template.priority());
  }

  private static ObjectNode readObject(JsonOptions options, String key) {
    return JsonFields.requireObject(
        Objects.requireNonNullElseGet(options.findNode(key), Json::createObject), key);
  }
}
