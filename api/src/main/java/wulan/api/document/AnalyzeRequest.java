package wulan.api.document;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The body of {@code _analyze}. A tokenizer or filter is a name or an inline definition.
 *
 * @param explain whether to return the tokens after each stage
 * @param attributeNames with {@code explain}, the token attributes to return; empty for all
 */
public record AnalyzeRequest(
    List<String> texts,
    @Nullable String analyzer,
    @Nullable String normalizer,
    @Nullable String field,
    @Nullable JsonNode tokenizer,
    List<JsonNode> charFilters,
    List<JsonNode> tokenFilters,
    boolean explain,
    List<String> attributeNames) {}
