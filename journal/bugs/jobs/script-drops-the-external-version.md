# A script that wrote no document dropped the external version

**How it showed.** A review of the places in which a script's decision bypasses a version policy found three, and requests confirmed each. In the first two, a sold listing returned.

| request | result |
|---|---|
| A scripted upsert with version 5 deletes or skips a missing document. | It stored nothing, so the late event 4 created the listing. |
| A reindex's script skips or deletes a source document of version 5. | The destination got no marker or tombstone with that version, and accepted event 4. A `query` that excludes the document leaves a marker. |
| A reindex's script deletes an ID that has version 9 in the destination. | The delete was unconditional, also with `version_type: external`. |

**Cause.** `OperationBuilder` handled `noop` and `delete` before the version policies, as a return without a write and as a client's delete.

| option | verdict |
|---|---|
| Convert the script's delete into a delete of the source, with `dest.deletes: apply` | That deletes a document without an external version only if a reindex has copied it, whereas OpenSearch always deletes it. |
| **Let the delete replace the action that the policy has accepted** | Chosen. It has the copy's conflicts and stamp. |
| **Merge a skipped document as one that the query excludes** | Chosen. It also carries the deletes of the ID's former routings. The marker is an operation that counts as a no-op, so the cursor has the new outcome `EXCLUDED`. |
| Report the upsert's tombstone as `not_found`, as for a delete | That is a 404, which clients raise as an exception for an update. The result is `deleted`. |

**Tests.** `ScriptApiTest.scriptedUpsertThatCreatesNoDocumentStoresItsExternalVersion` and `reindexKeepsTheExternalVersionsOfDocumentsThatItsScriptOmits`.
