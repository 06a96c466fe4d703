# A live reindex inferred another type for a dynamic field

**Found by** an independent tester. Clients wrote `weight: 1.5` and `weight: 2`, and then edited the first listing. After the swap the field was a `long`, and `weight > 1.2` missed that listing.

**Cause.** The job copies records in the order of their latest writes, shard by shard, and the destination mapped the field from the first value that it got.

**Fix.** The master adapts the dynamic patch of a destination that is being filled (`InheritedTypes`). For each index it lists the definitions that its templates and detection give the field, by the kind of value.
If the lists are equal and have the source's definition, the field gets that. Otherwise the operator has changed a rule, and only an integer for a fractional field becomes the definition of a fraction. An ordinary reindex still infers as OpenSearch does.

**What failed.** Each of two earlier versions was broken by a new tester.

1. Copying a definition that looked inferred missed the types of templates. It also undid a repair, if the source had got the corrected rule after the field.
2. Taking any type that the destination could infer ignored its changed rules, because the built-in defaults are nearly always available.

Refusing the swap was rejected, because it would come after hours of copying.

**One case cannot be decided.** If both indices have `numeric_detection`, a `text` field can come from a first value such as `B12`, or from a time before that parameter. The mapping keeps no history of it, so the field stays `text`, which loses no value. Release 0.4.0 took the type of the first copied value.

**Cost.** A dynamic patch of such a destination is copied once on the master. A `long` of the source no longer becomes a `float` by chance; map the field to change it.

**Tests.** `LiveReindexTest.keepsTheTypeOfADynamicFieldUnlessItsRulesChange` and `keepsNoTypeThatTheCommonRulesCannotGive` have the cases of all three testers.
