# The index analyzer of a `search_as_you_type` field could change (F3, O4)

**Found by** two testers of 0.4.0. A settings update changed an analyzer that only such a field used. Searches missed earlier listings, and a copy that replayed its log diverged.

**Cause.** `IndexSettingsUpdate` compared the JSON `type` with `"text"`.

**Fix.** It reads the parsed mapping, with a `switch` over `FieldType` that has no `default`, so a new type does not compile until it is classified. A variant has the rule of its base type.

**Cost.** None. **Test.** `AnalysisUpdateTest`.
