# A version marker ignored edits, and replaced a delete's version

**Found by** an independent test of the [version markers](filtered-reindex.md).

**How it showed.** A listing was sold by an update without a version, and a reindex excluded it. The destination then accepted its last event again, so the
listing returned. And a marker on a deleted ID made a later reindex of any lower version a 409.

**Cause.** A marker was encoded in the two versions of a tombstone. They had no room for the edit, nor for the version of an earlier delete.

**Fix.** A tombstone has the marker as a component of its own: the external version, and whether an edit followed it. A copy merges the delete and the marker separately.
Turning the tombstone into a plain marker was rejected, because a later reindex would then restore a version from before the delete.

**Cost.** One byte in each logged operation, in format version 3.

**Tests.** `PartialReindexTest`, from `refusesTheLastEventOfAnEditedDocument` on.
