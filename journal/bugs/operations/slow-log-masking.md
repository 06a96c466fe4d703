# The slow-query log printed values

**Found by** a code review, and an independent test of security.

**How it showed.** A searched word that equalled a field's name was logged, and so were the names of aggregations and filters, which applications build from users' input.
One index with `include_values` disclosed the values of a search of several.

**Cause.** The mask looked at a value without its key, and never at keys.

**Fix.** A value stays only below a key that takes field names. Names that the client chooses become numbers, and `include_values` must hold for every index.

**Cost.** The log no longer shows the names of aggregations.

**Test.** `ObservabilityTest`, in its test of slow searches.
