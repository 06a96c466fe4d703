package wulan.engine.query;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import wulan.engine.analysis.TokenGraph;

/**
 * The phrases that take one alternative of each section, up to and including a final alternative.
 *
 * @param sections the alternatives of each section, in the order in which they are tried
 */
record PhraseGraph(List<List<Alternative>> sections) {
  /**
   * @param terms one term for each position, or null for a gap
   * @param isFinal whether the phrase ends with this alternative, whose last element is then a term
   */
  record Alternative(List<@Nullable BytesRef> terms, boolean isFinal) {
    BytesRef getLastTerm() {
      return Objects.requireNonNull(terms.getLast());
    }

    Alternative replaceLastTerm(BytesRef term) {
      List<@Nullable BytesRef> replaced = new ArrayList<>(terms);
      replaced.set(replaced.size() - 1, term);
      return new Alternative(replaced, isFinal);
    }
  }

  /** A phrase can end in a section of {@link TokenGraph#listSections} if only gaps can follow. */
  static PhraseGraph createGraph(List<List<TokenGraph.Path>> pathsBySection) {
    TokenGraph.checkClauseCount(pathsBySection.size());
    List<List<Alternative>> sections = new ArrayList<>();
    boolean canEnd = true;
    for (List<TokenGraph.Path> paths : pathsBySection.reversed()) {
      Set<Alternative> alternatives = new LinkedHashSet<>();
      for (TokenGraph.Path path : paths) {
        if (!sections.isEmpty()) {
          alternatives.add(new Alternative(path.terms(), false));
        }
        if (canEnd && !path.isGap()) {
          int length = path.getTermsByPosition().lastKey() + 1;
          alternatives.add(new Alternative(path.terms().subList(0, length), true));
        }
      }
      // The first match is the one that is highlighted, so longer phrases come first.
      sections.add(
          alternatives.stream()
              .sorted(
                  Comparator.comparing(Alternative::isFinal)
                      .thenComparingInt(alternative -> -alternative.terms().size()))
              .toList());
      canEnd &= paths.stream().anyMatch(TokenGraph.Path::isGap);
    }
    PhraseGraph graph = new PhraseGraph(List.copyOf(sections.reversed()));
    TokenGraph.checkClauseCount(graph.listTerms().size());
    return graph;
  }

  /** Returns the distinct terms of all alternatives. */
  List<BytesRef> listTerms() {
    Set<BytesRef> terms = new LinkedHashSet<>();
    for (Alternative alternative : streamAlternatives().toList()) {
      for (BytesRef term : alternative.terms()) {
        if (term != null) {
          terms.add(term);
        }
      }
    }
    return List.copyOf(terms);
  }

  /** Returns the distinct terms with which a phrase can end. */
  List<BytesRef> listLastTerms() {
    return streamAlternatives()
        .filter(Alternative::isFinal)
        .map(Alternative::getLastTerm)
        .distinct()
        .toList();
  }

  /** Returns the graph in which each phrase ends with any of the expansions of its last term. */
  PhraseGraph expandLastTerms(Function<BytesRef, List<BytesRef>> listExpansions) {
    Function<Alternative, Stream<Alternative>> expandAlternative =
        alternative ->
            alternative.isFinal()
                ? listExpansions.apply(alternative.getLastTerm()).stream()
                    .map(alternative::replaceLastTerm)
                : Stream.of(alternative);
    return new PhraseGraph(
        sections.stream()
            .map(alternatives -> alternatives.stream().flatMap(expandAlternative).toList())
            .toList());
  }

  Stream<Alternative> streamAlternatives() {
    return sections.stream().flatMap(List::stream);
  }
}
