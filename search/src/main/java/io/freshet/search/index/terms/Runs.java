package io.freshet.search.index.terms;

import io.freshet.packing.Vocabulary;
import java.nio.ByteBuffer;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.IntsRefBuilder;

/**
 * Remembers the term ids of runs of text between spaces, so that a word met before is indexed with
 * one lookup, whatever its script and however it is analyzed. Only the writer calls it.
 */
final class Runs {
  /** A longer run is a sentence of a script without spaces, and will hardly come again. */
  private static final int MAX_REMEMBERED_BYTES = 48;

  /** An answer that is not known yet. */
  static final int UNKNOWN = 0;

  /** For the runs that the vocabulary numbers. */
  private int[] answersByWord = {};

  private final KeyTable otherAnswers = new KeyTable();

  private final Analysis analysis;
  private final Lexicon lexicon;
  private final IntsRefBuilder lists = new IntsRefBuilder();
  private int rememberedInts;

  // Terms of the run that is being analyzed, each with its step.
  private final KeyBatch waiting = new KeyBatch();
  private final int[] ids = new int[KeyBatch.SIZE];

  /** Keeps the compiler from dropping reads that are made only to fill the cache. */
  @SuppressWarnings("unused")
  private int touched;

  Runs(Analysis analysis, Lexicon lexicon) {
    this.analysis = analysis;
    this.lexicon = lexicon;
  }

  /**
   * The <em>answer</em> for a run: one more than the id of its only term, or else the complement of
   * its list's place in {@link #lists}. A list may be gone after the next call.
   */
  int termsOf(byte[] run) {
    if (run.length > MAX_REMEMBERED_BYTES) {
      return analyze(run);
    }
    long[] key = Keys.of(new BytesRef(run));
    int answer = otherAnswers.find(key, 0, Keys.hash(key, 0));
    if (answer == KeyTable.ABSENT) {
      answer = remember(analyze(run));
      otherAnswers.add(key, 0, answer);
    }
    return answer;
  }

  /** The answer for a word that {@link #findMost} did not know. */
  int termsOf(int word, Vocabulary vocabulary) {
    if (answersByWord[word] == UNKNOWN) {
      answersByWord[word] = remember(analyze(vocabulary.spell(word)));
    }
    return answersByWord[word];
  }

  /** Gives the answer for each of some words, or {@link #UNKNOWN}. Their cache misses overlap. */
  void findMost(int[] words, int count, Vocabulary vocabulary, int[] found) {
    answersByWord = ArrayUtil.grow(answersByWord, vocabulary.size());
    int[] known = answersByWord;
    for (int i = 0; i < count; i++) {
      found[i] = known[words[i]];
    }
    int[] ints = lists.ints();
    int sum = 0;
    for (int i = 0; i < count && ints.length > 0; i++) {
      // Without a branch, which would keep the misses from overlapping.
      sum += ints[~found[i] & (found[i] >> 31)];
    }
    touched = sum;
  }

  /** A list is the count of its terms, and then the id and the step of each. */
  int[] lists() {
    return lists.ints();
  }

  private int analyze(byte[] run) {
    int list = rememberedInts;
    lists.setLength(list);
    lists.append(0);
    analysis.analyze(
        ByteBuffer.wrap(run),
        (term, from, to, step) -> {
          if (waiting.add(term, from, to, step)) {
            appendWaiting(list);
          }
        });
    appendWaiting(list);
    int terms = (lists.length() - list) / 2;
    lists.setIntAt(list, terms);
    return terms == 1 && lists.intAt(list + 2) == 1 ? lists.intAt(list + 1) + 1 : ~list;
  }

  /** A sentence without spaces has many terms, whose cache misses overlap so. */
  private void appendWaiting(int list) {
    lexicon.idsOf(waiting, ids);
    for (int i = 0; i < waiting.count; i++) {
      int step = waiting.tags[i];
      if (step > 0 || !isAtLastPosition(ids[i], list)) {
        lists.append(ids[i]);
        lists.append(step);
      }
    }
    waiting.clear();
  }

  /** Two forms of a word may be one term, which must not count as two occurrences. */
  private boolean isAtLastPosition(int id, int list) {
    for (int at = lists.length() - 2; at > list; at -= 2) {
      if (lists.intAt(at) == id || lists.intAt(at + 1) > 0) {
        return lists.intAt(at) == id;
      }
    }
    return false;
  }

  private int remember(int latestAnswer) {
    rememberedInts = latestAnswer < 0 ? lists.length() : rememberedInts;
    return latestAnswer;
  }

  long bytes() {
    return otherAnswers.bytes() + (long) Integer.BYTES * (rememberedInts + answersByWord.length);
  }
}
