# The wait for the state lease extended a write's timeout

**Found by** an independent test of the search fixes.

**How it showed.** By reading: a write could wait almost its whole `timeout` for the lease, and then the whole of it again for its shard.

**Cause.** `LeaseGate` waits before the request is parsed, and the write's timeout started afterwards.

**Fix.** A document or bulk write gets the remainder of its timeout.

**Cost.** None expected; not measured.

**Test.** `WriteParametersTest`.
