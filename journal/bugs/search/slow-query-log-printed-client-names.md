# The slow-query log printed the client's names (S17)

**Found by** an independent test of 0.4.0. The keys of `params` held telephone numbers.

**Cause.** The lists of masked keys lacked the features of 0.4.0.

**Fix.** `params` and percolated documents are masked whole. The names of script fields and suggesters, and the paths in an `order`, become numbers.

**Cost.** None.

**Test.** `ObservabilityTest`.
