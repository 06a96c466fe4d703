# One derived codec for messages and stored values

**Problem.** The design has well over a hundred message and stored types. Hand-written serializers
repeat each type three times and are where field-order defects come from.

**Options.**

| option | for | against |
|---|---|---|
| hand-written `write`/`read` | fastest | about 15 lines a type, written by everyone |
| Jackson with Smile or CBOR | a library | field names on the wire; the 300-byte delta and the 1 MB state leave no room for them |
| Protocol Buffers | schema evolution | a second type system beside the sealed records that the state machines switch over |
| codecs derived from record declarations | no code for each type; varints; sealed types | a field added to a stored record changes the format |

Only the last was built; the others were rejected on paper. `RecordCodec` reflects once for each class
and then used method handles, which [generated classes](generated-codecs.md) have replaced. Subtype tags are hashes of names and not ordinals, so adding a subtype
does not renumber the others. A class can supply a `CODEC` field where a profile asks for it.

The cost of the choice is that a stored record cannot change silently. The data-directory fixture test
fails when one does, and the format version then has to rise, with a migration.

The simulated network passes every message through its codec, so an unencodable type fails in a unit
test and not on a real cluster.
