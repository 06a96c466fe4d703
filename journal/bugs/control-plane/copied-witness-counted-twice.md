# A copied data directory let a third node answer stale searches

**Found by** a scripted simulation, with 3 of 3 seeds. Data nodes P and R held a shard, and G held none. G was cut off for 15 s. Then R and G were cut off together,
and a copy of G's directory joined at a new address. A write was acknowledged, and 40 s later R returned the old version with no failed shard.

**Cause.** Both sides of the lease named a data node by its ID alone. The master counted the copy's reports toward its half of the data nodes, while R counted the original's
replies toward its majority. The two sets then had no common process.

**Fix.** A grantor is a node ID at one address (`Grantor`), for replies and reports alike. A copy at another address counts for nothing in the groups that list the original.
Only a clean shutdown or an operator's confirmation passes the membership to the new address.

**A second path.** The first version of the fix still failed when the copy was then wiped, which is what the refusal message of a copy advises. The master forgets a node
automatically once another one has joined at its address, and a forgotten grantor counts as stopped. But only the copy had stopped. The master now keeps
such a node while any group lists it at another address. The exhaustive model did not find this, because it has no `forget`.

**Tests.** `LeaseRuleScenarioTest.copyOfAWitnessDoesNotReportForTheOriginal` has both paths. The original history, in
`originalOfACopiedDirectoryRenewsNoLeaseOfAThirdNode`, no longer depends on this rule, because G is replaced as a witness during the 15 s.

**Not fixed** until an upgrade from 0.3.0 is finalized: a state of format version 3 does not record the earlier address.
