package wulan.coordinator.document;

import java.util.Map;
import wulan.api.document.RequestAuthorization;
import wulan.api.document.WriteOptions;
import wulan.coordinator.admission.Permit;
import wulan.runtime.Failure;

/**
 * What all rounds of one client request share.
 *
 * @param imported whether the request is an import, which yields to other requests
 * @param creationFailures by name, why each index that is still missing was not created
 */
record ClientWrite(
    WriteOptions options,
    long deadlineNanos,
    boolean imported,
    Permit permit,
    RequestAuthorization authorization,
    Map<String, Failure> creationFailures) {}
