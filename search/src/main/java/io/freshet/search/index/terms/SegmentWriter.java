package io.freshet.search.index.terms;

import static io.freshet.search.index.terms.Postings.CODE_BITS;
import static io.freshet.search.index.terms.Postings.CODE_MASK;
import static java.util.Objects.requireNonNull;

import com.google.common.io.Closer;
import io.freshet.search.index.upkeep.NewFile;
import io.freshet.search.index.upkeep.PoliteThread;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.lucene.codecs.CodecUtil;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.store.MMapDirectory;
import org.apache.lucene.store.NoLockFactory;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.IOUtils;
import org.apache.lucene.util.IntsRefBuilder;
import org.apache.lucene.util.packed.PackedInts;
import org.apache.lucene.util.packed.PackedLongValues;
import org.jspecify.annotations.Nullable;

/**
 * Writes the docs that count in some segments, in a {@link DocOrder}, as one {@link DiskSegment}.
 */
final class SegmentWriter {
  private static final int BATCH = 1024;

  private final List<Source> sources = new ArrayList<>();
  private final boolean isText;
  private final Yardstick yardstick;
  private final IndexOutput out;
  private final ListsWriter positions;
  private final int[] batch = new int[BATCH];
  private final int[] newDocsOfBatch = new int[BATCH];

  private final PackedLongValues.Builder samples =
      PackedLongValues.monotonicBuilder(PackedInts.COMPACT);
  private final DocOrder order;
  private final int maxDoc;
  private int termCount;

  // The entries of the term that is being written.
  private int[] entries = {};
  private int count;

  // The same term's postings in all sources, one source after another: their moves and their codes.
  private int[] moves = {};
  private byte[] codes = {};
  private int taken;
  private int[] sortingRoom = {};
  private final Stretches stretches = new Stretches();

  private final class Source {
    final Dictionary dictionary;
    final TermCursor terms;

    final int number = sources.size();

    /** Null if its codes can be copied. */
    final @Nullable Layout reweighed;

    @Nullable BytesRef term;

    /** Of the term that is being written: its positions, and where its postings were taken to. */
    NumberLists gaps = NumberLists.NONE;

    int firstTaken;

    Source(Dictionary held, Closer opened) throws IOException {
      dictionary =
          held instanceof DiskSegment stored ? opened.register(stored.reopenInOrder()) : held;
      reweighed = held.yardstick().equals(yardstick) ? null : new Layout(dictionary);
      terms = dictionary.terms();
      term = terms.next();
    }
  }

  private SegmentWriter(
      DocOrder order, boolean isText, Yardstick yardstick, IndexOutput out, Closer opened)
      throws IOException {
    this.isText = isText;
    this.yardstick = yardstick;
    this.out = out;
    positions = new ListsWriter(out, StoredLists.POSITIONS_SKIP_BITS);
    this.order = order;
    maxDoc = order.size();
    for (SegmentView segment : order.sources()) {
      sources.add(new Source(segment.dictionary(), opened));
    }
  }

  static DiskSegment write(Path path, DocOrder order, boolean isText, Yardstick yardstick)
      throws IOException {
    String scratch = path.getFileName() + ".terms";
    try (Directory folder =
        new MMapDirectory(requireNonNull(path.getParent()), NoLockFactory.INSTANCE)) {
      try (IndexOutput out = NewFile.create(path);
          Closer opened = Closer.create()) {
        new SegmentWriter(order, isText, yardstick, out, opened).write(folder, scratch);
      }

      folder.syncMetaData();
      return DiskSegment.open(path);
    } catch (IOException | RuntimeException | InternalError e) {
      IOUtils.deleteFilesIgnoringExceptions(path, path.resolveSibling(scratch));
      throw e;
    }
  }

  /** The terms wait in a file of their own, since there may be more than the heap holds. */
  private void write(Directory folder, String scratch) throws IOException {
    CodecUtil.writeHeader(out, DiskSegment.FORMAT, DiskSegment.VERSION);
    try (IndexOutput terms = folder.createOutput(scratch, IOContext.DEFAULT)) {
      for (BytesRef term = lowestTerm(); term != null; term = lowestTerm()) {
        writeTerm(BytesRef.deepCopyOf(term), terms);
        PoliteThread.giveWay();
      }
    }
    if (isText) {
      writeLayouts();
    }
    long termsAt = out.getFilePointer();
    TermTable table = TermTable.of(termCount, ThreadLocalRandom.current().nextLong());
    long samplesAt;
    long tableAt;
    try (IndexInput terms = folder.openInput(scratch, IOContext.READONCE)) {
      out.copyBytes(terms, terms.length());
      samplesAt = out.getFilePointer();
      for (PackedLongValues.Iterator each = samples.build().iterator(); each.hasNext(); ) {
        out.writeLong(each.next());
      }
      tableAt = out.getFilePointer();
      table.write(terms, out);
    }
    folder.deleteFile(scratch);
    long summaryAt = out.getFilePointer();
    out.writeByte((byte) (isText ? 1 : 0));
    out.writeVInt(maxDoc);
    out.writeVInt(termCount);
    out.writeVLong(termsAt);
    out.writeVLong(samplesAt);
    out.writeVLong(tableAt);
    out.writeLong(table.seed());
    yardstick.writeTo(out);
    out.writeLong(summaryAt);
    CodecUtil.writeFooter(out);
  }

  private @Nullable BytesRef lowestTerm() {
    BytesRef lowest = null;
    for (Source source : sources) {
      if (source.term != null && (lowest == null || source.term.compareTo(lowest) < 0)) {
        lowest = source.term;
      }
    }
    return lowest;
  }

  private void writeTerm(BytesRef term, IndexOutput terms) throws IOException {
    count = 0;
    taken = 0;
    stretches.clear();
    positions.start();
    for (Source source : sources) {
      if (source.term != null && source.term.bytesEquals(term)) {
        take(source, source.terms.postings(), WholeFields.isMarker(term));
        source.term = source.terms.next();
      }
    }
    entries = ArrayUtil.grow(entries, taken);
    stretches.forEach(this::append);
    if (count == 0) {
      return;
    }
    positions.finish();
    long docsAt = out.getFilePointer();
    int ceiling = 0;
    for (int i = 0; i < count; i++) {
      ceiling = Math.max(ceiling, entries[i] & CODE_MASK);
    }
    if (BitPostings.suits(count, maxDoc)) {
      BitPostings.write(entries, count, maxDoc, out);
    } else {
      PackedPostings.write(entries, 0, count, maxDoc, ceiling, out);
    }
    if (isText && count >= Tier.LEAST_POSTINGS) {
      Tier.write(entries, count, maxDoc, ceiling, out);
    }
    if (termCount++ % DiskSegment.TERMS_PER_SAMPLE == 0) {
      samples.add(terms.getFilePointer() / Long.BYTES);
    }
    long[] key = Keys.of(term);
    key[0] |= (long) count << Integer.SIZE;
    for (long part : key) {
      terms.writeLong(part);
    }
    terms.writeLong(docsAt << CODE_BITS | ceiling);
  }

  private void take(Source source, Postings held, boolean isMarker) throws IOException {
    int[] byDoc = order.moves[source.number];
    Postings postings = held;
    boolean isInOrder = !order.hasSections();
    // Stored segments are mostly in sections already, and a drain has no other source.
    if (!isInOrder && sources.size() == 1 && held.gaps instanceof PostingList list) {
      sortingRoom = ArrayUtil.growNoCopy(sortingRoom, 2 * held.count);
      PostingList sorted = list.bySection(held.count, byDoc, sortingRoom);
      postings = new HeapPostings(sorted, held.count, held.ceiling(), sorted);
      isInOrder = true;
    }
    moves = ArrayUtil.grow(moves, taken + postings.count);
    codes = ArrayUtil.grow(codes, taken + postings.count);
    source.gaps = postings.gaps;
    source.firstTaken = taken;
    for (int first = 0, previous = -1; first < postings.count; ) {
      int read = postings.read(first, previous, batch);
      previous = batch[read - 1] >>> CODE_BITS;
      for (int i = 0; i < read; i++) {
        moves[taken + i] = byDoc[batch[i] >>> CODE_BITS];
      }
      if (source.reweighed != null && !isMarker) {
        reweigh(source.reweighed, postings, first, read);
      }
      for (int i = 0; i < read; i++) {
        codes[taken + i] = (byte) batch[i];
      }
      if (isInOrder) {
        stretches.add(0, source.number, taken, taken + read);
      } else {
        DocOrder.addStretches(moves, source.number, taken, taken + read, stretches);
      }
      taken += read;
      first += read;
      if (read == BATCH) {
        PoliteThread.giveWay();
      }
    }
  }

  /** Takes a stretch of the postings, which is no longer than a batch, into the term. */
  private void append(int number, int from, int to) throws IOException {
    int kept = count;
    for (int i = from; i < to; i++) {
      entries[kept] = DocOrder.newDocOf(moves[i]) << CODE_BITS | (codes[i] & CODE_MASK);
      kept += ~moves[i] >>> (Integer.SIZE - 1);
    }
    if (isText && kept > count) {
      Source source = sources.get(number);
      System.arraycopy(moves, from, newDocsOfBatch, 0, to - from);
      source.gaps.copy(from - source.firstTaken, newDocsOfBatch, to - from, positions);
    }
    count = kept;
    if (from / BATCH != to / BATCH) {
      PoliteThread.giveWay();
    }
  }

  private void reweigh(Layout layout, Postings postings, int first, int read) {
    IntsRefBuilder held = positions.numbers;
    for (int i = 0; i < read; i++) {
      if (moves[taken + i] >= 0) {
        postings.positionsAt(first + i, held);
        int code = yardstick.code(layout.at(batch[i] >>> CODE_BITS), held.ints(), held.length());
        batch[i] = (batch[i] & ~CODE_MASK) | code;
      }
    }
  }

  private void writeLayouts() throws IOException {
    ListsWriter layouts = new ListsWriter(out, StoredLists.LAYOUTS_SKIP_BITS);
    layouts.start();
    order
        .stretches()
        .forEach((number, from, to) ->
            sources
                .get(number)
                .dictionary
                .layouts()
                .copy(from, Arrays.copyOfRange(order.moves[number], from, to), to - from, layouts));
    layouts.finish();
  }
}
