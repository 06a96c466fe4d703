# Two names of one repository stopped its retention

**Found by** the test of operations on 0.4.0 (O8).

**How it showed.** With a policy on each name, nothing expired, and no failure showed.

**Cause.** The marks belong to the location, but each retention kept only those of the policies of its own name. So no grace period ended.

**Fix.** A retention keeps the marks of the snapshots whose policy uses another name.

**Cost.** One more pass over the root; not measured.

**Tests.** `SnapshotScenarioTest.expiresTheSnapshotsOfPoliciesOnTwoNamesOfOneRepository`.
