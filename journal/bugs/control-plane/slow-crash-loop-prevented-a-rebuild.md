# A crash loop with processes of over 30 s prevented a rebuild

**Found by** an independent test of 0.4.0 (R28).

**How it showed.** With processes of 35 s, a shard had one copy for all 150 s.

**Cause.** A node that had been back for 30 s got a new delay, whether or not its copies had caught up.

**Fix.** The delay starts again only if every copy that was out of sync at the return has caught up or is gone.

**Cost.** A node with a copy that never caught up gets no delay at its next failure.

**Tests.** `FlappingNodeTest`, which had asserted the defect for processes of 35 s.
