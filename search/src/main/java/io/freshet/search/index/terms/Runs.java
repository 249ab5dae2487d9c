package io.freshet.search.index.terms;

import java.nio.ByteBuffer;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.IntsRefBuilder;

/**
 * Remembers the term ids of short runs of text between spaces, so that a word met before is indexed
 * with one read of memory, whatever its script and however it is analyzed. Only the writer calls
 * it.
 *
 * <p>An answer is the id of a run's only term, or else the complement of a place in {@link #lists}.
 */
final class Runs {
  static final int UNKNOWN = Integer.MIN_VALUE;

  private static final int KEY = RunBatch.KEY_LONGS;
  private static final int SLOT = KEY + 1;

  private final Analysis analysis;
  private final Lexicon lexicon;
  private final IntsRefBuilder lists = new IntsRefBuilder();
  private int rememberedInts;

  /** Open addressing. A slot is a key, whose first long is never 0, and its answer. */
  private long[] slots = new long[16 * SLOT];

  private int size;

  /** Keeps the compiler from dropping reads that are made only to fill the cache. */
  @SuppressWarnings("unused")
  private long touched;

  Runs(Analysis analysis, Lexicon lexicon) {
    this.analysis = analysis;
    this.lexicon = lexicon;
  }

  /**
   * Gives each run's answer, or {@link #UNKNOWN}. The reads of one loop do not depend on each
   * other, so their cache misses overlap; made one run at a time, they would take most of the time.
   */
  void findAll(RunBatch batch, int[] answers) {
    long[] table = slots;
    long sum = 0;
    for (int i = 0; i < batch.count; i++) {
      answers[i] = home(table, batch.keys, i * KEY);
      sum += table[answers[i]] + table[answers[i] + KEY];
    }
    for (int i = 0; i < batch.count; i++) {
      int slot = probe(table, answers[i], batch.keys, i * KEY);
      answers[i] = table[slot] == 0 ? UNKNOWN : (int) table[slot + KEY];
    }
    int[] ints = lists.ints();
    for (int i = 0; i < batch.count && ints.length > 0; i++) {
      // Without a branch, which would keep the misses from overlapping.
      sum += ints[Math.min(ints.length - 1, ~answers[i] & (answers[i] >> 31))];
    }
    touched = sum;
  }

  private static int home(long[] table, long[] keys, int at) {
    return (Keys.hash(keys[at], keys[at + 1], keys[at + 2]) * SLOT) & (table.length - 1);
  }

  /** The key's slot, or the free one where it belongs. */
  private static int probe(long[] table, int home, long[] keys, int at) {
    for (int slot = home; ; slot = (slot + SLOT) & (table.length - 1)) {
      long differing =
          (table[slot] ^ keys[at])
              | (table[slot + 1] ^ keys[at + 1])
              | (table[slot + 2] ^ keys[at + 2]);
      if (differing == 0 || table[slot] == 0) {
        return slot;
      }
    }
  }

  /** The answer for a run that was unknown when its batch was looked up. */
  int learn(RunBatch batch, int index) {
    int at = index * KEY;
    int slot = probe(slots, home(slots, batch.keys, at), batch.keys, at);
    if (slots[slot] != 0) {
      return (int) slots[slot + KEY];
    }
    int answer = analyze(batch.text(index));
    rememberedInts = answer < 0 ? lists.length() : rememberedInts;
    System.arraycopy(batch.keys, at, slots, slot, KEY);
    slots[slot + KEY] = answer;
    if (++size > slots.length / SLOT * 5 / 8) {
      grow();
    }
    return answer;
  }

  private void grow() {
    long[] grown = new long[2 * slots.length];
    for (int slot = 0; slot < slots.length; slot += SLOT) {
      if (slots[slot] != 0) {
        System.arraycopy(
            slots, slot, grown, probe(grown, home(grown, slots, slot), slots, slot), SLOT);
      }
    }
    slots = grown;
  }

  /** An answer that is not remembered: its list is gone after the next call. */
  int analyze(ByteBuffer run) {
    int list = rememberedInts;
    lists.setLength(list);
    lists.append(0);
    analysis.analyze(
        run,
        (term, from, to, step) -> {
          long[] key = Keys.of(new BytesRef(term, from, to - from));
          lists.append(lexicon.idOf(key, 0, Keys.hash(key, 0)));
          lists.append(step);
        });
    int terms = (lists.length() - list) / 2;
    lists.setIntAt(list, terms);
    return terms == 1 && lists.intAt(list + 2) == 1 ? lists.intAt(list + 1) : ~list;
  }

  /** A list is the count of its terms, and then the id and the step of each. */
  int[] lists() {
    return lists.ints();
  }

  long bytes() {
    return (long) Long.BYTES * slots.length + (long) Integer.BYTES * rememberedInts;
  }
}
