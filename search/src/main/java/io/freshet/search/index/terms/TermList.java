package io.freshet.search.index.terms;

import org.apache.lucene.util.BytesRefBuilder;

/**
 * A dictionary's terms and maybe others, in any order, for any thread. Each has a <em>mark</em>,
 * and those rise from 0.
 */
public interface TermList {
  /** Lists that have the same one differ only in their {@link #end}. */
  Object identity();

  /** How many terms it has. */
  int size();

  /** The mark after the last term's. */
  int end();

  /** Reads a term, and returns the next one's mark. */
  int read(int mark, BytesRefBuilder into);
}
