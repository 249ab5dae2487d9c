package io.freshet.search.index.terms;

import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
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
  private static final long ONES = 0x0101010101010101L;

  // A text is one field of one doc: three ints.
  private static final int DOC = 0;
  private static final int FIELD = 1;
  private static final int LENGTH = 2;
  private static final int TEXT_INTS = 3;

  /** Occurrences are kept for as long as a field lasts, but not the room for a long one. */
  private static final int USUAL_OCCURRENCES = 4 * KeyBatch.SIZE;

  /**
   * A text that has ended. Its occurrences lie before {@code end}, and then its marker if it has
   * one.
   */
  private record Ended(PostingPool.Text text, int end, int markerCode) {}

  private final Yardstick yardstick;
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

  // The text of the latest occurrence, or -1 once it has ended.
  private int text = -1;
  private int doc = -1;
  private int start;
  private int position;
  private int firstWord;
  private int lastWord;

  TextIntake(Lexicon lexicon, Yardstick yardstick, int room) {
    super(lexicon, new PostingPool(/* positions= */ true, room));
    this.yardstick = yardstick;
  }

  @SuppressWarnings({"ByteBufferBackingArray", "ReferenceEquality"}) // callers wrap a whole array
  void add(int newest, int field, ByteBuffer utf8, Analysis wanted) {
    if (analysis != wanted) {
      Runs known = lexicon.runs(wanted);
      if (known != runs) {
        lookUp();
      }
      analysis = wanted;
      runs = known;
    }
    int added = textsUsed;
    while (firstTexts.length() <= newest) {
      firstTexts.append(added);
    }
    textsUsed += TEXT_INTS;
    texts = ArrayUtil.grow(texts, textsUsed);
    texts[added + DOC] = newest;
    texts[added + FIELD] = field;
    byte[] bytes = utf8.array();
    int limit = utf8.limit();
    for (int from = utf8.position(), to; from < limit; from = to + 1) {
      to = nextSpace(bytes, from, limit);
      if (to > from && waiting.add(bytes, from, to, added)) {
        lookUp();
      }
    }
  }

  /** Or the limit. It tests eight bytes at a time. */
  private static int nextSpace(byte[] text, int from, int limit) {
    for (int at = from; at < limit; at += Long.BYTES) {
      long zeroAtSpaces = Keys.eightAt(text, at) ^ (' ' * ONES);
      long marks = (zeroAtSpaces - ONES) & ~zeroAtSpaces & (ONES << 7);
      if (marks != 0) {
        return Math.min(limit, at + (Long.numberOfTrailingZeros(marks) >>> 3));
      }
    }
    return limit;
  }

  private void lookUp() {
    if (waiting.count == 0) {
      return;
    }
    Runs known = requireNonNull(runs);
    known.findMost(waiting, answers);
    for (int i = 0; i < waiting.count; i++) {
      if (waiting.tags[i] != text) {
        endText();
        startText(waiting.tags[i]);
      }
      int answer =
          answers[i] != KeyTable.ABSENT
              ? answers[i]
              : known.termsOf(waiting.keys, waiting.starts[i], waiting.hashes[i]);
      if (answer >= 0) {
        occurs(answer, 1);
      } else {
        int[] lists = known.lists();
        for (int at = ~answer + 1, end = at + 2 * lists[~answer]; at < end; at += 2) {
          occurs(lists[at], lists[at + 1]);
        }
      }
    }
    waiting.clear();
  }

  private void startText(int next) {
    text = next;
    if (texts[text + DOC] != doc) {
      doc = texts[text + DOC];
      position = -1;
    }
    start = position + 1;
    firstWord = found;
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

  private void endText() {
    int length = position + 1 - start;
    if (text >= 0 && length > 0) {
      texts[text + LENGTH] = length;
      int end = found;
      int markerCode = -1;
      if (length <= WholeFields.MOST_WORDS) {
        int print = lexicon.printOf(ids[firstWord], lastWord, length);
        append(lexicon.markerOf(print), start);
        markerCode = WholeFields.codeOf(print);
      }
      Yardstick.Field field = yardstick.of(texts[text + FIELD]);
      double damping = Yardstick.damping(length, field.meanLength());
      ended.add(
          new Ended(
              new PostingPool.Text(doc, start, field.weight() / yardstick.unit, damping),
              end,
              markerCode));
    }
    text = -1;
    if (found >= KeyBatch.SIZE) {
      post();
    }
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
    lookUp();
    endText();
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
