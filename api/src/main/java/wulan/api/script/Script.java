package wulan.api.script;

import com.fasterxml.jackson.databind.JsonNode;
import org.jspecify.annotations.Nullable;
import wulan.runtime.Json;

/**
 * The source of a script in Painless, which is compiled where it runs.
 *
 * @param params a JSON object; not to be modified
 */
public record Script(String source, @Nullable JsonNode params) {

  /** Estimates the heap of the script, by which it counts towards the size of a write. */
  public long estimateBytes() {
    return source.length() + (params == null ? 0 : Json.estimateBytes(params));
  }

  /** Returns false only if the script certainly does not read {@code _score}. */
  public boolean mayReadScore() {
    return source.contains("_score");
  }
}
