package wulan.dsl.query;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Map;

/**
 * What a search has read for one item of {@code more_like_this}.
 *
 * @param source applies to every index that is not in {@code sourcesByIndex}; empty if missing
 * @param sourcesByIndex the sources that apply only to the index that they were read from
 */
public record LikedDocument(ObjectNode source, Map<String, ObjectNode> sourcesByIndex) {}
