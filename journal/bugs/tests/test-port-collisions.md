# Tests could lose their ports

**Found by** a test run on a shared machine, in which `SecurityTest` once timed out while its cluster started. Its logs were not kept, so the cause of that
run is unknown. A code review found two defects that give this symptom.

**Cause.** A port was only probed, and a node bound it seconds later, so another test JVM could choose it too. The ports also counted up without a bound from
as high as 31,900, into the range from which outgoing connections take theirs.

**Fix.** A test JVM reserves a block of ports by listening on its first one, and all blocks are below 32,000. A start that times out quotes the nodes' logs.

**Not changed.** `ClusterFixtureTest` needs ports 18300 to 18304 and 18800 to 18804, because its fixtures store the nodes' addresses, and at other addresses it would
test moved nodes instead of an upgrade. No other test uses them, they are not ephemeral, and a file lock serializes concurrent runs.

**Tests.** `PortAllocatorTest`. There is no cost.
