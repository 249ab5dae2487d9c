package io.freshet.search.index.terms;

import java.io.IOException;
import org.apache.lucene.util.IntsRefBuilder;

/** Lists of small numbers, none of them empty: the gaps between positions, or layouts. */
public abstract class NumberLists {
  /** Of keywords, and of postings that were merged for a search. */
  static final NumberLists NONE =
      new NumberLists() {
        @Override
        void read(int index, IntsRefBuilder into) {
          throw new IllegalStateException("only text has positions");
        }
      };

  abstract void read(int index, IntsRefBuilder into);

  /** As {@link Dictionary#touch}, for the two reads that lead to a list. */
  long touch(int index, int reads) {
    return 0;
  }

  /**
   * Writes some lists in a row.
   *
   * @param newDocs for each of them, a negative number if it is left out
   */
  void copy(int first, int[] newDocs, int count, ListsWriter out) throws IOException {
    for (int i = 0; i < count; i++) {
      if (newDocs[i] >= 0) {
        read(first + i, out.numbers);
        out.addNumbers();
      }
    }
  }
}
