# An outdated write replaced a document without an external version

**Found by** the test of clients on 0.4.0 (R1), with Spring Data's `@Version`. The guarantees listed it as an assumption.

**How it showed.** Spring Data creates a document without a version. After another client had marked the listing as sold, a `save` of the earlier read made it active again. OpenSearch answers 409.

**Cause.** `VersionPolicy` compared an external version only with the record's external version, and accepted any if it had none. That was chosen for feeds: a feed's first event has the same bytes as the outdated write,
and a feed takes a 409 for success, so a 409 would drop that event silently.

**Fix.** Neither 200 nor 409 is safe, so `VersionPolicy.findAmbiguity` makes it a 400 that names the remedy for both cases. It covers writes, updates and deletes, and tombstones too.
`external_gte` with an equal version is accepted, because both readings then agree. A tombstone with a version marker belongs to a feed, and keeps its rules.

**Cost.** A feed whose versions start at or below the `_version` of listings that were loaded without versions now stops with an error. One more comparison for each write with an external version; not measured.

**What remains.** Once a document has an external version, a later write without one does not raise it. So a feed's next event still replaces such an edit, as the guarantees say.

**Tests.** `AmbiguousVersionTest`, `ExternalVersionTest.firstEventMustExceedTheVersionOfUnversionedWrites`, and the simulator's `DocumentModel`.
