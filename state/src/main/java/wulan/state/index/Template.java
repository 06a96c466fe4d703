package wulan.state.index;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import wulan.runtime.codec.Since;
import wulan.runtime.codec.TypeId;
import wulan.state.settings.Settings;

/**
 * Settings, a mapping and aliases for the indices that are created later; see {@link
 * IndexTemplates}.
 *
 * @param priority the {@code priority} or {@code order}, if it was given
 * @param annotations the {@code version} and {@code _meta}, which are only shown
 */
public record Template(
    Kind kind,
    String name,
    List<String> patterns,
    @Nullable Integer priority,
    List<String> componentNames,
    Settings settings,
    JsonNode mapping,
    List<Alias> aliases,
    JsonNode annotations) {
  /**
   * The API that defines a template: {@code _index_template}, {@code _component_template}, {@code
   * _template} or {@code _search/pipeline}.
   */
  public enum Kind {
    @TypeId(0)
    INDEX,
    @TypeId(1)
    COMPONENT,
    @TypeId(2)
    LEGACY,
    /** Matches no index. Its {@code annotations} are the definition of a search pipeline. */
    @TypeId(3)
    @Since(4)
    SEARCH_PIPELINE;

    /** Returns the key of the template {@code name} in the cluster state. */
    public String toKey(String name) {
      return name() + "/" + name;
    }
  }

  public String getKey() {
    return kind.toKey(name);
  }

  public int getRank() {
    return Objects.requireNonNullElse(priority, 0);
  }
}
