package wulan.api.page;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import wulan.api.page.Fusion.Bound;
import wulan.api.page.Fusion.BoundMode;
import wulan.api.search.Hit;
import wulan.api.search.HitComparator;
import wulan.runtime.Json;

/** Fuses the rankings of a hybrid query into one. */
final class ScoreFuser {
  /** The lowest normalized score of a hit, so that it ranks above a document that is no hit. */
  private static final float MIN_SCORE = 0.001f;

  private static final Bound NO_BOUND = new Bound(BoundMode.IGNORE, 0);

  private static final class Document {
    /** The rank, from 1, in each ranking; 0 if that lacks the document. */
    final int[] ranks;

    Hit source;

    Document(Hit source, int rankingCount) {
      this.source = source;
      this.ranks = new int[rankingCount];
    }
  }

  private final Fusion fusion;
  private final List<List<Hit>> rankings;
  private final float[][] normalizedScores;
  private final Map<DocumentKey, Document> documents = new LinkedHashMap<>();

  /** Each of {@code rankings} descends by score. */
  ScoreFuser(Fusion fusion, List<List<Hit>> rankings) {
    this.fusion = fusion;
    this.rankings = rankings;
    normalizedScores = new float[rankings.size()][];
    for (int i = 0; i < rankings.size(); i++) {
      normalizedScores[i] = normalizeScores(i);
      int rank = 0;
      for (Hit hit : rankings.get(i)) {
        Document document =
            documents.computeIfAbsent(
                new DocumentKey(hit), _ -> new Document(hit, rankings.size()));
        document.ranks[i] = ++rank;
        if (hit.content() != null) {
          document.source = hit;
        }
      }
    }
  }

  /** Returns the documents whose fused score reaches {@code minScore}, in the order of hits. */
  List<Candidate> listCandidates(@Nullable Float minScore) {
    List<Candidate> candidates = new ArrayList<>(documents.size());
    for (Document document : documents.values()) {
      float score = combineScores(document.ranks);
      if (minScore == null || score >= minScore) {
        candidates.add(new Candidate(document.source, document.source.withScore(score)));
      }
    }
    candidates.sort(Comparator.comparing(Candidate::ranked, new HitComparator(List.of())));
    return candidates;
  }

  /** Returns the {@code _explanation} of a candidate's ranked hit. */
  JsonNode explainScore(Hit fusedHit) {
    ObjectNode json = Json.createObject();
    ArrayNode details =
        json.put("value", fusedHit.score())
            .put("description", toName(fusion.combination()) + " combination of:")
            .putArray("details");
    int[] ranks = requireNonNull(documents.get(new DocumentKey(fusedHit))).ranks;
    for (int i = 0; i < ranks.length; i++) {
      if (ranks[i] > 0) {
        details
            .addObject()
            .put("value", normalizedScores[i][ranks[i] - 1])
            .put(
                "description",
                "%s normalization of query [%d], with rank [%d], score [%s] and weight [%s]"
                    .formatted(
                        toName(fusion.normalization()),
                        i,
                        ranks[i],
                        rankings.get(i).get(ranks[i] - 1).score(),
                        getWeight(i)))
            .putArray("details");
      }
    }
    return json;
  }

  private static String toName(Enum<?> technique) {
    return technique.name().toLowerCase(Locale.ROOT);
  }

  private float getWeight(int queryIndex) {
    return fusion.weights().isEmpty() ? 1 : fusion.weights().get(queryIndex);
  }

  private float[] normalizeScores(int queryIndex) {
    double[] scores = rankings.get(queryIndex).stream().mapToDouble(Hit::score).toArray();
    double mean = Arrays.stream(scores).average().orElse(0);
    double squareSum = 0;
    double squaredDeviationSum = 0;
    for (double score : scores) {
      squareSum += score * score;
      squaredDeviationSum += (score - mean) * (score - mean);
    }
    double deviation = Math.sqrt(squaredDeviationSum / Math.max(1, scores.length - 1));
    float[] normalized = new float[scores.length];
    for (int i = 0; i < scores.length; i++) {
      double min = scores[scores.length - 1];
      double max = scores[0];
      normalized[i] =
          switch (fusion.normalization()) {
            case RECIPROCAL_RANK -> (float) (1 / (fusion.rankConstant() + (i + 1.0)));
            case L2 -> squareSum == 0 ? 0 : (float) (scores[i] / Math.sqrt(squareSum));
            case Z_SCORE -> min == max ? 1 : toPositiveScore((scores[i] - mean) / deviation);
            case MIN_MAX -> scaleToRange(queryIndex, scores[i], min, max);
          };
    }
    return normalized;
  }

  /** A bound applies only if some score of the ranking is within it. */
  private float scaleToRange(int queryIndex, double score, double min, double max) {
    Bound lower = fusion.lowerBounds().isEmpty() ? NO_BOUND : fusion.lowerBounds().get(queryIndex);
    Bound upper = fusion.upperBounds().isEmpty() ? NO_BOUND : fusion.upperBounds().get(queryIndex);
    double start =
        lower.mode() != BoundMode.IGNORE
                && (lower.mode() == BoundMode.CLIP ? max : score) >= lower.score()
            ? lower.score()
            : min;
    double end =
        upper.mode() != BoundMode.IGNORE
                && (upper.mode() == BoundMode.CLIP ? min : score) <= upper.score()
            ? upper.score()
            : max;
    if (score < start) {
      return MIN_SCORE;
    }
    return min == max || score >= end ? 1 : toPositiveScore((score - start) / (end - start));
  }

  private static float toPositiveScore(double score) {
    return score > 0 ? (float) score : MIN_SCORE;
  }

  /** A ranking that lacks the document counts as 0 in a sum, and not at all in the other means. */
  private float combineScores(int[] ranks) {
    double sum = 0;
    double weightSum = 0;
    for (int i = 0; i < ranks.length; i++) {
      double score = ranks[i] == 0 ? 0 : normalizedScores[i][ranks[i] - 1];
      double weight = getWeight(i);
      switch (fusion.combination()) {
        case SUM, ARITHMETIC_MEAN -> {
          sum += weight * score;
          weightSum += weight;
        }
        case GEOMETRIC_MEAN, HARMONIC_MEAN -> {
          if (score > 0) {
            boolean isGeometric = fusion.combination() == Fusion.Combination.GEOMETRIC_MEAN;
            sum += isGeometric ? weight * StrictMath.log(score) : weight / score;
            weightSum += weight;
          }
        }
      }
    }
    if (weightSum == 0) {
      return 0;
    }
    return (float)
        switch (fusion.combination()) {
          case SUM -> sum;
          case ARITHMETIC_MEAN -> sum / weightSum;
          case GEOMETRIC_MEAN -> StrictMath.exp(sum / weightSum);
          case HARMONIC_MEAN -> weightSum / sum;
        };
  }
}
