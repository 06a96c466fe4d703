# A radius search missed vectors (F5)

**Found by** a tester of release 0.4.0, with 2 used components of 1,024.

**Cause.** The search skipped a vector whose estimate was 6 standard deviations short, which assumes independent errors. Unused components all have one sign bit and one rounding error, so theirs add up.

**Fix.** A radius search skips only by a bound that follows from the Cauchy-Schwarz inequality. The query's quantization has a level at 0, so unused components have no error in a search for `k` either.

**Cost.** A wide radius scores every vector. See [Declared preconditions](../../decisions/declared-preconditions.md).

**Test.** `KnnExactnessTest.findsEveryVectorWithinARadiusIfFewComponentsAreUsed`.
