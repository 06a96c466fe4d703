package wulan.state;

import com.fasterxml.jackson.databind.JsonNode;
import org.jspecify.annotations.Nullable;

/** An alias of one index. {@code filter} is a query in JSON form. */
public record Alias(
    String name,
    @Nullable JsonNode filter,
    @Nullable String indexRouting,
    @Nullable String searchRouting,
    @Nullable Boolean writeIndex) {}
