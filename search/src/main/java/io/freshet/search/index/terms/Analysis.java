package io.freshet.search.index.terms;

import java.nio.ByteBuffer;

/**
 * Finds the terms of a text. Those of a whole text must be those of its runs between spaces, one
 * after another, since an overlay asks about each distinct run only once. Equal analyses share
 * their answers.
 */
public interface Analysis {
  /** Takes the terms in order. */
  interface Sink {
    /**
     * @param term its UTF-8 is in [from, to), and only for the time of the call
     * @param step how far the term is from the one before; 0 puts it at the same position
     */
    void accept(byte[] term, int from, int to, int step);
  }

  void analyze(ByteBuffer utf8, Sink sink);
}
