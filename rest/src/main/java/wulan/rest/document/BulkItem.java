package wulan.rest.document;

import org.jspecify.annotations.Nullable;
import wulan.api.document.DocumentWrite;
import wulan.runtime.Failure;

/**
 * One parsed item of a bulk request: either a write, or the failure that made it invalid.
 *
 * @param lineNumber the item's last line in the request body, from 1
 */
record BulkItem(
    WriteSpec spec, int lineNumber, @Nullable DocumentWrite write, @Nullable Failure failure) {}
