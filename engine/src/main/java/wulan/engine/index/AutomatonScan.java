package wulan.engine.index;

import java.io.IOException;
import org.apache.lucene.index.FilterLeafReader;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.automaton.Automaton;
import org.apache.lucene.util.automaton.ByteRunAutomaton;
import org.apache.lucene.util.automaton.CompiledAutomaton;
import org.apache.lucene.util.automaton.Transition;
import org.jspecify.annotations.Nullable;

/**
 * Iterates over the terms that a deterministic automaton accepts. When a term leaves the automaton,
 * the scan seeks to the least string after it that the automaton can still accept. Unlike Lucene's
 * {@code AutomatonTermsEnum}, it also seeks after a loop, such as the first word of {@code [a-z]+
 * x}.
 */
final class AutomatonScan extends FilterLeafReader.FilterTermsEnum {
  private static final int DEAD_STATE = -1;

  /** The least accepted string can be infinite, so a seek appends at most this many bytes. */
  private static final int MAX_APPENDED_LENGTH = 32;

  /** A scan with fewer seeks, such as that of a prefix, does not pay for {@link TermPrefixes}. */
  private static final int MIN_SEEK_COUNT_FOR_PREFIXES = 32;

  /** Passing more terms in the {@link TermPrefixes} costs more than a seek. */
  private static final int MAX_SKIPPED_TERM_COUNT = 1024;

  private final Automaton automaton;
  private final ByteRunAutomaton table;
  private final int sinkState;
  private final @Nullable BytesRef startTerm;
  private final Transition transition = new Transition();
  private final BytesRefBuilder target = new BytesRefBuilder();

  /** The state before each byte of a rejected term. */
  private int[] states = {};

  private boolean isStarted;
  private int seekCount;
  private @Nullable TermPrefixes prefixes;

  /** Starts after {@code startTerm}, or at the first term if it is null. */
  AutomatonScan(TermsEnum terms, CompiledAutomaton compiled, @Nullable BytesRef startTerm) {
    super(terms);
    automaton = compiled.automaton;
    table = compiled.runAutomaton;
    sinkState = compiled.sinkState;
    this.startTerm = startTerm;
  }

  @Override
  public @Nullable BytesRef next() throws IOException {
    BytesRef term = isStarted || startTerm == null ? in.next() : seekAfter(startTerm);
    isStarted = true;
    while (term != null) {
      int state = runAutomaton(term);
      if (state == DEAD_STATE) {
        term = skipRejected(term) ? in.term() : null;
      } else if (table.isAccept(state)) {
        return term;
      } else {
        term = in.next();
      }
    }
    return null;
  }

  private @Nullable BytesRef seekAfter(BytesRef term) throws IOException {
    return switch (in.seekCeil(term)) {
      case END -> null;
      case FOUND -> in.next();
      case NOT_FOUND -> in.term();
    };
  }

  private int runAutomaton(BytesRef term) {
    byte[] bytes = term.bytes;
    int end = term.offset + term.length;
    int state = 0;
    for (int i = term.offset; i < end && state != DEAD_STATE && state != sinkState; ) {
      // While the state repeats, no step waits for the result of the previous one.
      int nextState;
      do {
        nextState = table.step(state, bytes[i++] & 0xFF);
      } while (nextState == state && i < end);
      state = nextState;
    }
    return state;
  }

  /**
   * Moves from the rejected {@code term} to the next one that can match; returns false at the end.
   */
  private boolean skipRejected(BytesRef term) throws IOException {
    states = ArrayUtil.growNoCopy(states, term.length + 1);
    states[0] = 0;
    int length = 0;
    for (; states[length] != DEAD_STATE; length++) {
      states[length + 1] = table.step(states[length], term.bytes[term.offset + length] & 0xFF);
    }
    if (++seekCount == MIN_SEEK_COUNT_FOR_PREFIXES
        && in instanceof FieldTerms.HashedTermsEnum terms) {
      prefixes = terms.findPrefixes();
    }
    int ordinal =
        prefixes == null || length > TermPrefixes.MAX_SHARED_LENGTH
            ? -1
            : findCandidate(prefixes, length);
    if (ordinal >= 0) {
      in.seekExact(ordinal);
      return true;
    }
    return findTarget(term, length) && in.seekCeil(target.get()) != SeekStatus.END;
  }

  /**
   * Returns the next ordinal, if it is near, of a term that the automaton does not reject by its
   * shared prefix and next byte; otherwise -1.
   *
   * @param rejectedLength the length of the shortest rejected prefix of the current term
   */
  private int findCandidate(TermPrefixes termPrefixes, int rejectedLength) throws IOException {
    int start = (int) in.ord() + 1;
    int end = (int) Math.min(termPrefixes.getTermCount(), (long) start + MAX_SKIPPED_TERM_COUNT);
    int length = rejectedLength;
    for (int ordinal = start; ordinal < end; ordinal++) {
      int sharedLength = termPrefixes.getSharedLength(ordinal);
      if (sharedLength < length) {
        if (table.step(states[sharedLength], termPrefixes.getNextByte(ordinal)) != DEAD_STATE) {
          return ordinal;
        }
        length = sharedLength + 1;
      }
    }
    return -1;
  }

  /** Sets {@link #target} after the rejected {@code term}; returns false if nothing follows. */
  private boolean findTarget(BytesRef term, int rejectedLength) {
    int length = rejectedLength;
    while (--length >= 0) {
      int label = findLabel(states[length], (term.bytes[term.offset + length] & 0xFF) + 1);
      if (label >= 0) {
        target.copyBytes(term.bytes, term.offset, length);
        appendLeastSuffix(states[length], label);
        return true;
      }
    }
    return false;
  }

  private void appendLeastSuffix(int firstState, int firstLabel) {
    int state = firstState;
    int label = firstLabel;
    for (int count = 0; count < MAX_APPENDED_LENGTH && label >= 0; count++) {
      target.append((byte) label);
      int nextState = table.step(state, label);
      boolean isLast = table.isAccept(nextState) || nextState == state;
      label = isLast ? -1 : findLabel(nextState, 0);
      state = nextState;
    }
  }

  /**
   * Returns the least byte from {@code minLabel} on with a transition from {@code state}, or -1.
   */
  private int findLabel(int state, int minLabel) {
    for (int count = automaton.initTransition(state, transition); count > 0; count--) {
      automaton.getNextTransition(transition);
      if (transition.max >= minLabel) {
        return Math.max(minLabel, transition.min);
      }
    }
    return -1;
  }
}
