package io.freshet.search.vector;

import static com.google.common.base.Verify.verify;
import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.util.Objects.requireNonNull;

import io.freshet.search.index.upkeep.MappedFiles;
import io.freshet.search.index.upkeep.Retired;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.file.Path;
import java.util.List;
import org.apache.lucene.codecs.CodecUtil;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.MemorySegmentAccessInput;
import org.apache.lucene.util.IOUtils;

/**
 * The vectors of one stretch of the log that were still current when it was merged, sorted by
 * cluster, in a mapped file. Only the centres are on the heap.
 *
 * <p>The file holds a head, where each cluster starts, every slot's sketch, every slot's scale and
 * components, and a {@link SlotTable}.
 */
final class Run implements Slots, Retired.Stored {
  static final String CODEC = "FreshetVectorRun";
  static final int FORMAT = 3;

  private static final ValueLayout.OfLong LONG =
      ValueLayout.JAVA_LONG_UNALIGNED.withOrder(LITTLE_ENDIAN);
  static final ValueLayout.OfInt INT = ValueLayout.JAVA_INT_UNALIGNED.withOrder(LITTLE_ENDIAN);

  /** It covers the positions in [start, end). */
  final long start;

  final long end;

  /** The position at which its clusters were found. Runs that agree on it share them. */
  final long trainedAt;

  /** The position at which they are found anew. */
  final long trainAt;

  /** How many of its vectors have not been replaced. It is the writer's. */
  int current;

  private final Object identity = new Object();
  private final Path path;
  private final Clusters clusters;
  private final int words;
  private final int codeBytes;
  private final Extents extents;
  private final int size;
  private final IndexInput file;
  private final MemorySegment sketches;
  private final MemorySegment codes;
  private final SlotTable slots;

  private Run(Path path, IndexInput in, List<Run> others) throws IOException {
    this.path = path;
    file = in;
    CodecUtil.checkHeader(in, CODEC, FORMAT, FORMAT);
    int width = in.readVInt();
    words = Sketch.words(width);
    codeBytes = Float.BYTES + width;
    start = in.readVLong();
    end = in.readVLong();
    trainedAt = in.readVLong();
    trainAt = in.readVLong();
    Clusters shared = Clusters.readFrom(in, width);
    for (Run other : others) {
      shared = other.trainedAt == trainedAt ? other.clusters : shared;
    }
    clusters = shared;
    extents = Extents.readFrom(in, clusters.count());
    size = extents.starts()[clusters.count()];
    long head = in.getFilePointer();
    MemorySegment whole = ((MemorySegmentAccessInput) in).segmentSliceOrNull(0, in.length());
    verify(whole != null, "%s is too large to map in one piece", path);
    MemorySegment body = whole.asSlice(head);
    sketches = body.asSlice(0, (long) size * words * Long.BYTES);
    codes = body.asSlice(sketches.byteSize(), (long) size * codeBytes);
    slots = SlotTable.at(body.asSlice(sketches.byteSize() + codes.byteSize()));
    MappedFiles.mapPages(path, whole);
  }

  /**
   * Opens a file that has been checked.
   *
   * @param others of the same store
   */
  static Run open(Path path, List<Run> others) throws IOException {
    IndexInput in = null;
    try (Directory folder = MappedFiles.in(requireNonNull(path.getParent()))) {
      in = folder.openInput(path.getFileName().toString(), IOContext.DEFAULT);

      return new Run(path, in, others);
    } catch (IOException | RuntimeException e) {
      IOUtils.closeWhileHandlingException(in);
      throw e;
    }
  }

  /** A merge calls this first, so that it never gives damage a new checksum. */
  void check() throws IOException {
    MappedFiles.check(path);
  }

  @Override
  public Object identity() {
    return identity;
  }

  /** The slot of an item whose vector is here. */
  int slotOf(int ordinal) {
    return slots.slotOf(ordinal, this);
  }

  @Override
  public Clusters clusters() {
    return clusters;
  }

  @Override
  public Extents extents() {
    return extents;
  }

  @Override
  public int size() {
    return size;
  }

  @Override
  public long label(int slot) {
    return sketches.getAtIndex(LONG, (slot + 1L) * words - 1);
  }

  @Override
  public void sketches(int from, int count, long[] into, int at) {
    long first = (long) from * words;
    if (count == 1) {
      // A bulk copy would keep the cache misses of scattered reads from overlapping.
      for (int word = 0; word < words; word++) {
        into[at + word] = sketches.getAtIndex(LONG, first + word);
      }
    } else {
      MemorySegment.copy(sketches, LONG, first * Long.BYTES, into, at, count * words);
    }
  }

  /**
   * Copies the sketches of scattered slots. The first loop only fills the cache. It is short, so
   * that its cache misses overlap.
   */
  void sketches(int[] slots, int count, long[] into) {
    for (int i = 0; i < count; i++) {
      long first = (long) slots[i] * words;
      into[i] = sketches.getAtIndex(LONG, first) + sketches.getAtIndex(LONG, first + words - 1);
    }
    for (int word = 0; word < words; word++) {
      for (int i = 0; i < count; i++) {
        into[i * words + word] = sketches.getAtIndex(LONG, (long) slots[i] * words + word);
      }
    }
  }

  @Override
  public Code code(int slot, byte[] into) {
    long at = (long) slot * codeBytes;
    MemorySegment.copy(codes, ValueLayout.JAVA_BYTE, at + Float.BYTES, into, 0, into.length);
    return new Code(into, Float.intBitsToFloat(codes.get(INT, at)));
  }

  @Override
  public int touch(int slot) {
    long at = (long) slot * codeBytes;
    return codes.get(INT, at)
        + codes.get(INT, at + codeBytes / 2)
        + codes.get(INT, at + codeBytes - Integer.BYTES);
  }

  @Override
  public boolean isCurrent(int slot, long position) {
    return position >= start && position < end;
  }

  @Override
  public Path path() {
    return path;
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
