package wulan.state.index;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import wulan.state.settings.Setting;

/** The bounds of a replica count that follows the number of data nodes, both inclusive. */
public record ReplicaRange(int minCount, int maxCount) {
  static final int MAX_REPLICA_COUNT = 1024;

  private static final Pattern RANGE = Pattern.compile("(\\d{1,9})-(\\d{1,9}|all)");

  /** Parses the value of the setting {@code key}, which is empty for {@code false}. */
  static Optional<ReplicaRange> parseRange(String key, String text) {
    if (text.equalsIgnoreCase("false")) {
      return Optional.empty();
    }
    Matcher matcher = RANGE.matcher(text);
    if (!matcher.matches()) {
      throw Setting.createParseFailure(key, text, "false, or a range such as 0-2 or 1-all");
    }
    int minCount = Integer.parseInt(matcher.group(1));
    int maxCount =
        matcher.group(2).equals("all")
            ? MAX_REPLICA_COUNT
            : Math.min(MAX_REPLICA_COUNT, Integer.parseInt(matcher.group(2)));
    if (minCount > maxCount) {
      throw Setting.createParseFailure(key, text, "a range whose minimum is <= " + maxCount);
    }
    return Optional.of(new ReplicaRange(minCount, maxCount));
  }
}
