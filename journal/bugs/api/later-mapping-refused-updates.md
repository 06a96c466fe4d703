# A later mapping refused the update of an existing listing

**Found by** independent tests of documents and of the store. After a mapping change, `{"doc": {"status": "sold"}}` was a 400 if the stored document had a value under
a name that had become an alias, an empty key, an array such as `[42, "XL"]` under `dynamic: true`, or a large value that the new field refuses.

**Cause.** The primary found the values to exempt by walking the stored source along the mapping. That walk knew no dynamic fields, and several refusals never
asked for an exemption. A large value was also replaced by a placeholder, which did not equal the stored value.

**Fix.** `StoredValueSet` holds every value of the stored source by path, whatever the mapping is, and every refusal asks it. If the write still fails, a last attempt maps
no field for a stored value. Large values that a field can refuse are read. A copy checks the tokens of a field that was mapped later, and skips a text that fails.
A node of release 0.2.0 cannot index a document with an alias, an invalid key or such a text, so those are accepted only in format version 3.

A hit listed `_ignored` only if some field had `ignore_malformed`. It now does whenever its segment has such a document.

**Cost.** A refused write of an existing document is validated up to three times. A copy analyzes a text twice if its field was added after the index was created and has
synonyms, patterns, shingles or a word delimiter.

**Tests.** `LaterMappingTest` and `ValueRulesTest.updatesLargeValuesThatALaterMappingRefuses`.
