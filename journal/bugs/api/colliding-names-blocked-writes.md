# Colliding member names blocked a shard's writes

**Found by** the test of the fixes of 0.5.0 (UM4).

**How it showed.** A document with 80,000 colliding keys took 30 s.

**Cause.** Without `FAIL_ON_SYMBOL_HASH_OVERFLOW`, Jackson searches thousands of colliding names linearly for each name.

**Fix.** An input over 16 KB gets its own table, which is replaced at 128 collisions, and so is the shared one. That sets a final field by reflection. Disabling canonicalization selects a parser without byte offsets, and the parser of UTF-8 does not support Jackson's placeholder table.

**Cost.** A long input creates a factory and decodes each distinct name once (not measured).

**Tests.** `JsonTest.boundsTheLinearSearchOfCollidingKeys`.
