# Sequence numbers counted the documents that a filtered alias excludes (S15)

**Found by** an independent test of 0.4.0. A confined credential's second hit had the `_doc` value 6 after 5 excluded documents, and 38 after 37.

**Cause.** `_seq_no` counts all writes of a shard. It reached the client as a field, a sort value, the input of `random_score` and a part of a cursor, and a query or a forged cursor could compare it.

**Fix.** A search that names it is a 403 for such a credential. `_doc` sorts by `_id` instead, because the scroll helpers of clients send it by default.
A cursor has no sequence number, since it names its tied hits, and one without those is a 400.

| option | why not |
|---|---|
| Number the alias's documents | The numbers would change between pages. |
| Encrypt the values | It needs a key in the cluster state, and equal documents would still give responses that depend on the excluded ones. |
| Sort `_shard_doc` by `_id` too | It must be unique, and an ID is not across indices and routings. |

**Cost.** A confined client that sends `seq_no_primary_term`, `_shard_doc` or `random_score` on `_seq_no` must change. Its scrolls sort by `_id`, which is slower (not measured). Until an upgrade from 0.4.0 is finalized, a cursor needs its sequence number.

**Tests.** `ConfinedCredentialTest.revealsNoCountOfExcludedDocuments` and `readsNoSequenceNumberButPagesInAnyWay`.
