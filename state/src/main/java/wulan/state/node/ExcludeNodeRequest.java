package wulan.state.node;

import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import wulan.runtime.codec.TypeId;
import wulan.state.ClusterState;
import wulan.state.MasterRequest;
import wulan.state.StateChange;
import wulan.state.settings.ClusterSettings;
import wulan.state.settings.Settings;

/**
 * Adds a node's name to {@link ClusterSettings#EXCLUDED_NAMES} or removes it, and keeps the names
 * that concurrent requests have added.
 */
@TypeId(28421)
public record ExcludeNodeRequest(String nodeName, boolean excluded) implements MasterRequest {
  /** Changes the transient value if there is one, because it hides the persistent one. */
  public StateChange computeChange(ClusterState state) {
    String key = ClusterSettings.EXCLUDED_NAMES.key();
    Set<String> names = new TreeSet<>(ClusterSettings.EXCLUDED_NAMES.getValue(state));
    names.remove(nodeName);
    if (excluded) {
      names.add(nodeName);
    }
    Settings change =
        new Settings(
            new TreeMap<>(
                Map.of(
                    key,
                    names.isEmpty()
                        ? NullNode.getInstance()
                        : TextNode.valueOf(String.join(",", names)))));
    boolean transientScope = state.transientSettings().values().containsKey(key);
    return new StateChange.PutSettings(
        state.persistentSettings().applyChanges(transientScope ? Settings.EMPTY : change),
        state.transientSettings().applyChanges(transientScope ? change : Settings.EMPTY));
  }
}
