package io.freshet.search.index.terms;

import static io.freshet.search.index.terms.Postings.CODE_BITS;

import io.freshet.search.index.docs.DocSet;

/** A list that gives one window after another without a seek, for one thread. */
final class ListWalk extends DocSet {
  private static final int MOST_READ_AHEAD = 512;

  private final ListPostings list;
  private int[] entries = {};

  /** The window that starts with the next entry. */
  private int nextBase = -1;

  /** The list's index after the entries that have been read. */
  private int read;

  private int next;
  private int end;

  ListWalk(ListPostings list) {
    this.list = list;
  }

  @Override
  public boolean addTo(long[] window, int base) {
    if (base != nextBase) {
      read = list.seek(base);
      next = 0;
      end = 0;
    }
    nextBase = base + WINDOW;
    boolean added = false;
    while (next < end || readAhead()) {
      int at = next;
      for (int doc; at < end && (doc = (entries[at] >>> CODE_BITS) - base) < WINDOW; at++) {
        window[doc >>> 6] |= 1L << doc;
      }
      added |= at > next;
      next = at;
      if (at < end) {
        break;
      }
    }
    return added;
  }

  /** It reads more each time, since a walk may end after one window. */
  private boolean readAhead() {
    int length = Math.min(list.count - read, Math.clamp(2L * end, 32, MOST_READ_AHEAD));
    entries = entries.length < length ? new int[length] : entries;
    list.copy(read, read + length, entries, 0);
    read += length;
    next = 0;
    end = length;
    return length > 0;
  }

  @Override
  public long size() {
    return list.size();
  }

  @Override
  public boolean contains(int doc) {
    return list.contains(doc);
  }
}
