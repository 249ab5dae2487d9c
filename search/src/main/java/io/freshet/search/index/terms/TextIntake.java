package io.freshet.search.index.terms;

import static java.util.Objects.requireNonNull;

import io.freshet.packing.CodedText;
import io.freshet.packing.Vocabulary;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.IntsRefBuilder;
import org.jspecify.annotations.Nullable;

/**
 * Posts the words of all of a doc's text fields to one list a term. A field's words are posted only
 * once it has ended, since their weights depend on its length.
 */
final class TextIntake extends Intake {
  /**
   * So many words wait, so that the tables of the commonest stay in the cache while they are used.
   */
  private static final int BATCH = 16_384;

  /** So many occurrences are posted together. */
  private static final int POSTED_TOGETHER = 256;

  /** A run that is spelled out may be long, and have many terms. */
  private static final int MOST_SPELLED_BYTES = 16 << 10;

  // A text is one field of one doc: three ints.
  private static final int DOC = 0;
  private static final int FIELD = 1;
  private static final int LENGTH = 2;
  private static final int TEXT_INTS = 3;

  /** Occurrences are kept for as long as a field lasts, but not the room for a huge one. */
  private static final int MOST_OCCURRENCES_KEPT = 2 * BATCH;

  private static final int USUAL_OCCURRENCES = 2 * POSTED_TOGETHER;

  /**
   * A text that has been looked up. Its occurrences lie before {@code end}, and then its marker.
   */
  private static final class Ended {
    final PostingPool.Text text;
    final int end;
    final int length;
    final int firstWord;
    final int lastWord;
    int print;

    Ended(PostingPool.Text text, int end, int length, int firstWord, int lastWord) {
      this.text = text;
      this.end = end;
      this.length = length;
      this.firstWord = firstWord;
      this.lastWord = lastWord;
    }

    boolean hasMarker() {
      return length <= WholeFields.MOST_WORDS;
    }
  }

  private final Gains gains;
  private final Vocabulary vocabulary;
  private final List<Ended> ended = new ArrayList<>();
  private @Nullable Analysis analysis;
  private @Nullable Runs runs;

  private int[] texts = {};
  private int textsUsed;

  /** By doc, where its texts start. Docs without any may be missing at the end. */
  private final IntsRefBuilder firstTexts = new IntsRefBuilder();

  // Words that have not been looked up. They are those of the texts from the first that waits,
  // whose lengths say how many each has.
  private int[] words = {};
  private int[] answers = {};
  private int waiting;
  private int firstWaitingText;
  private int spelledBytes;
  private final Queue<byte[]> spelled = new ArrayDeque<>();

  // Occurrences of terms that are not in the postings yet.
  private int[] ids = new int[USUAL_OCCURRENCES];
  private int[] positions = new int[USUAL_OCCURRENCES];
  private int found;

  // Of the text that is being looked up.
  private int doc = -1;
  private int position;
  private int lastWord;

  TextIntake(Lexicon lexicon, Yardstick yardstick, int room, Vocabulary vocabulary) {
    super(lexicon, new PostingPool(/* positions= */ true, room));
    this.vocabulary = vocabulary;
    gains = new Gains(yardstick);
  }

  @SuppressWarnings("ReferenceEquality")
  void add(int newest, int field, CodedText text, Analysis wanted) {
    if (analysis != wanted) {
      Runs known = lexicon.runs(wanted);
      if (known != runs) {
        lookUp();
      }
      analysis = wanted;
      runs = known;
    }
    int first = waiting;
    while (text.hasMore()) {
      if (waiting == words.length) {
        words = ArrayUtil.grow(words);
      }
      int word = text.next();
      words[waiting++] = word;
      if (word == 0) {
        byte[] run = text.spelled();
        spelled.add(run);
        spelledBytes += run.length;
      }
    }
    while (firstTexts.length() <= newest) {
      firstTexts.append(textsUsed);
    }
    texts = ArrayUtil.grow(texts, textsUsed + TEXT_INTS);
    texts[textsUsed + DOC] = newest;
    texts[textsUsed + FIELD] = field;
    texts[textsUsed + LENGTH] = waiting - first;
    textsUsed += TEXT_INTS;
    if (waiting >= BATCH || spelledBytes >= MOST_SPELLED_BYTES) {
      lookUp();
    }
  }

  private void lookUp() {
    if (firstWaitingText == textsUsed) {
      return;
    }
    Runs known = requireNonNull(runs);
    answers = ArrayUtil.growNoCopy(answers, waiting);
    known.findMost(words, waiting, vocabulary, answers);
    for (int from = 0; firstWaitingText < textsUsed; firstWaitingText += TEXT_INTS) {
      int to = from + texts[firstWaitingText + LENGTH];
      lookUp(firstWaitingText, from, to, known);
      from = to;
      if (found >= POSTED_TOGETHER) {
        post();
      }
    }
    post();
    if (waiting > 2 * BATCH) {
      words = new int[0];
      answers = new int[0];
    }
    waiting = 0;
    spelledBytes = 0;
  }

  private void lookUp(int text, int from, int to, Runs known) {
    if (texts[text + DOC] != doc) {
      doc = texts[text + DOC];
      position = -1;
    }
    int start = position + 1;
    int first = found;
    for (int i = from; i < to; i++) {
      addRun(answers[i] != Runs.UNKNOWN ? answers[i] : answerFor(words[i], known), known);
    }
    int length = position + 1 - start;
    texts[text + LENGTH] = length;
    if (length > 0) {
      PostingPool.Text whole =
          new PostingPool.Text(doc, start, gains.of(texts[text + FIELD], length));
      ended.add(new Ended(whole, found, length, ids[first], lastWord));
      if (ended.getLast().hasMarker()) {
        append(0, start);
      }
    }
  }

  private int answerFor(int word, Runs known) {
    return word == 0 ? known.termsOf(spelled.remove()) : known.termsOf(word, vocabulary);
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

  private void findMarkers() {
    for (int i = 0; i < ended.size(); i++) {
      Ended next = ended.get(i);
      if (next.hasMarker()) {
        next.print = lexicon.printOf(next.firstWord, next.lastWord, next.length);
      }
    }
    for (int i = 0; i < ended.size(); i++) {
      Ended next = ended.get(i);
      if (next.hasMarker()) {
        ids[next.end] = lexicon.markerOf(next.print);
      }
    }
  }

  private void post() {
    findMarkers();
    int beforeLast = ended.size() < 2 ? 0 : ended.get(ended.size() - 2).end;
    postings.prepare(
        ids, PostingPool.isLong(found - beforeLast) ? beforeLast : found, lexicon.size());
    int from = 0;
    for (Ended next : ended) {
      postings.addText(next.text, ids, positions, from, next.end);
      from = next.end;
      if (next.hasMarker()) {
        postings.addMarker(ids[from++], next.text, WholeFields.codeOf(next.print));
      }
    }
    ended.clear();
    found = 0;
    if (ids.length > MOST_OCCURRENCES_KEPT) {
      ids = new int[USUAL_OCCURRENCES];
      positions = new int[USUAL_OCCURRENCES];
    }
  }

  @Override
  NumberLists finish() {
    lookUp();
    // The lexicon may now forget its runs.
    analysis = null;
    runs = null;
    return new Layouts(texts, textsUsed, firstTexts.ints(), firstTexts.length());
  }

  @Override
  long bytes() {
    return super.bytes()
        + (long) Integer.BYTES * (texts.length + firstTexts.length() + 2L * (ids.length + waiting));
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
