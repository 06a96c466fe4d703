# Client libraries repeated a partly applied job

**Found by** an independent tester. An update by query with `price += 10` failed midway with a 503, the JavaScript client repeated it, and 255 of 400 listings were raised twice. The call reported one success. Release 0.4.0 has it too.

**Cause.** The response had the highest status of the job's failures. The earlier fix for a stopping node's 408 had missed this second source of a status that libraries repeat.

**Fix.** A started job that ends with a 429 or a status above 500 is answered with a 424, as is a start that no master confirms. Its `failures` keep their statuses.
A first version kept the 503 if the job had counted no write. That was wrong, because the counts lack a batch that timed out after it was applied.

**Cost.** A client that handles such a 503 must handle the 424 too.

**Test.** `DurableJobTest.answersAPartlyAppliedJobWithAStatusThatClientsDoNotRepeat`.
