# An index that expensive searches saturated was not always split

**Found by** an independent tester, on real processes. Under 250 script searches a second, an index stayed on four nodes in two of three runs, while 83 and 98% were refused.

**Cause.** Two, both found by reading. A node's median latency included the searches that it had sent, so coordinators without a copy raised the typical latency with which the index's nodes are compared.
And a node reported no median below 20 searches in 2 s, which a node that is saturated by expensive ones does not complete.

**Fix.** A sent search only counts as traffic. Fewer searches have a median if they took 2 s together.

**Cost.** Slow links alone no longer postpone regrouping, and one search of over 2 s on an otherwise idle node marks it as overloaded for 30 s.

**Test.** `TrafficMonitorTest.reportsAMedianOfManySearchesOrOfFewThatFillTheWindow` and `sentSearchesCountAsTrafficButNotInTheMedian`.
The tester's script split the index in one run through the data nodes and in one through the masters.
On that overloaded machine, the searches that were admitted at the onset took up to 52 s, and the tester saw 17 s before the fix. That is not explained.
