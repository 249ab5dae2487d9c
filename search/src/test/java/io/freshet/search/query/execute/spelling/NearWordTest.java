package io.freshet.search.query.execute.spelling;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.automaton.CharacterRunAutomaton;
import org.apache.lucene.util.automaton.LevenshteinAutomata;
import org.junit.jupiter.api.Test;

class NearWordTest {
  private static final List<String> LETTERS =
      "aб𐐨𐐩cdeकfghijk".codePoints().mapToObj(Character::toString).toList();

  private final Random random = new Random(Long.getLong("seed", 1));

  @Test
  void acceptsWhatALevenshteinAutomatonDoes() {
    int accepted = 0;
    for (int round = 0; round < 400; round++) {
      List<String> letters = LETTERS.subList(0, random.nextInt(2, LETTERS.size()));
      List<String> word =
          random.ints(random.nextInt(5, 14), 0, letters.size()).mapToObj(letters::get).toList();
      int edits = 1 + round % 2;
      CharacterRunAutomaton automaton =
          new CharacterRunAutomaton(
              new LevenshteinAutomata(String.join("", word.subList(1, word.size())), true)
                  .toAutomaton(edits, word.getFirst()));
      NearWord whole = new NearWord(bytes(word), edits, /* prefix= */ false);
      NearWord begun = new NearWord(bytes(word), edits, /* prefix= */ true);
      for (int i = 0; i < 100; i++) {
        List<String> term = edited(word, letters);
        boolean isNear = false;
        boolean startsNear = false;
        for (int length = 1; length <= term.size(); length++) {
          isNear = automaton.run(String.join("", term.subList(0, length)));
          startsNear |= isNear;
        }
        assertThat(whole.accepts(bytes(term))).as("%s for %s", term, word).isEqualTo(isNear);
        assertThat(begun.accepts(bytes(term))).as("%s for %s", term, word).isEqualTo(startsNear);
        accepted += isNear ? 1 : 0;
      }
    }
    assertThat(accepted).isBetween(5_000, 35_000);
  }

  private List<String> edited(List<String> word, List<String> letters) {
    List<String> term = new ArrayList<>(word);
    for (int left = random.nextInt(1, 5); left > 0; left--) {
      int at = random.nextInt(term.size());
      String letter = letters.get(random.nextInt(letters.size()));
      switch (random.nextInt(4)) {
        case 0 -> term.add(at + 1, letter);
        case 1 -> term.remove(at);
        case 2 -> term.set(at, letter);
        default -> Collections.swap(term, at, Math.max(0, at - 1));
      }
    }
    return term;
  }

  private static BytesRef bytes(List<String> letters) {
    return new BytesRef(String.join("", letters));
  }
}
