# A repeated event undid a later write

Independent tests of clients and of client histories found this.

**How it showed.** A feed with `external_gte` delivered its last event again after a `_delete_by_query`, and the listing was active
again. After an unversioned update, each repetition of an event also raised `_version`.

**Cause.** An equal external version was always accepted. A document did not record whether its last write had carried that version:
`_version` is above the external version both after a later unversioned write and after an event that followed one.

**Fix.** An operation has a flag for the second case. An equal version is accepted only if the flag is set or both versions are equal,
and it then keeps `_version`. A comparison of sources needs no flag, but refuses a correction under the same version, which is what
`external_gte` is for. A `_reindex` with `external_gte` still overwrites, because operators restore deleted documents with it.

**Cost.** The flag needs format version 3. It takes one byte in the WAL, and the sign of the version in a store's record. Without it,
the repetition of an event that followed an unversioned write is a 409.

**Tests.** `ExternalVersionTest.repeatedEventUndoesNoLaterWrite` and `eventAboveUnversionedWritesCanBeRepeatedAfterFailover`, the
simulator's `DocumentModel`, and `ShardStoreContract` for the flag.
