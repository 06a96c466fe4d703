# One request deleted every index

**Found by** the list of 0.4.0's records (R49).

**How it showed.** With default settings, `DELETE /*` and `DELETE /_all` succeeded.

**Cause.** `action.destructive_requires_name` was false by default, as in OpenSearch. Making it true would also refuse `DELETE /test-*`, which programs use.

**Fix.** While the setting has no value, `IndexParameters.checkDeletion` refuses an expression with `_all` or only asterisks, unless it has an exclusion. `remove_index` has the same rule. The setting stays a boolean, so that a node of 0.4.0 can parse every value.

**Cost.** A test suite that cleans up with `DELETE /*` must set it to `false`.

**Test.** `DestructiveRequestTest.deletesEveryIndexOnlyIfTheSettingIsExplicitlyFalse`.
