package wulan.engine.store.segment;

import wulan.engine.store.value.ValueReference;
import wulan.engineapi.source.OmittedValue;

/**
 * A large value of a record.
 *
 * @param omitted its position in the head, and its digest
 * @param seqNo every version of the document from this operation to the record has the value
 */
public record StoredValue(OmittedValue omitted, ValueReference reference, long seqNo) {}
