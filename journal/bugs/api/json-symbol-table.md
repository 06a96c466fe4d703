# Whether JSON parsed depended on earlier parses (V101, V108, V110, L18)

**Found by** a review of what the code assumes about Jackson, and by a test of the limits.

**How it showed.** About 800 keys such as `price_by_size_100x170x120` made a node exit at every start, made acknowledged documents unsearchable, or got a 400 (V101). Long names of refused
requests stayed on the heap until the node exited (V108). A reply with a name of 60,000 characters was dropped, and its search was repeated until the timeout (V110). No script could edit a
document with a string of 21 million characters (L18).

**Cause.** One mapper served requests, messages and stored data, with Jackson's default limits. Its factory keeps the names of all parses in one symbol table, which throws when too many
collide and which bounds their number but not their bytes.

**Fix.** `BoundedJsonFactory` makes a collision no error, and replaces its table after 512 KB of new names. It learns of those from `validateNameLength`, which Jackson calls only for a name
that the table lacks. `Json.MAPPER` has no limit below what it can write; clients' input goes through `REQUEST_MAPPER` or `ENVELOPE_MAPPER`. An undecodable reply, direct or relayed, fails its call with a 500.

**Options.** Without `CANONICALIZE_FIELD_NAMES`, Jackson parses bytes through a `Reader` and reports no byte offsets, which updates need. A limit of 1,000 bytes for names would refuse
documents that 0.4.0 accepts. For L18, enforcing the limit on skipped strings would need an exemption for stored ones, and such a string costs nothing.

**Cost.** Names are no longer interned, and each new name adds to one atomic counter. A body of 31 members took 9.2 to 9.3 µs to parse instead of 8.9 to 9.2, in three alternating runs. Colliding names are looked up linearly, among at most 8,192.

**Tests.** `JsonTest`, `TransportTest.failsTheCallOfAnUndecodableReplyWithAnInternalError`.
