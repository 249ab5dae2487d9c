package io.freshet.search.index.terms;

import static java.util.Objects.requireNonNull;

import io.freshet.search.index.words.CodedText;
import io.freshet.search.index.words.Vocabulary;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.IntsRefBuilder;
import org.jspecify.annotations.Nullable;

/**
 * Posts the words of all of a doc's text fields to one list a term. A field's words are posted only
 * once it has ended, since their weights depend on its length.
 */
final class TextIntake extends Intake {
  /** How many words are looked up together, and how many occurrences are posted together. */
  private static final int BATCH = 128;

  // A text is one field of one doc: three ints.
  private static final int DOC = 0;
  private static final int FIELD = 1;
  private static final int LENGTH = 2;
  private static final int TEXT_INTS = 3;

  /** Occurrences are kept for as long as a field lasts, but not the room for a long one. */
  private static final int USUAL_OCCURRENCES = 4 * BATCH;

  /**
   * A text that has ended. Its occurrences lie before {@code end}, and then its marker if it has
   * one.
   */
  private record Ended(PostingPool.Text text, int end, int markerCode) {}

  private final Gains gains;
  private final int[] words = new int[BATCH];
  private final int[] answers = new int[BATCH];
  private final List<Ended> ended = new ArrayList<>();
  private @Nullable Analysis analysis;
  private @Nullable Runs runs;

  private int[] texts = {};
  private int textsUsed;

  /** By doc, where its texts start. Docs without any may be missing at the end. */
  private final IntsRefBuilder firstTexts = new IntsRefBuilder();

  // Occurrences of terms that are not in the postings yet.
  private int[] ids = new int[USUAL_OCCURRENCES];
  private int[] positions = new int[USUAL_OCCURRENCES];
  private int found;

  // Of the text that is being added.
  private int doc = -1;
  private int position;
  private int lastWord;

  TextIntake(Lexicon lexicon, Yardstick yardstick, int room) {
    super(lexicon, new PostingPool(/* positions= */ true, room));
    gains = new Gains(yardstick);
  }

  @SuppressWarnings("ReferenceEquality")
  void add(int newest, int field, CodedText text, Vocabulary vocabulary, Analysis wanted) {
    if (analysis != wanted) {
      analysis = wanted;
      runs = lexicon.runs(wanted);
    }
    if (newest != doc) {
      doc = newest;
      position = -1;
    }
    int start = position + 1;
    int firstWord = found;
    addWords(text, vocabulary, requireNonNull(runs));
    int length = position + 1 - start;
    while (firstTexts.length() <= newest) {
      firstTexts.append(textsUsed);
    }
    texts = ArrayUtil.grow(texts, textsUsed + TEXT_INTS);
    texts[textsUsed + DOC] = newest;
    texts[textsUsed + FIELD] = field;
    texts[textsUsed + LENGTH] = length;
    textsUsed += TEXT_INTS;
    if (length > 0) {
      endText(new PostingPool.Text(doc, start, gains.of(field, length)), firstWord, length);
    }
    if (found >= BATCH) {
      post();
    }
  }

  private void addWords(CodedText text, Vocabulary vocabulary, Runs known) {
    while (text.hasMore()) {
      int count = 0;
      int word;
      do {
        word = text.next();
        words[count++] = word;
      } while (word != 0 && count < BATCH && text.hasMore());
      count -= word == 0 ? 1 : 0;
      known.findMost(words, count, vocabulary, answers);
      for (int i = 0; i < count; i++) {
        addRun(
            answers[i] != Runs.UNKNOWN ? answers[i] : known.termsOf(words[i], vocabulary), known);
      }
      if (word == 0) {
        addRun(known.termsOf(text.spelled()), known);
      }
    }
  }

  private void addRun(int answer, Runs known) {
    if (answer > 0) {
      occurs(answer - 1, 1);
    } else {
      int[] lists = known.lists();
      for (int at = ~answer + 1, end = at + 2 * lists[~answer]; at < end; at += 2) {
        occurs(lists[at], lists[at + 1]);
      }
    }
  }

  private void occurs(int id, int step) {
    position += step;
    lastWord = step == 0 ? lastWord : id;
    append(id, position);
  }

  private void append(int id, int at) {
    if (found == ids.length) {
      ids = ArrayUtil.grow(ids);
      positions = ArrayUtil.growExact(positions, ids.length);
    }
    ids[found] = id;
    positions[found++] = at;
  }

  private void endText(PostingPool.Text text, int firstWord, int length) {
    int end = found;
    int markerCode = -1;
    if (length <= WholeFields.MOST_WORDS) {
      int print = lexicon.printOf(ids[firstWord], lastWord, length);
      append(lexicon.markerOf(print), text.start());
      markerCode = WholeFields.codeOf(print);
    }
    ended.add(new Ended(text, end, markerCode));
  }

  private void post() {
    postings.prepare(ids, found, lexicon.size());
    int from = 0;
    for (Ended next : ended) {
      postings.addText(next.text(), ids, positions, from, next.end());
      from = next.end();
      if (next.markerCode() >= 0) {
        postings.addMarker(ids[from++], next.text(), next.markerCode());
      }
    }
    ended.clear();
    found = 0;
    if (ids.length > USUAL_OCCURRENCES) {
      ids = new int[USUAL_OCCURRENCES];
      positions = new int[USUAL_OCCURRENCES];
    }
  }

  @Override
  NumberLists finish() {
    post();
    // The lexicon may now forget its runs.
    analysis = null;
    runs = null;
    return new Layouts(texts, textsUsed, firstTexts.ints(), firstTexts.length());
  }

  @Override
  long bytes() {
    return super.bytes()
        + (long) Integer.BYTES * (texts.length + firstTexts.length() + 2L * ids.length);
  }

  private static final class Layouts extends NumberLists {
    private final int[] texts;
    private final int used;
    private final int[] firstTexts;
    private final int docs;

    Layouts(int[] texts, int used, int[] firstTexts, int docs) {
      this.texts = texts;
      this.used = used;
      this.firstTexts = firstTexts;
      this.docs = docs;
    }

    @Override
    void read(int doc, IntsRefBuilder into) {
      into.clear();
      into.append(0);
      for (int at = doc < docs ? firstTexts[doc] : used;
          at < used && texts[at + DOC] == doc;
          at += TEXT_INTS) {
        Layout.append(texts[at + FIELD], texts[at + LENGTH], into);
      }
    }
  }
}
