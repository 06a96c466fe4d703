# The simulator expected a full request table to keep all its entries

**Found by** a run of 50,000 seeds. In one, a write of the final probe had an unknown outcome in a green cluster.

**Cause.** The test was wrong. Eight nodes wrote to a shard whose request table had eight entries, and the first use of a connection after a restart reset it.
A full table evicts an eighth, so it had forgotten the first write when its retry arrived. An unknown outcome is then the only true answer. The probe already opened
the connections first for a table with fewer entries than writes, but overlooked that eviction.

**Fix.** It also does so when both numbers are equal. The probe still allows no failed request.
