# Parallel slices with `version_type` omitted edited documents

**Found by** an independent test of clients' procedures. Eight slices with `version_type: external` omitted 1 or 2 of 2,000 listings that a feed edited meanwhile.

**Cause.** One slice wrote the version marker of a later version than another had read. Only a reindex without `version_type` ignored markers.

**Fix.** Markers refuse only clients' writes.

**Cost.** A reindex from an outdated index restores an excluded document with any `version_type`.

That cost has [since been removed](outdated-copy-replaced-a-marker.md).

**Test.** `PartialReindexTest.acceptsAnOlderCopyOfTheIndexOfTheMarker`.
