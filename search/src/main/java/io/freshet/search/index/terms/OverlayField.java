package io.freshet.search.index.terms;

import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.SmallFloat;
import org.jspecify.annotations.Nullable;

/**
 * One field of an overlay, which holds either text or keywords. What it is given waits, across
 * documents, until there is enough to look up together or until a view needs it.
 */
final class OverlayField {
  private static final long ONES = 0x0101010101010101L;

  final TermField field;
  private final Lexicon lexicon;
  private final PostingPool postings;
  private final TermOrder order;
  private final KeyBatch waiting = new KeyBatch();
  private final int[] answers = new int[KeyBatch.SIZE];

  /** Null for keywords. */
  private @Nullable Runs runs;

  // Occurrences of terms that are not in the postings yet.
  private final int[] ids = new int[KeyBatch.SIZE];
  private final int[] docs = new int[KeyBatch.SIZE];
  private final int[] positions = new int[KeyBatch.SIZE];
  private int found;

  private byte[] norms = {};
  private long occurrenceCount;
  private int docCount;

  // The doc of the latest occurrence.
  private int doc = -1;
  private int position;
  private int length;

  OverlayField(TermField field, Lexicon lexicon, @Nullable OverlayField previous) {
    this.field = field;
    this.lexicon = lexicon;
    order = new TermOrder(lexicon);
    postings = new PostingPool(field.hasPositions(), previous == null ? null : previous.postings);
  }

  void addKeyword(int newest, byte[] term) {
    if (waiting.add(term, 0, term.length, newest)) {
      lookUp();
    }
  }

  @SuppressWarnings("ByteBufferBackingArray") // callers wrap a whole array
  void addText(int newest, ByteBuffer utf8, Analysis analysis) {
    if (runs == null) {
      runs = lexicon.runs(analysis);
    }
    byte[] text = utf8.array();
    int limit = utf8.limit();
    for (int start = utf8.position(), end; start < limit; start = end + 1) {
      end = nextSpace(text, start, limit);
      if (end > start && waiting.add(text, start, end, newest)) {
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
    Runs known = runs;
    if (known == null) {
      lexicon.ids.findMost(waiting, answers);
    } else {
      known.findMost(waiting, answers);
    }
    for (int i = 0; i < waiting.count; i++) {
      int answer = answers[i] != KeyTable.ABSENT ? answers[i] : learn(i);
      if (answer >= 0) {
        occurs(answer, waiting.docs[i], 1);
      } else {
        int[] lists = requireNonNull(known).lists();
        for (int at = ~answer + 1, end = at + 2 * lists[~answer]; at < end; at += 2) {
          occurs(lists[at], waiting.docs[i], lists[at + 1]);
        }
      }
    }
    waiting.clear();
  }

  private int learn(int index) {
    return runs == null
        ? lexicon.idOf(waiting.keys, waiting.starts[index], waiting.hashes[index])
        : runs.termsOf(waiting.keys, waiting.starts[index], waiting.hashes[index]);
  }

  private void occurs(int id, int in, int step) {
    if (in != doc) {
      writeNorm();
      doc = in;
      docCount++;
      position = -1;
      length = 0;
    }
    position += step;
    length += Integer.signum(step);
    ids[found] = id;
    docs[found] = in;
    positions[found] = position;
    if (++found == ids.length) {
      post();
    }
  }

  private void post() {
    postings.add(ids, docs, positions, found, lexicon.size());
    occurrenceCount += found;
    found = 0;
  }

  private void writeNorm() {
    if (doc >= 0) {
      norms = ArrayUtil.grow(norms, doc + 1);
      norms[doc] = SmallFloat.intToByte4(length);
    }
  }

  /** Nothing more will be added. */
  void finish() {
    lookUp();
    runs = null;
  }

  long bytes() {
    return postings.bytes() + norms.length;
  }

  /** The field as it is now, for any thread; null if it has no terms. */
  @Nullable OverlayTerms freeze(int maxDoc) {
    lookUp();
    post();
    writeNorm();
    if (docCount == 0) {
      return null;
    }
    return new OverlayTerms(
        field,
        lexicon,
        postings,
        order,
        new OverlayTerms.Extent(
            maxDoc,
            lexicon.size(),
            postings.listing(),
            postings.terms(),
            norms,
            postings.repeats(),
            docCount,
            postings.postings(),
            field.hasFrequencies() ? occurrenceCount : postings.postings()));
  }
}
