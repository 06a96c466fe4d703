# A `field_value_factor` skips the documents that cannot compete

**Problem.** A boost by popularity is the commonest score function of a shop, and it was the slowest search feature beside OpenSearch. Its score has no upper bound, so every match was scored:
about 39 ns for each of a million listings, a fifth of it in the logarithm.

| option | verdict |
|---|---|
| Score in batches, with vector logarithms | Not built. It gains at most the logarithm's share, and a vector logarithm can differ in the last digit. |
| Bound the function by each block's highest value | Not built. A block of 64 listings in an unrelated order nearly always has a high value. |
| Invert the function, as decays do, and turn the lowest competitive score into a range filter | Built (`FactorWindow`). The range filter reads the column's 8-bit codes. |

A missing value or a negative result is a 400, which must not depend on what is skipped. So the filter removes only the values from the lowest valid one up to the threshold, and the function itself confirms both ends.
A query with two unbounded functions, or with a multi-valued field, skips nothing.

| feature, on 1 million listings of a machine at a load of 100 | before | after | OpenSearch's time divided by ours |
|---|---|---|---|
| a factor on all listings | 39 ms | 4.9 ms | 1.1, then 9.5 |
| a factor and a weight on a text search | 7.2 ms | 3.7 ms | 1.7, then 3.9 |
| a decay of a filter with `boost_mode: replace`, which now skips too | 6.4 ms | 3.2 ms | 2.1, then 4.3 |

Each figure is from one run. A script cannot be inverted, so a scoring script now costs 2 to 9 times the same `field_value_factor`, where both had cost the same.

## Gaps that remain

- **`terms` of 100,000 sellers, ordered by an average** (0.8 times OpenSearch). Its time is cache misses in the bucket table (13%), the sums (11%) and the keys (16%), in two rounds, because the result is exact. OpenSearch's one round is an estimate.
- **A reindex of 500 of a million listings** (0.3 to 0.4 times). It reads the header of every record of the source, for the version markers of the excluded listings. Skipping the segments without external versions
  would help no site with a versioned feed, and segments of earlier formats do not say whether they have any.
- **The comparison of `terms, sellers with terms` failed once,** with a count of 78 against OpenSearch's 77. With a `shard_size` of 1,000, OpenSearch's inner counts differed from its own exact ones in 15 of 60 searches, and ours in none. With 4,000 they differed in none of 25.
