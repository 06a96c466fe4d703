package wulan.bench.feature;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * One entry of {@code features.txt}, whose header describes the format.
 *
 * @param tolerance the relative difference up to which two fractions, or all numbers if it is above
 *     {@link #DEFAULT_TOLERANCE}, count as equal
 * @param exactShardSize the {@code shard_size} with which the peer's counts are exact
 * @param ignoredKeys the keys of the responses that are not compared
 * @param runsOnPeer false if OpenSearch without plugins lacks the feature
 */
public record Feature(
    String area,
    String name,
    List<Step> steps,
    double tolerance,
    int exactShardSize,
    Set<String> ignoredKeys,
    boolean runsOnPeer) {
  static final double DEFAULT_TOLERANCE = 1e-5;

  /** One request, with placeholders in {@code path} and {@code body}. */
  public record Step(String method, String path, String body, boolean isTimed) {}

  private static final int DEFAULT_EXACT_SHARD_SIZE = 200_000;
  private static final Pattern REQUEST_LINE =
      Pattern.compile("(untimed )?(GET|HEAD|PUT|POST|DELETE) (/\\S*)");
  private static final String SEARCH_LINE = "POST /${index}/_search?request_cache=false";

  /** Returns whether the feature uses another index than the one that is only read. */
  public boolean isWrite() {
    return steps.stream().anyMatch(step -> (step.path() + step.body()).contains("${index}-"));
  }

  /** Returns all features, in the order of the file. */
  public static List<Feature> readFeatures() {
    List<Feature> features = new ArrayList<>();
    String area = "";
    for (String entry : readResource("features.txt").split("\n(?==)", -1)) {
      List<String> lines =
          entry.lines().filter(line -> !line.isBlank() && !line.startsWith("#")).toList();
      if (entry.startsWith("== ")) {
        area = lines.getFirst().substring("== ".length());
      } else if (entry.startsWith("= ")) {
        features.add(parseFeature(area, lines));
      }
    }
    return features;
  }

  static String readResource(String name) {
    try (InputStream stream = Objects.requireNonNull(Feature.class.getResourceAsStream(name))) {
      return new String(stream.readAllBytes(), UTF_8);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private static Feature parseFeature(String area, List<String> lines) {
    String name = lines.getFirst().substring("= ".length());
    double tolerance = DEFAULT_TOLERANCE;
    int exactShardSize = DEFAULT_EXACT_SHARD_SIZE;
    Set<String> ignoredKeys = Set.of();
    boolean runsOnPeer = true;
    List<Step> steps = new ArrayList<>();
    for (String line : lines.subList(1, lines.size())) {
      if (line.startsWith("tolerance ")) {
        tolerance = Double.parseDouble(line.substring("tolerance ".length()));
      } else if (line.startsWith("shard_size ")) {
        exactShardSize = Integer.parseInt(line.substring("shard_size ".length()));
      } else if (line.startsWith("ignore ")) {
        ignoredKeys = Set.of(line.substring("ignore ".length()).split(" ", -1));
      } else if (line.equals("no_peer")) {
        runsOnPeer = false;
      } else if (REQUEST_LINE.matcher(line).matches()) {
        steps.add(parseStep(line));
      } else {
        Step step = steps.isEmpty() ? parseStep(SEARCH_LINE) : steps.removeLast();
        steps.add(new Step(step.method(), step.path(), step.body() + line + "\n", step.isTimed()));
      }
    }
    return new Feature(area, name, steps, tolerance, exactShardSize, ignoredKeys, runsOnPeer);
  }

  private static Step parseStep(String line) {
    Matcher matcher = REQUEST_LINE.matcher(line);
    if (!matcher.matches()) {
      throw new IllegalArgumentException("line must be a request line, but was: " + line);
    }
    return new Step(matcher.group(2), matcher.group(3), "", matcher.group(1) == null);
  }
}
