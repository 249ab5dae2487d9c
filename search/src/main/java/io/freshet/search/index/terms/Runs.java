package io.freshet.search.index.terms;

import java.nio.ByteBuffer;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.IntsRefBuilder;

/**
 * Remembers the term ids of runs of text between spaces, so that a word met before is indexed with
 * one lookup, whatever its script and however it is analyzed. Only the writer calls it.
 */
final class Runs {
  /** A longer run is a sentence of a script without spaces, and will hardly come again. */
  private static final int MAX_REMEMBERED_BYTES = 48;

  private final KeyTable answers = new KeyTable();

  private final Analysis analysis;
  private final Lexicon lexicon;
  private final IntsRefBuilder lists = new IntsRefBuilder();
  private final BytesRefBuilder run = new BytesRefBuilder();
  private int rememberedInts;

  /** Keeps the compiler from dropping reads that are made only to fill the cache. */
  @SuppressWarnings("unused")
  private int touched;

  Runs(Analysis analysis, Lexicon lexicon) {
    this.analysis = analysis;
    this.lexicon = lexicon;
  }

  /**
   * The id of the run's only term, or else the complement of its list's place in {@link #lists}. A
   * list may be gone after the next call.
   */
  int termsOf(long[] keys, int at, int hash) {
    int answer = answers.find(keys, at, hash);
    return answer != KeyTable.ABSENT ? answer : learn(keys, at);
  }

  /** As {@link #termsOf} for each run, or {@link KeyTable#ABSENT} where that must be asked. */
  void findMost(KeyBatch batch, int[] found) {
    answers.findMost(batch, found);
    int[] ints = lists.ints();
    int sum = 0;
    for (int i = 0; i < batch.count; i++) {
      // Without a branch, which would keep the misses from overlapping.
      int list = Math.max(0, ~found[i]);
      sum += list < ints.length ? ints[list] : 0;
    }
    touched = sum;
  }

  /** A list is the count of its terms, and then the id and the step of each. */
  int[] lists() {
    return lists.ints();
  }

  private int learn(long[] keys, int at) {
    int list = rememberedInts;
    lists.setLength(list);
    lists.append(0);
    Keys.read(keys, at, run);
    analysis.analyze(
        ByteBuffer.wrap(run.bytes(), 0, run.length()),
        (term, from, to, step) -> {
          long[] key = Keys.of(new BytesRef(term, from, to - from));
          lists.append(lexicon.idOf(key, 0, Keys.hash(key, 0)));
          lists.append(step);
        });
    int terms = (lists.length() - list) / 2;
    lists.setIntAt(list, terms);
    int answer = terms == 1 && lists.intAt(list + 2) == 1 ? lists.intAt(list + 1) : ~list;
    if (run.length() <= MAX_REMEMBERED_BYTES) {
      answers.add(keys, at, answer);
      rememberedInts = answer < 0 ? lists.length() : list;
    }
    return answer;
  }

  long bytes() {
    return answers.bytes() + (long) Integer.BYTES * rememberedInts;
  }
}
