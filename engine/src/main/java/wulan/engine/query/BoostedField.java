package wulan.engine.query;

import java.util.Set;
import wulan.engine.document.SchemaField;

/**
 * A field that a multi-field query searches.
 *
 * @param requestedPatterns the names and patterns in the request that selected this field and the
 *     others of its clause; empty for the default fields
 */
record BoostedField(SchemaField field, float boost, Set<String> requestedPatterns) {}
