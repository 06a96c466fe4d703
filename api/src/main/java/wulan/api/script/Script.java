package wulan.api.script;

import com.fasterxml.jackson.databind.JsonNode;
import org.jspecify.annotations.Nullable;
import wulan.runtime.Json;
import wulan.runtime.codec.Feature;
import wulan.runtime.codec.RecordTrees;

/**
 * The source of a script in Painless, which is compiled where it runs.
 *
 * @param params a JSON object; not to be modified
 */
public record Script(String source, @Nullable JsonNode params) {
  /**
   * Throws a 400 if a script is among the records of {@code request} before the cluster has them.
   */
  public static void checkEnabled(int formatVersion, Object request) {
    if (!Feature.SCRIPTS.isEnabled(formatVersion)
        && RecordTrees.containsRecord(request, Script.class::isInstance)) {
      Feature.SCRIPTS.checkEnabled(formatVersion, "a script");
    }
  }

  /** Estimates the heap of the script, by which it counts towards the size of a write. */
  public long estimateBytes() {
    return source.length() + (params == null ? 0 : Json.estimateBytes(params));
  }

  /** Returns false only if the script certainly does not read {@code _score}. */
  public boolean mayReadScore() {
    return source.contains("_score");
  }
}
