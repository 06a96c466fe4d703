package wulan.api.document;

import org.jspecify.annotations.Nullable;

/** One get as a client addresses it. {@code index} is an index or alias name. */
public record DocumentRead(
    String index, String id, @Nullable String routing, boolean includeSource) {}
