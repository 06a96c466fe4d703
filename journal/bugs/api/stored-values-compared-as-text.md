# Stored values were compared and printed by the wrong text

**Found by** an independent test of documents.

| symptom | cause | fix |
|---|---|---|
| With `coerce: false`, `"5000"` overwrote a stored `5000`, and was not indexed | The exemption of stored values compared scalars without their JSON type | An indexed value matches only with the same type, keys and enclosing arrays |
| Under a strict mapping, a stored array that was sent again with other whitespace was a 400 | Arrays and objects were compared by their bytes | They are compared as trees. A value that is not indexed also matches with dotted keys, or with `1.5` for `1.50` |
| `stored_fields` returned the keyword `1.50` as `"1.5"` | The number was printed from a double | The reader keeps the literal |

**Cost.** A write that is refused at first walks the stored source once more.

**Tests.** `LaterMappingTest`, `StoredFieldsTest` and `StoredValuesTest`.
