# A script with a field name from `ctx._now` exhausted the mapping (H2)

**Found by** a test that checks clients' histories under faults.

**How it showed.** One update committed 998 mapping changes, and then failed with a 400.

**Cause.** An update that needs a new field waits for the mapping, and its script then runs again. Each run had a later `ctx._now`, and so another new field.

**Fix.** An item keeps the time of its first run. Update scripts have no other input that varies, so a run on the same document gives the same fields.

**Cost.** `ctx._now` can be earlier than the write by the time that the item has waited.

**Test.** `ScriptApiTest.addsOneFieldForANameThatDependsOnTheTime`.
