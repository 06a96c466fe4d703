package wulan.engine.index;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * The documents that have all of some terms, with the frequencies and bounds of the first term. The
 * document frequency and the first and last document are only bounds, and there can be no match.
 */
sealed class ConjunctionPostings implements Postings permits PhrasePostings {
  private final Postings first;
  private final Postings[] rarestFirst;

  ConjunctionPostings(List<Postings> terms) {
    first = terms.getFirst();
    rarestFirst = terms.toArray(new Postings[0]);
    Arrays.sort(rarestFirst, Comparator.comparingInt(Postings::getDocFreq));
  }

  @Override
  public final int getDocFreq() {
    return rarestFirst[0].getDocFreq();
  }

  @Override
  public final int getFirstDoc() {
    return rarestFirst[0].getFirstDoc();
  }

  @Override
  public final int getLastDoc() {
    return rarestFirst[0].getLastDoc();
  }

  @Override
  public void retainIn(DocSet docs) {
    for (Postings term : rarestFirst) {
      term.retainIn(docs);
      if (docs.listBlocks() == 0) {
        return;
      }
    }
  }

  @Override
  public final void addTo(DocSet docs) {
    DocSet matches = Workspace.getCurrent().acquireSet();
    matches.resetSpan(docs.getStart(), docs.getEnd());
    matches.fillSpan();
    retainIn(matches);
    docs.unionSet(matches);
    Workspace.getCurrent().returnSet(matches);
  }

  /** A document that lacks another term still gets the first term's frequency. */
  @Override
  public void readFrequencies(int[] docs, int count, int[] frequencies) {
    first.readFrequencies(docs, count, frequencies);
  }

  @Override
  public final int[] getBestImpacts() {
    return first.getBestImpacts();
  }
}
