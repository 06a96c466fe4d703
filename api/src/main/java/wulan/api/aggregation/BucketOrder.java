package wulan.api.aggregation;

/**
 * One sort key of buckets.
 *
 * @param path {@code _count}, {@code _key}, or a path to a sub-aggregation such as {@code a>b.max}
 */
public record BucketOrder(String path, boolean ascending) {
  public static final String COUNT = "_count";
  public static final String KEY = "_key";
  public static final BucketOrder COUNT_DESCENDING = new BucketOrder(COUNT, false);
  public static final BucketOrder KEY_ASCENDING = new BucketOrder(KEY, true);
}
