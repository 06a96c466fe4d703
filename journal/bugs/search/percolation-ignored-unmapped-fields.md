# A percolation ignored the unmapped fields of a listing (UA3)

**Found by** the tester of the analysis fixes. `bike AND NOT sold` on all fields alerted a buyer to a listing with `status: sold`, if the index of saved searches did not map `status`.
So did `NOT status:sold` that 0.4.0 had stored.

**Cause.** Saved searches were compiled for the index's mapping, but a write of the listing would have extended it.

**Fix.** `PercolateQuery` compiles them for the mapping after that write. The signatures of that mapping select the saved searches that depend on all fields.
[Each listing has its own mapping](listings-shared-their-dynamic-types.md).

**Cost.** A listing with an unmapped field builds a schema, and runs every saved search that has a field pattern, no field or an `analyzer`. Not measured. `dynamic: false` avoids both.

**Test.** `PercolatorTest.searchesTheDynamicFieldsOfAListing`.
