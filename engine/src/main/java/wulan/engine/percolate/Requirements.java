package wulan.engine.percolate;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Conditions that every match of a query satisfies. A document that satisfies them need not match.
 *
 * @param clauses the most selective first; a match has a feature of each
 * @param ranges by dimension, which is a numeric field or a coordinate of a point field
 */
record Requirements(List<Clause> clauses, Map<String, Range> ranges) {
  static final int MAX_CLAUSE_COUNT = 6;

  /** A clause with more features is omitted, which bounds the index of one saved search. */
  static final int MAX_FEATURE_COUNT = 1024;

  static final int PRESENCE_SELECTIVITY = 0;

  static final Requirements NONE = new Requirements(List.of(), Map.of());
  static final Requirements UNSATISFIABLE = requireAny(Set.of(), Integer.MAX_VALUE);

  /** {@code selectivity} is higher if fewer documents are expected to have one of the features. */
  record Clause(Set<Long> features, int selectivity) {}

  /**
   * A match has a value of at least {@code min}, and one of at most {@code max}. Those can be two
   * values, so {@code min} can exceed {@code max}.
   */
  record Range(long min, long max) {
    Range enclose(Range other) {
      return new Range(Math.min(min, other.min), Math.max(max, other.max));
    }

    Range intersect(Range other) {
      return new Range(/* min= */ Math.max(min, other.min), /* max= */ Math.min(max, other.max));
    }
  }

  static Requirements requireAny(Set<Long> features, int selectivity) {
    return features.size() > MAX_FEATURE_COUNT
        ? NONE
        : new Requirements(List.of(new Clause(features, selectivity)), Map.of());
  }

  /** Returns the requirements of a conjunction of {@code parts}. */
  static Requirements combineAll(List<Requirements> parts) {
    List<Clause> clauses = new ArrayList<>();
    Map<String, Range> ranges = new TreeMap<>();
    for (Requirements part : parts) {
      clauses.addAll(part.clauses);
      part.ranges.forEach((dimension, range) -> ranges.merge(dimension, range, Range::intersect));
    }
    return new Requirements(selectClauses(clauses), ranges);
  }

  /**
   * Returns the requirements of a disjunction of {@code parts}. A union of one clause of each part
   * holds for every match, whichever clauses those are.
   */
  static Requirements combineAny(List<Requirements> parts) {
    List<Requirements> satisfiable = parts.stream().filter(Requirements::isSatisfiable).toList();
    if (satisfiable.isEmpty()) {
      return UNSATISFIABLE;
    }
    Map<String, Range> ranges = new TreeMap<>(satisfiable.getFirst().ranges);
    int minClauseCount = Integer.MAX_VALUE;
    int maxClauseCount = 0;
    for (Requirements part : satisfiable) {
      ranges.keySet().retainAll(part.ranges.keySet());
      ranges.replaceAll(
          (dimension, range) -> range.enclose(part.ranges.getOrDefault(dimension, range)));
      minClauseCount = Math.min(minClauseCount, part.clauses.size());
      maxClauseCount = Math.max(maxClauseCount, part.clauses.size());
    }
    List<Clause> clauses = new ArrayList<>();
    for (int index = 0; minClauseCount > 0 && index < maxClauseCount; index++) {
      Set<Long> features = new HashSet<>();
      int selectivity = Integer.MAX_VALUE;
      for (Requirements part : satisfiable) {
        Clause clause = part.clauses.get(Math.min(index, part.clauses.size() - 1));
        features.addAll(clause.features);
        selectivity = Math.min(selectivity, clause.selectivity);
      }
      clauses.addAll(requireAny(features, selectivity).clauses);
    }
    return new Requirements(selectClauses(clauses), ranges);
  }

  /**
   * Returns the features of at least one clause. Most documents satisfy a clause on the presence of
   * a field, so reading its postings pays only for a saved search that has no other clause.
   */
  List<Set<Long>> listIndexedClauses() {
    List<Set<Long>> indexed = new ArrayList<>();
    for (Clause clause : clauses) {
      if (indexed.isEmpty() || clause.selectivity > PRESENCE_SELECTIVITY) {
        indexed.add(clause.features);
      }
    }
    return indexed.isEmpty() ? List.of(Set.of(Features.ALWAYS)) : indexed;
  }

  private boolean isSatisfiable() {
    return clauses.isEmpty() || !clauses.getFirst().features.isEmpty();
  }

  private static List<Clause> selectClauses(List<Clause> clauses) {
    return clauses.stream()
        .distinct()
        .sorted(Comparator.comparingInt(Clause::selectivity).reversed())
        .limit(MAX_CLAUSE_COUNT)
        .toList();
  }
}
