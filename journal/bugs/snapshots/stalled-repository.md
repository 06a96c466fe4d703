# A stalled repository could not be left, and stopped the others

**Found by** an independent stress test, in which every read of a repository's root blocked. The running snapshot could not be aborted, so its index
could not be deleted nor the repository unregistered. After eight listings, a snapshot to another repository hung too.

**Cause.** All repositories shared eight threads, a node's two transfer slots and the master's one cleanup. No call had a timeout, and
an abort had to read the root first.

**Fix.** Each repository has its own `RepositoryQueue` and its own cleanup. A task without progress for 30 s is abandoned, which is safe because
every change of a repository can already arrive late from a deposed master. A transfer has no timeout, but stops competing with those of other
repositories after 10 s. A deletion that cannot read the root aborts the running snapshots that it selects, and stays pending.

**Cost.** A stalled repository keeps up to 40 threads of each node, and the memory of two uploads. A single call that takes over 30 s fails its
request, unless it belongs to a transfer.

**Test.** `RepositoryFaultScenarioTest.leavesAStalledRepositoryAndUsesAnother`.
