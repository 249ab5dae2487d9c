package io.freshet.search.index.terms;

import org.apache.lucene.util.ArrayUtil;

/** Chains the occurrences of one long text by term, so that each term is posted only once. */
final class TextTerms {
  static final int NONE = -1;

  /** By term id, one more than its first occurrence. All are 0 between texts. */
  private int[] firsts = {};

  private int[] following = {};
  private int[] distinct = {};

  /** Takes the occurrences in [from, to), and returns how many {@link #ids} they have. */
  int chain(int[] ids, int from, int to, int termLimit) {
    firsts = ArrayUtil.growNoCopy(firsts, termLimit);
    following = ArrayUtil.growNoCopy(following, to);
    distinct = ArrayUtil.growNoCopy(distinct, to - from);
    int count = 0;
    for (int i = to - 1; i >= from; i--) {
      int later = firsts[ids[i]] - 1;
      firsts[ids[i]] = i + 1;
      following[i] = later;
      // Without a branch, since none could be predicted.
      distinct[count] = ids[i];
      count += later >>> (Integer.SIZE - 1);
    }
    return count;
  }

  int[] ids() {
    return distinct;
  }

  /** Call it once for each of the text's terms. */
  int takeFirst(int id) {
    int first = firsts[id] - 1;
    firsts[id] = 0;
    return first;
  }

  /** The same term's next occurrence, or {@link #NONE}. */
  int after(int occurrence) {
    return following[occurrence];
  }

  long bytes() {
    return (long) Integer.BYTES * (firsts.length + following.length + distinct.length);
  }
}
