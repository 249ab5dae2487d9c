package io.freshet.search.index.terms;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.SmallFloat;
import org.jspecify.annotations.Nullable;

/**
 * One field of an overlay, which holds either text or keywords. What it is given waits, across
 * documents, until there is enough to look up together or until a view needs it.
 */
final class OverlayField {
  final TermField field;
  private final Lexicon lexicon;
  private final PostingPool postings;
  private final KeyBatch keywords = new KeyBatch();
  private final RunBatch words = new RunBatch();
  private final int[] answers = new int[KeyBatch.SIZE];

  /** The latest text, with spaces after it. */
  private byte[] padded = {};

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
    postings = new PostingPool(field.hasPositions(), previous == null ? null : previous.postings);
  }

  void addKeyword(int newest, byte[] term) {
    if (keywords.add(term, newest)) {
      lookUpKeywords();
    }
  }

  private void lookUpKeywords() {
    lexicon.ids.findMost(keywords, answers);
    for (int i = 0; i < keywords.count; i++) {
      int id =
          answers[i] != KeyTable.ABSENT
              ? answers[i]
              : lexicon.idOf(keywords.keys, keywords.starts[i], keywords.hashes[i]);
      occurs(id, keywords.docs[i], 1);
    }
    keywords.clear();
  }

  void addText(int newest, ByteBuffer utf8, Analysis analysis) {
    if (runs == null) {
      runs = lexicon.runs(analysis);
    }
    int end = utf8.remaining();
    padded = ArrayUtil.growNoCopy(padded, end + RunBatch.TOO_LONG);
    utf8.get(utf8.position(), padded, 0, end);
    Arrays.fill(padded, end, end + RunBatch.TOO_LONG, (byte) ' ');
    for (int at = 0; at < end; ) {
      at = words.add(padded, at, end, newest);
      if (words.isFull()) {
        lookUpWords(runs);
      } else if (at < end) {
        lookUpWords(runs);
        int start = at;
        while (padded[at] != ' ') {
          at++;
        }
        answered(runs, runs.analyze(ByteBuffer.wrap(padded, start, at - start)), newest);
      }
    }
  }

  private void lookUpWords(Runs known) {
    known.findAll(words, answers);
    for (int i = 0; i < words.count; i++) {
      answered(
          known, answers[i] != Runs.UNKNOWN ? answers[i] : known.learn(words, i), words.docs[i]);
    }
    words.count = 0;
  }

  private void answered(Runs known, int answer, int in) {
    if (answer >= 0) {
      occurs(answer, in, 1);
    } else {
      int[] lists = known.lists();
      for (int at = ~answer + 1, end = at + 2 * lists[~answer]; at < end; at += 2) {
        occurs(lists[at], in, lists[at + 1]);
      }
    }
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

  long bytes() {
    return postings.bytes() + norms.length + padded.length;
  }

  /** The field as it is now, for any thread; null if it has no terms. */
  @Nullable OverlayTerms freeze(int maxDoc) {
    if (runs == null) {
      lookUpKeywords();
    } else {
      lookUpWords(runs);
    }
    post();
    writeNorm();
    if (docCount == 0) {
      return null;
    }
    return new OverlayTerms(
        field,
        lexicon,
        postings,
        new OverlayTerms.Extent(
            maxDoc,
            lexicon.size(),
            postings.terms(),
            norms,
            postings.repeats(),
            docCount,
            postings.postings(),
            field.hasFrequencies() ? occurrenceCount : postings.postings()));
  }
}
