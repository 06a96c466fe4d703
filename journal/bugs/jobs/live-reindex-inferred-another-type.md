# A live reindex inferred another type for a dynamic field

**Found by** an independent tester. Clients wrote `weight: 1.5` and `weight: 2`, and then edited the first listing. After the swap the field was a `long`, and `weight > 1.2` missed that listing.

**Cause.** The job copies records in the order of their latest writes, shard by shard, and the destination mapped the field from the first value that it got.

**Fix.** The master adapts the dynamic patch of a destination that is being filled (`InheritedTypes`). If both indices infer by the same rules, and the source's definition is one that inference gives, the field gets that definition.
Otherwise only a `long` is widened to the source's fractional type, unless a dynamic template names `long`. Copying every definition was rejected: leaving a field out is a way to change it, and the destination can lack its analyzers.
Refusing the swap was rejected too, because it would come after hours of copying. An ordinary reindex still infers as OpenSearch does.

**Cost.** A dynamic patch of such a destination is copied once on the master. A `long` of the source no longer becomes a `float` by chance; map the field to change it.

**Test.** `LiveReindexTest.keepsTheTypeOfADynamicField` fails in all five cases without the fix. The tester's script passes.
