package io.freshet.search.index.terms;

import static java.util.Objects.requireNonNull;

import io.freshet.search.index.upkeep.MappedFiles;
import io.freshet.search.index.upkeep.Retired;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.apache.lucene.codecs.CodecUtil;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.MemorySegmentAccessInput;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;

/**
 * A durable segment in one mapped file, which never changes. Its parts, in order:
 *
 * <ul>
 *   <li>for each term, its {@link StoredLists} of positions, and then its docs as {@link
 *       PackedPostings} or {@link BitPostings}, and if they are many its {@link Tier}s;
 *   <li>the docs' {@link Layout}s;
 *   <li>the terms in order. Each is one of {@link Keys}, with its count of docs as the value, and
 *       then a long with the offset of its docs and its highest code;
 *   <li>the places of every sixteenth term, for seeking;
 *   <li>a hash table of the terms' places, in equal chunks;
 *   <li>a summary, and that summary's offset.
 * </ul>
 *
 * A term's place counts longs from the first term. Keywords have no positions and no layouts.
 */
final class DiskSegment implements Segment.Contents, Dictionary, TermList, Retired.Stored {
  static final String FORMAT = "FreshetTerms";
  static final int VERSION = 4;
  static final int TERMS_PER_SAMPLE = 16;
  static final ValueLayout.OfLong LONG =
      ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
  static final ValueLayout.OfInt INT =
      ValueLayout.JAVA_INT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

  final int maxDoc;
  private final Path path;
  private final IndexInput in;
  private final MemorySegment file;
  private final Object identity = new Object();
  private final boolean isText;
  private final int termCount;
  private final long terms;
  private final long samples;
  private final long table;
  private final TermTable shape;
  private final Yardstick yardstick;
  private final NumberLists layouts;

  private DiskSegment(Path path, IndexInput in) throws IOException {
    this.path = path;
    this.in = in;
    CodecUtil.checkHeader(in, FORMAT, VERSION, VERSION);
    file = requireNonNull(((MemorySegmentAccessInput) in).segmentSliceOrNull(0, in.length()));
    in.seek(file.get(LONG, in.length() - CodecUtil.footerLength() - Long.BYTES));
    isText = in.readByte() != 0;
    maxDoc = in.readVInt();
    termCount = in.readVInt();
    terms = in.readVLong();
    samples = in.readVLong();
    table = in.readVLong();
    shape = TermTable.of(termCount, in.readLong());
    yardstick = Yardstick.readFrom(in);
    layouts = lists(terms, maxDoc, StoredLists.LAYOUTS_SKIP_BITS);
  }

  /** A file of an earlier run must have been checked. */
  static DiskSegment open(Path path) throws IOException {
    IndexInput in = null;
    try (Directory folder = MappedFiles.in(requireNonNull(path.getParent()))) {
      in = folder.openInput(path.getFileName().toString(), IOContext.DEFAULT);
      DiskSegment segment = new DiskSegment(path, in);
      MappedFiles.mapPages(path, segment.file);
      return segment;
    } catch (IOException | RuntimeException e) {
      IOUtils.closeWhileHandlingException(in);
      throw e;
    }
  }

  /** The same once more, for a merge, which would otherwise wait for each missing page alone. */
  DiskSegment reopenInOrder() throws IOException {
    IndexInput again = null;
    try (Directory folder = MappedFiles.readInOrder(requireNonNull(path.getParent()))) {
      again = folder.openInput(path.getFileName().toString(), IOContext.DEFAULT);
      return new DiskSegment(path, again);
    } catch (IOException | RuntimeException e) {
      IOUtils.closeWhileHandlingException(again);
      throw e;
    }
  }

  /** A merge calls this first, so that it never gives damage a new checksum. */
  void check() throws IOException {
    MappedFiles.check(path);
  }

  long bytes() {
    return file.byteSize();
  }

  private NumberLists lists(long end, int count, int skipBits) {
    return isText ? new StoredLists(file, end, count, skipBits) : NumberLists.NONE;
  }

  private long longAt(long place) {
    return file.get(LONG, terms + Long.BYTES * place);
  }

  @Override
  public @Nullable Postings find(Term term) {
    long place = placeOf(term, /* compare= */ true);
    return place < 0 ? null : postingsAt(place);
  }

  /** Or -1. Without comparing, it is the first term that has the same hash. */
  private long placeOf(Term term, boolean compare) {
    int hash = shape.hash(term.key);
    for (long slot = shape.slotOf(hash); ; slot = shape.after(slot)) {
      long held = slotAt(slot);
      if (held == 0
          || (TermTable.hashIn(held) == hash
              && (!compare || isAt(TermTable.placeIn(held), term.key)))) {
        return TermTable.placeIn(held);
      }
    }
  }

  private long slotAt(long slot) {
    return file.get(LONG, table + Long.BYTES * slot);
  }

  @Override
  public long touch(Term term, int reads) {
    if (reads == 1) {
      return slotAt(shape.slotOf(shape.hash(term.key)));
    }
    long place = placeOf(term, /* compare= */ reads == READS_TO_DOCS);
    if (place < 0) {
      return 0;
    }
    return reads == READS_TO_DOCS
        ? file.get(INT, longAt(place + term.key.length) >>> Postings.CODE_BITS)
        : longAt(place) + longAt(Math.min(place + term.key.length, (samples - terms) / Long.BYTES));
  }

  private boolean isAt(long place, long[] key) {
    boolean same = (int) longAt(place) == Keys.length(key, 0);
    for (int i = 1; same && i < key.length; i++) {
      same = longAt(place + i) == key[i];
    }
    return same;
  }

  private Postings postingsAt(long place) {
    long head = longAt(place);
    int count = (int) (head >>> Integer.SIZE);
    long tail = longAt(place + Keys.size((int) head));
    long docs = tail >>> Postings.CODE_BITS;
    int ceiling = (int) tail & Postings.CODE_MASK;
    NumberLists gaps = lists(docs, count, StoredLists.POSITIONS_SKIP_BITS);
    return BitPostings.suits(count, maxDoc)
        ? new BitPostings(file, docs, maxDoc, count, ceiling, gaps)
        : new PackedPostings(file, docs, maxDoc, count, ceiling, gaps);
  }

  @Override
  public TermCursor terms() {
    return new Cursor(0);
  }

  @Override
  public TermCursor commonTerms(int fewestDocs) {
    return new Cursor(fewestDocs);
  }

  @Override
  public IntStream sampleDocCounts(int stride) {
    return IntStream.range(0, termCount / stride)
        .map(i -> (int) (longAt(placeOfSample(i * stride / TERMS_PER_SAMPLE)) >>> Integer.SIZE));
  }

  private long placeOfSample(int number) {
    return file.get(LONG, samples + (long) Long.BYTES * number);
  }

  @Override
  public long termCount() {
    return termCount;
  }

  @Override
  public TermList termList() {
    return this;
  }

  @Override
  public int size() {
    return termCount;
  }

  @Override
  public int end() {
    return Math.toIntExact((samples - terms) / Long.BYTES);
  }

  @Override
  public int read(int mark, BytesRefBuilder into) {
    int length = (int) longAt(mark);
    into.growNoCopy(length);
    into.setLength(length);
    MemorySegment.copy(
        file, ValueLayout.JAVA_BYTE, terms + Long.BYTES * (mark + 1L), into.bytes(), 0, length);
    return mark + Keys.size(length) + 1;
  }

  @Override
  public NumberLists layouts() {
    return layouts;
  }

  @Override
  public Yardstick yardstick() {
    return yardstick;
  }

  @Override
  public Object identity() {
    return identity;
  }

  @Override
  public Dictionary dictionary(int docs) {
    return this;
  }

  @Override
  public Path path() {
    return path;
  }

  @Override
  public void close() throws IOException {
    in.close();
  }

  private final class Cursor extends TermCursor {
    private final long end = (samples - terms) / Long.BYTES;
    private final BytesRefBuilder term = new BytesRefBuilder();
    private final int fewestDocs;
    private long[] key = {};
    private long place;
    private long next;

    /** The one at which the last seek began to step. */
    private int sample;

    Cursor(int fewestDocs) {
      this.fewestDocs = fewestDocs;
    }

    /** Reads a term's key, and returns the next term's place. */
    private long readKey(long at) {
      int longs = Keys.size((int) longAt(at));
      key = ArrayUtil.grow(key, longs);
      for (int i = 0; i < longs; i++) {
        key[i] = longAt(at + i);
      }
      return at + longs + 1;
    }

    private void passOverRareTerms() {
      for (long head; next < end && (head = longAt(next)) >>> Integer.SIZE < fewestDocs; ) {
        next += Keys.size((int) head) + 1;
      }
    }

    private int compareAt(long at, long[] wanted) {
      readKey(at);
      return Keys.compare(key, 0, wanted, 0);
    }

    private boolean isAtOrBefore(int number, long[] wanted) {
      return compareAt(placeOfSample(number), wanted) <= 0;
    }

    @Override
    void moveBefore(long[] wanted) {
      // An automaton seeks many times, each a little further on.
      int count = Math.ceilDiv(termCount, TERMS_PER_SAMPLE);
      int low = 0;
      int high = count;
      if (sample > 0 && isAtOrBefore(sample, wanted)) {
        low = sample;
        int step = 1;
        for (; low + step < count && isAtOrBefore(low + step, wanted); step *= 2) {
          low += step;
        }
        high = Math.min(count, low + step);
      }
      while (high - low > 1) {
        int middle = (low + high) >>> 1;
        if (isAtOrBefore(middle, wanted)) {
          low = middle;
        } else {
          high = middle;
        }
      }
      sample = low;
      next = low == 0 ? 0 : placeOfSample(low);
      if (place > next && compareAt(place, wanted) <= 0) {
        next = place;
      }
      while (next < end) {
        long after = readKey(next);
        if (Keys.compare(key, 0, wanted, 0) >= 0) {
          return;
        }
        next = after;
      }
    }

    @Override
    public @Nullable BytesRef next() {
      if (fewestDocs > 1) {
        passOverRareTerms();
      }
      if (next == end) {
        return null;
      }
      place = next;
      next = readKey(place);
      Keys.read(key, 0, term);
      return term();
    }

    @Override
    public BytesRef term() {
      return term.get();
    }

    @Override
    public int docFreq() {
      return (int) (key[0] >>> Integer.SIZE);
    }

    @Override
    public Postings postings() {
      return postingsAt(place);
    }
  }
}
