package io.freshet.search.index.docs;

import java.util.Arrays;
import java.util.function.IntConsumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A bit for each doc, which never changes, for any thread. It lies in pages of one window each, and
 * shares with its earlier states all the pages that have not changed.
 */
@SuppressWarnings("ReferenceEquality")
public final class DocBits extends DocSet {
  private static final long[] EMPTY = new long[WINDOW_LONGS];

  /** A filter on the keyword that orders a segment fills whole windows, which share this page. */
  private static final long[] FULL = LongStream.generate(() -> -1).limit(WINDOW_LONGS).toArray();

  private final long[][] pages;
  private final int[] sizes;
  private final int size;

  /** Threads may race to make it, since its fields are final. */
  private @Nullable Spread spread;

  private DocBits(long[][] pages, int[] sizes, int size) {
    this.sizes = sizes;
    this.pages = pages;
    this.size = size;
  }

  /** It is exact. */
  @Override
  public long size() {
    return size;
  }

  @Override
  public int[] sizesByWindow() {
    return sizes;
  }

  public Spread spread() {
    Spread known = spread;
    if (known == null) {
      known = new Spread(this);
      spread = known;
    }
    return known;
  }

  private static long[] page(long[][] pages, int doc) {
    return doc >>> WINDOW_BITS < pages.length ? pages[doc >>> WINDOW_BITS] : EMPTY;
  }

  private static long word(long[][] pages, int doc) {
    return page(pages, doc)[(doc >>> 6) & (WINDOW_LONGS - 1)];
  }

  /** The 64 bits among which this doc's is. */
  public long word(int doc) {
    return word(pages, doc);
  }

  @Override
  public boolean contains(int doc) {
    return (word(pages, doc) >>> doc & 1) != 0;
  }

  @Override
  public int retain(int[] docs, int from, int to) {
    int kept = from;
    for (int first = from; first < to; first += Long.SIZE) {
      long own = 0;
      for (int i = Math.min(to, first + Long.SIZE) - 1; i >= first; i--) {
        own = (own << 1) | ((word(pages, docs[i]) >>> docs[i]) & 1);
      }
      kept = closeUp(docs, first, own, kept);
    }
    return kept;
  }

  @Override
  public boolean addTo(long[] window, int base) {
    long[] page = page(pages, base);
    if (page != EMPTY) {
      or(window, page);
    }
    return page != EMPTY;
  }

  @Override
  public boolean keepIn(long[] window, int base, long[] scratch) {
    long[] page = page(pages, base);
    and(window, page);
    return page != EMPTY;
  }

  /** True only if both have the same docs in the window that starts at a doc. */
  boolean sharesPage(DocBits other, int base) {
    return page(pages, base) == page(other.pages, base);
  }

  /** How many of a window's docs it has, which are so many. */
  public int countAmong(long[] window, int base, int docs) {
    long[] page = page(pages, base);
    return page == EMPTY ? 0 : page == FULL ? docs : countShared(window, page);
  }

  /** How many of the first so many docs it has. They rise. */
  public int countAmong(int[] docs, int count) {
    int shared = 0;
    if (count > 0 && hasPageFor(docs[0], docs[count - 1])) {
      for (int i = 0; i < count; i++) {
        shared += (int) (word(pages, docs[i]) >>> docs[i]) & 1;
      }
    }
    return shared;
  }

  private boolean hasPageFor(int first, int last) {
    for (int base = first & -WINDOW; base <= last; base += WINDOW) {
      if (page(pages, base) != EMPTY) {
        return true;
      }
    }
    return false;
  }

  private static int countShared(long[] one, long[] other) {
    int count = 0;
    for (int i = 0; i < WINDOW_LONGS; i++) {
      count += Long.bitCount(one[i] & other[i]);
    }
    return count;
  }

  /** In rising order. */
  public void forEach(IntConsumer each) {
    for (int page = 0; page < pages.length; page++) {
      forEachIn(page << WINDOW_BITS, each);
    }
  }

  /** The same for the window that starts at a doc. */
  public void forEachIn(int window, IntConsumer each) {
    int end = page(pages, window) == EMPTY ? window : window + WINDOW;
    for (int base = window; base < end; base += Long.SIZE) {
      for (long word = word(base); word != 0; word &= word - 1) {
        each.accept(base + Long.numberOfTrailingZeros(word));
      }
    }
  }

  /** It costs a step for each page, and a copy of those in which the other has a bit. */
  public DocBits union(DocBits other) {
    Builder both = toBuilder();
    for (int page = 0; page < other.pages.length; page++) {
      for (int i = 0; other.sizes[page] > 0 && i < WINDOW_LONGS; i++) {
        both.add((page << WINDOW_BITS) + Long.SIZE * i, other.pages[page][i]);
      }
    }
    return both.freeze();
  }

  public Builder toBuilder() {
    Builder builder = new Builder();
    builder.pages = pages.clone();
    builder.isOwn = new boolean[pages.length];
    builder.sizes = sizes.clone();
    builder.size = size;
    builder.frozen = this;
    return builder;
  }

  /** Bits that one thread changes. */
  public static final class Builder {
    private long[][] pages = {};

    /** By page, whether no frozen state has it. */
    private boolean[] isOwn = {};

    private int[] sizes = {};
    private int size;
    private @Nullable DocBits frozen;

    public int size() {
      return size;
    }

    /** The 64 bits among which this doc's is. */
    public long word(int doc) {
      return DocBits.word(pages, doc);
    }

    public boolean get(int doc) {
      return (word(doc) >>> doc & 1) != 0;
    }

    public void set(int doc, boolean value) {
      long word = word(doc);
      setWord(doc, (word & ~(1L << doc)) | (value ? 1L : 0L) << doc);
    }

    /** Sets the docs from {@code first} on whose bits these are, the lowest first. */
    public void add(int first, long bits) {
      setWord(first, word(first) | bits << first);
      if (first % Long.SIZE != 0) {
        setWord(first + Long.SIZE, word(first + Long.SIZE) | bits >>> -first);
      }
    }

    /** Replaces the 64 bits among which this doc's is. */
    public void setWord(int doc, long bits) {
      long old = word(doc);
      if (old != bits) {
        ownPage(doc >>> WINDOW_BITS)[(doc >>> 6) & (WINDOW_LONGS - 1)] = bits;
        int more = Long.bitCount(bits) - Long.bitCount(old);
        sizes[doc >>> WINDOW_BITS] += more;
        size += more;
      }
    }

    /** Sets the docs of a window's bits. */
    public void addWindow(int base, long[] window) {
      long[] page = ownPage(base >>> WINDOW_BITS);
      or(page, window);
      int more = countShared(page, page) - sizes[base >>> WINDOW_BITS];
      sizes[base >>> WINDOW_BITS] += more;
      size += more;
    }

    private long[] ownPage(int number) {
      if (number >= pages.length) {
        int known = pages.length;
        pages = Arrays.copyOf(pages, number + 1);
        isOwn = Arrays.copyOf(isOwn, number + 1);
        sizes = Arrays.copyOf(sizes, number + 1);
        Arrays.fill(pages, known, pages.length, EMPTY);
      }
      if (!isOwn[number]) {
        pages[number] = pages[number].clone();
        isOwn[number] = true;
        frozen = null;
      }
      return pages[number];
    }

    public DocBits freeze() {
      if (frozen == null) {
        for (int page = 0; page < pages.length; page++) {
          if (isOwn[page] && sizes[page] % WINDOW == 0) {
            pages[page] = sizes[page] == 0 ? EMPTY : FULL;
          }
        }
        frozen = new DocBits(pages.clone(), sizes.clone(), size);
        Arrays.fill(isOwn, false);
      }
      return frozen;
    }
  }
}
