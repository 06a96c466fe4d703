# A live reindex inferred another type for a dynamic field

**Found by** an independent tester. Clients wrote `weight: 1.5` and `weight: 2`, and then edited the first listing. After the swap the field was a `long`, and `weight > 1.2` missed that listing.

**Cause.** The job copies records in the order of their latest writes, shard by shard, and the destination mapped the field from the first value that it got.

**Fix.** The master adapts the dynamic patch of a destination that is being filled (`InheritedTypes`). It lists the definitions that the destination's own templates and detection give the field for each kind of value, and takes the one with the source's type.
Without such a one, an integer for a fractional field becomes the definition of a fraction. A detection that the destination turns on explicitly wins over a string of the source. An ordinary reindex still infers as OpenSearch does.

**What failed.** The first fix copied the source's definition if it looked inferred and both indices had equal rules. A second tester showed that it missed the types of templates. It also undid a repair, if the source had got the corrected rule after the field.
Refusing the swap was rejected, because it would come after hours of copying.

**Cost.** A dynamic patch of such a destination is copied once on the master. A `long` of the source no longer becomes a `float` by chance; map the field to change it.

**Test.** `LiveReindexTest.keepsTheTypeOfADynamicFieldIfTheDestinationCanInferIt` has the cases of both testers, whose three scripts pass.
