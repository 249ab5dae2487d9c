package io.freshet.search.query.execute.spelling;

import io.freshet.search.index.terms.TermCursor;
import io.freshet.search.query.request.Forms;
import java.util.function.Consumer;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.automaton.Automaton;
import org.apache.lucene.util.automaton.CompiledAutomaton;
import org.apache.lucene.util.automaton.LevenshteinAutomata;
import org.apache.lucene.util.automaton.Operations;
import org.apache.lucene.util.automaton.Transition;

/**
 * Walks to the terms whose start is near a word. A {@link NearWord}'s signatures would rule out too
 * few, since a long term has most letters somewhere.
 */
public final class NearStarts {
  private final CompiledAutomaton automaton;

  public NearStarts(String word, int edits) {
    int fixed = word.offsetByCodePoints(0, Forms.FIXED_LETTERS);
    Automaton starts =
        new LevenshteinAutomata(word.substring(fixed), /* withTranspositions= */ true)
            .toAutomaton(edits, word.substring(0, fixed));
    automaton =
        new CompiledAutomaton(withAnyEnding(starts), /* finite= */ false, /* simplify= */ false);
  }

  /** It stays deterministic, which a concatenation would not. */
  private static Automaton withAnyEnding(Automaton starts) {
    Automaton.Builder longer = new Automaton.Builder();
    longer.copyStates(starts);
    Transition step = new Transition();
    for (int state = 0; state < starts.getNumStates(); state++) {
      if (starts.isAccept(state)) {
        longer.addTransition(state, state, 0, Character.MAX_CODE_POINT);
        continue;
      }
      for (int left = starts.initTransition(state, step); left > 0; left--) {
        starts.getNextTransition(step);
        longer.addTransition(state, step.dest, step.min, step.max);
      }
    }
    return Operations.removeDeadStates(longer.finish());
  }

  /** The cursor stands at each term as it is given. */
  public void walk(TermCursor cursor, Consumer<BytesRef> each) {
    cursor.forEachAccepted(automaton, each);
  }
}
