package wulan.state.settings;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;
import wulan.runtime.Invariants;
import wulan.runtime.Json;
import wulan.runtime.Problems;
import wulan.runtime.Units;
import wulan.runtime.WildcardLimits;
import wulan.runtime.Wildcards;
import wulan.runtime.WulanException;

/** The known settings of one scope. Filled during class initialization, and then read-only. */
public final class SettingRegistry {
  private final NavigableMap<String, Setting<?>> settingsByKey = new TreeMap<>();

  public <T> Setting<T> registerSetting(Setting<T> setting) {
    Invariants.checkInvariant(
        settingsByKey.put(setting.key(), setting) == null,
        "setting %s is registered twice",
        setting.key());
    return setting;
  }

  /** Returns the definition of {@code key}, or throws a 400 that names it. */
  public Setting<?> getSetting(String key) {
    Map.Entry<String, Setting<?>> entry = settingsByKey.floorEntry(key);
    if (entry != null
        && (entry.getKey().endsWith(".")
            ? key.startsWith(entry.getKey()) && !key.endsWith(".")
            : key.equals(entry.getKey()))) {
      return entry.getValue();
    }
    throw new WulanException(
        400,
        "settings_exception",
        "unknown setting [" + key + "]; docs/reference/settings.md lists the supported settings");
  }

  /** Throws a 400 that names each unknown key and invalid value. A null value is a removal. */
  public void validateSettings(Settings settings) {
    validateStoredSettings(settings);
    validateNewValues(settings);
  }

  /**
   * Throws a 400 for the first time value or list of patterns that is valid only as a stored one.
   */
  public void validateNewValues(Settings settings) {
    WildcardLimits.checkList("settings", settings.values().keySet());
    settings
        .values()
        .forEach(
            (key, value) -> {
              Setting<?> setting = settingsByKey.get(key);
              if (value.isTextual() && setting != null && setting.duration()) {
                Units.parseNanos(key, value.asText());
              } else if (setting != null && setting.getValue(Settings.EMPTY) instanceof List<?>) {
                WildcardLimits.checkList(key, settings.getCommaSeparatedList(key));
              }
            });
  }

  /** As {@link #validateSettings}, for settings that can come from a stored template. */
  public void validateStoredSettings(Settings settings) {
    Problems problems = new Problems();
    selectValidSettings(settings, problems);
    problems.throwIfAny();
  }

  /** Returns the valid ones of {@code settings}, and adds the others to {@code problems}. */
  public Settings selectValidSettings(Settings settings, Problems problems) {
    SortedMap<String, JsonNode> valid = new TreeMap<>(settings.values());
    valid
        .entrySet()
        .removeIf(
            entry -> !problems.runCheck(() -> validateValue(entry.getKey(), entry.getValue())));
    return new Settings(valid);
  }

  private void validateValue(String key, JsonNode value) {
    if (!value.isNull()) {
      requireNonNull(getSetting(key).parser().apply(value));
    } else if (!Wildcards.isPattern(key)) {
      getSetting(key);
    }
  }

  /** Returns the default of each setting that {@code settings} does not set. */
  public Settings listDefaults(Settings settings) {
    SortedMap<String, JsonNode> defaults = new TreeMap<>();
    settingsByKey.forEach(
        (key, setting) -> {
          if (!key.endsWith(".") && !settings.values().containsKey(key)) {
            defaults.put(
                key,
                setting.getValue(Settings.EMPTY) instanceof List<?> elements
                    ? Json.MAPPER.valueToTree(elements)
                    : TextNode.valueOf(setting.defaultText()));
          }
        });
    return new Settings(defaults);
  }
}
