# A dynamic field undid an explicit mapping

**Found by** an independent test of request histories. `PUT _mapping` of a field and a write with that field, sent within a few
milliseconds, both succeeded, and the explicit parameters were gone in 55 to 59 of 60 tries. No fault was needed.

**Cause.** The primary sent its inferred definitions as an ordinary `PutMappingRequest`. The master merged them over the field that
had been mapped since, and a merge resets every omitted parameter of a leaf.

**Fix.** The request is marked `dynamic`, and `Mapping.addDynamicFields` leaves every existing definition as it is, with its
multi-fields. It refuses a field of another type, and one whose object has become `strict`, `false` or disabled. The primary then
resolves the write again under the newer mapping, as it already did after a conflict.

**Cost.** One component in format version 3. Until an upgrade is finalized the mark is dropped, and the bug remains.

**Tests.** `MetadataComponentTest.dynamicFieldsChangeNoExistingDefinition` and `dynamicFieldsThatTheMappingExcludesAreRefused`, and
`DynamicMappingTest.newFieldsAreSubmittedAsADynamicPatch`.
