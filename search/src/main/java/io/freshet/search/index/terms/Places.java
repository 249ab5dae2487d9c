package io.freshet.search.index.terms;

import org.apache.lucene.util.IntsRefBuilder;

/** Where one term stands in the docs of a segment. */
public interface Places {
  /** Reads the term's positions in a doc, in rising order, and says whether there are any. */
  boolean positions(int doc, IntsRefBuilder into);
}
