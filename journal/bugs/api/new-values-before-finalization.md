# The state took values that release 0.2.0 cannot use after a rollback

**Found by** an independent test of upgrades: after a rollback, 0.2.0 refused to reset `cluster.max_metadata_size`. A comparison of the two releases' parsers of settings,
mappings, analysis and queries then found two options of alias filters: `flags_value` of `regexp`, and `fail_on_unsupported_field` of `more_like_this`.

**Cause.** Settings and filters are stored as JSON, so no codec refuses a new key.

**Fix.** All three are a 400 until the upgrade is finalized.

**Cost.** The total size of the metadata has no limit until then, as in 0.2.0. A cluster above the default could otherwise accept no new field during its upgrade.

**Tests.** `UnfinalizedClusterTest` and `MetadataLimitsTest.boundsTheTotalSizeOnlyIfTheLimitCanBeRaised`.
