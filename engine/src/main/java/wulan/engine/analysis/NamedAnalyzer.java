package wulan.engine.analysis;

import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.apache.lucene.analysis.Analyzer;

/**
 * An analyzer or normalizer of an index.
 *
 * @param knownIndexable tells, without analyzing a text, that Lucene accepts its tokens: terms are
 *     short, offsets never go backwards, and there is at most one position for each character
 * @param expansionFactor how many times its tokens repeat a character of the text: an upper bound
 *     for a text that is {@code knownIndexable}, and otherwise an estimate
 */
public record NamedAnalyzer(
    String name,
    Analyzer analyzer,
    Predicate<String> knownIndexable,
    int expansionFactor,
    int positionIncrementGap) {}
