# A field listed with its alias scored once

**Found by** an independent test of the search API. With `title^2` and its alias `name^3`, `most_fields` scored 6 times the field. OpenSearch 3.5 scores 5 times.

**Cause.** Entries were merged by their target field, and their boosts multiplied.

**Fix.** They are merged by name. A pattern that matches a field and its alias still selects it once.

**Cost.** One more clause for each listed alias.

**Test.** `RecordedRequestsTest` with `recorded-edge-cases.json`, which `RecordedValuesDifferentialTest` checks against OpenSearch.
