# A copy refused the repetition of its last event

**Found by** an independent test of the fix for [repeated events](../replication/repeated-events.md), which had caused it.

**How it showed.** After `_reindex` with `version_type: external`, repeating a document's last event with `external_gte` was a 409 on the copy and a 200 on the source.

**Cause.** That mode did not carry the flag which says that no unversioned write has followed the event.

**Fix.** Its condition carries the flag, as the other modes do.

**Cost.** One droppable component in format version 3.

**Test.** `WriteByQueryTest.copyWithExternalVersionsAcceptsARepetitionOfItsLastEvent`.
