package io.freshet.consensus;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import io.freshet.consensus.wire.Batch;
import io.freshet.consensus.wire.Entry;
import io.freshet.runtime.Disk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The files of the shared log. One thread uses it at a time, and calls block.
 *
 * <p>A segment is a run of frames, each of one batch. Frames are numbered in a row, and one is
 * written only after the one before is fsynced. Reading skips whatever is not a whole frame, and
 * repeats of a number. So a torn tail, or the remains of a failed write, costs nothing, while a
 * missing number proves that synced data was lost.
 */
final class SegmentFiles {
  /** The salt keys the checksums, so that no entry's content can pass for a frame. */
  record Segment(long number, long salt) {
    String name() {
      return String.format(Locale.ROOT, "%016x-%016x", number, salt);
    }

    String file() {
      return LOG_FOLDER + "/" + name();
    }
  }

  record Frame(Segment segment, long number, Batch batch) {}

  /**
   * What a segment holds.
   *
   * @param frames the whole ones, in order
   * @param torn whether bytes follow the last of them
   * @param readable false if the disk failed to give some of its blocks
   */
  record Content(List<Frame> frames, boolean torn, boolean readable) {}

  private static final String LOG_FOLDER = "raft/log";
  private static final int MAGIC = 0xF5E5_4E70;
  private static final int VERSION = 1;

  // The header is: magic, version, number, length, the batch's checksum, its own checksum.
  private static final int VERSION_AT = 4;
  private static final int NUMBER_AT = 8;
  private static final int LENGTH_AT = 16;
  private static final int BATCH_CHECKSUM_AT = 20;
  private static final int HEADER_CHECKSUM_AT = 24;
  private static final int HEADER_BYTES = 28;
  private static final int KEPT_BUFFER_BYTES = 4 << 20;

  private final Disk disk;
  private final String folder;
  private byte[] buffer = new byte[0];
  private @Nullable Segment current;
  private Disk.@Nullable AppendFile file;

  SegmentFiles(Disk disk) {
    this(disk, LOG_FOLDER);
  }

  /** Files of the same names and form in another folder. */
  SegmentFiles(Disk disk, String folder) {
    this.disk = disk;
    this.folder = folder;
  }

  private String fileOf(Segment segment) {
    return folder + "/" + segment.name();
  }

  /** Oldest first. */
  List<Segment> list() {
    return disk.list(folder).stream()
        .filter(name -> name.matches("[0-9a-f]{16}-[0-9a-f]{16}"))
        .map(name ->
            new Segment(
                HexFormat.fromHexDigitsToLong(name, 0, 16),
                HexFormat.fromHexDigitsToLong(name, 17, 33)))
        .toList();
  }

  Content read(Segment segment) {
    try {
      return parse(segment, requireNonNullElse(disk.read(fileOf(segment)), new byte[0]), true);
    } catch (UncheckedIOException failure) {
      Disk.Salvage salvage = disk.salvage(fileOf(segment));
      if (salvage.whole()) {
        throw failure;
      }
      return parse(segment, salvage.bytes(), false);
    }
  }

  private static Content parse(Segment segment, byte[] bytes, boolean readable) {
    ByteBuffer view = ByteBuffer.wrap(bytes);
    List<Frame> frames = new ArrayList<>();
    int at = 0;
    int end = 0;
    while (at + HEADER_BYTES <= bytes.length) {
      if (!isFrame(segment, bytes, view, at)) {
        at++;
        continue;
      }
      int length = view.getInt(at + LENGTH_AT);
      try {
        Batch batch = Batch.parser().parseFrom(bytes, at + HEADER_BYTES, length);
        frames.add(new Frame(segment, view.getLong(at + NUMBER_AT), batch));
      } catch (InvalidProtocolBufferException e) {
        throw new IllegalStateException(segment.file() + " has an unreadable frame at " + at, e);
      }
      at += HEADER_BYTES + length;
      end = at;
    }
    return new Content(frames, end < bytes.length, readable);
  }

  /** The last entry that a group wrote at each index. Any thread may call this. */
  NavigableMap<Long, Entry> entriesOf(String group, List<Segment> segments) {
    NavigableMap<Long, Entry> entries = new TreeMap<>();
    for (Segment segment : segments) {
      read(segment).frames().stream()
          .flatMap(frame -> frame.batch().getRecordsList().stream())
          .filter(record -> record.getEntries().getGroup().equals(group))
          .flatMap(record -> record.getEntries().getEntriesList().stream())
          .forEach(entry -> entries.put(entry.getIndex(), entry));
    }
    return entries;
  }

  private static boolean isFrame(Segment segment, byte[] bytes, ByteBuffer view, int at) {
    if (view.getInt(at) != MAGIC
        || view.getInt(at + HEADER_CHECKSUM_AT)
            != checksum(segment, bytes, at, HEADER_CHECKSUM_AT)) {
      return false;
    }
    int version = view.getInt(at + VERSION_AT);
    if (version != VERSION) {
      throw new IllegalStateException(
          segment.file() + " has format " + version + ", and this program reads " + VERSION);
    }
    int length = view.getInt(at + LENGTH_AT);
    return length >= 0
        && length <= bytes.length - at - HEADER_BYTES
        && view.getInt(at + BATCH_CHECKSUM_AT)
            == checksum(segment, bytes, at + HEADER_BYTES, length);
  }

  /** Appends a frame. After a failure, here or in {@link #sync}, append the same one again. */
  void append(Frame frame) {
    Segment segment = frame.segment();
    if (!segment.equals(current)) {
      close();
      file = disk.create(fileOf(segment));
      current = segment;
    }
    int length = frame.batch().getSerializedSize();
    int total = HEADER_BYTES + length;
    byte[] bytes = total <= buffer.length ? buffer : new byte[Ints.saturatedCast(total * 3L / 2)];
    if (bytes.length <= KEPT_BUFFER_BYTES) {
      buffer = bytes;
    }
    try {
      frame.batch().writeTo(CodedOutputStream.newInstance(bytes, HEADER_BYTES, length));
    } catch (IOException e) {
      throw new IllegalStateException("a batch outgrew its own size", e);
    }
    ByteBuffer out = ByteBuffer.wrap(bytes, 0, total);
    out.putInt(MAGIC).putInt(VERSION).putLong(frame.number()).putInt(length);
    out.putInt(checksum(segment, bytes, HEADER_BYTES, length));
    out.putInt(checksum(segment, bytes, 0, HEADER_CHECKSUM_AT));
    requireNonNull(file).append(out.rewind());
  }

  void sync() {
    requireNonNull(file).sync();
  }

  /** Any thread may call this. */
  void delete(Segment segment) {
    disk.delete(fileOf(segment));
  }

  void close() {
    Disk.AppendFile open = file;
    file = null;
    current = null;
    if (open != null) {
      open.close();
    }
  }

  private static int checksum(Segment segment, byte[] bytes, int from, int length) {
    CRC32C crc = new CRC32C();
    crc.update(Longs.toByteArray(segment.salt()));
    crc.update(bytes, from, length);
    return (int) crc.getValue();
  }
}
