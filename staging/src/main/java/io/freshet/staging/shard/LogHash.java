package io.freshet.staging.shard;

import com.google.protobuf.ByteString;
import io.freshet.staging.wire.LogEntry;
import io.freshet.staging.wire.LogHashState;
import io.freshet.staging.wire.Stamp;
import java.util.Collections;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.zip.CRC32C;

/**
 * A running hash of a shard's log, by which two histories are told apart should consensus ever let
 * them arise. Entries from before it was kept have no stamp, and every replica leaves them out.
 *
 * <p>One author writes one history, so histories can part only where the author changes. The hash
 * there is kept as a <em>mark</em>, and stands for every sequence up to the next mark.
 */
public final class LogHash {
  /** A search replica that has missed more changes of leader than this goes unchecked. */
  private static final int MAX_MARKS = 256;

  private static final long ODD_MULTIPLIER = 0x9E3779B97F4A7C15L;

  private final long self;
  private final NavigableMap<Long, Long> marks;
  private long lastAuthor;
  private long entries;
  private long hash;

  /**
   * @param self random, and new for each opening of a replica
   */
  LogHash(LogHashState stored, long self) {
    this.self = self;
    this.marks = new TreeMap<>(stored.getMarksMap());
    this.lastAuthor = stored.getLast().getAuthor();
    this.entries = stored.getLast().getEntries();
    this.hash = stored.getLast().getHash();
  }

  /** For an entry that this replica proposes. */
  public Stamp stamp() {
    return stampBy(self);
  }

  /** By its first sequence, the mark that stands for a sequence, and all later ones. */
  public Map<Long, Long> marksFrom(long sequence) {
    long first = Objects.requireNonNullElse(marks.floorKey(sequence), 0L);
    return Collections.unmodifiableMap(marks.tailMap(first));
  }

  /** The mark that stands for a sequence; 0 if none is kept. */
  static long markAt(LogHashState state, long sequence) {
    Map.Entry<Long, Long> mark = new TreeMap<>(state.getMarksMap()).floorEntry(sequence);
    return mark == null ? 0 : mark.getValue();
  }

  /**
   * Takes in an entry before it is applied.
   *
   * @param nextSequence the first that the entry can take
   * @throws IllegalStateException if its author had applied other entries than this replica has
   */
  void add(LogEntry entry, ByteString encoded, long nextSequence) {
    if (!entry.hasStamp()) {
      return;
    }
    Stamp stamp = entry.getStamp();
    // The author had applied fewer if an earlier proposal of its own was still open.
    if (stamp.getEntries() > entries
        || (stamp.getEntries() == entries && stamp.getHash() != hash)) {
      throw new IllegalStateException(
          "a shard's log has forked: before sequence %d, this replica applied other entries than its leader. See 'A fork' in docs/internals/replication.md"
              .formatted(nextSequence));
    }
    CRC32C checksum = new CRC32C();
    encoded.asReadOnlyByteBufferList().forEach(checksum::update);
    hash = (hash + checksum.getValue() + stamp.getAuthor()) * ODD_MULTIPLIER;
    entries++;
    if (stamp.getAuthor() != lastAuthor) {
      lastAuthor = stamp.getAuthor();
      marks.put(nextSequence, hash);
      if (marks.size() > MAX_MARKS) {
        marks.pollFirstEntry();
      }
    }
  }

  LogHashState state() {
    return LogHashState.newBuilder().setLast(stampBy(lastAuthor)).putAllMarks(marks).build();
  }

  private Stamp stampBy(long author) {
    return Stamp.newBuilder().setAuthor(author).setEntries(entries).setHash(hash).build();
  }
}
