package wulan.engine.analysis;

import com.fasterxml.jackson.databind.JsonNode;
import org.apache.lucene.analysis.Analyzer;

/**
 * An analyzer or normalizer of an index.
 *
 * @param definition the analyzer's definition with those of its components; equal definitions
 *     produce equal tokens
 * @param alwaysIndexable whether Lucene accepts its tokens for every text: terms are short, offsets
 *     never go backwards, and there is at most one position for each character
 */
public record NamedAnalyzer(
    String name,
    Analyzer analyzer,
    JsonNode definition,
    boolean alwaysIndexable,
    int positionIncrementGap) {}
