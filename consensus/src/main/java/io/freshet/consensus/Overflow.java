package io.freshet.consensus;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.freshet.consensus.wire.Append;
import io.freshet.consensus.wire.Checkpoint;
import io.freshet.consensus.wire.Entries;
import io.freshet.consensus.wire.Entry;
import io.freshet.runtime.Disk;
import io.freshet.runtime.NodeId;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Extends a leader's log backwards, on its disk, to the state that a member is copying. However
 * long the copy takes, the entries that came meanwhile are then still there.
 *
 * <p>Nothing depends on the files. If they fail or find no room, the member copies again.
 */
final class Overflow {
  private static final String FOLDER = "raft/overflow";
  private static final int IDLE_TICKS = 300;
  private static final Duration AFTER_FAILED_DELETE = Duration.ofSeconds(10);

  /** A run of entries in a file, by the index before its first. */
  private record Chunk(int previousTerm, int checksum) {}

  private final Services services;
  private final String group;
  private final Set<NodeId> readers = new HashSet<>();
  private final TreeMap<Long, Chunk> chunks = new TreeMap<>();

  /** The entries after the last chunk, and the one before them. */
  private final Append.Builder tail = Append.newBuilder();

  private @Nullable Checkpoint start;
  private String folder = "";
  private long tailBytes;
  private long fileBytes;
  private long unwrittenBytes;
  private int idleTicks;
  private boolean reading;

  Overflow(Services services, String group) {
    this.services = services;
    this.group = group;
  }

  /** Deletes what an earlier process left. It blocks. */
  static void deleteAll(Disk disk) {
    if (!disk.list(FOLDER).isEmpty()) {
      disk.delete(FOLDER);
    }
  }

  /** A member begins to copy the state at a checkpoint. */
  void keepFrom(Checkpoint copied, NodeId reader) {
    readers.remove(reader);
    if (readers.isEmpty()) {
      end();
      start = copied;
      folder = FOLDER + "/" + group + "." + services.loop().nanoTime();
      services.overflowFolders().add(folder);
      tail.setPreviousIndex(copied.getIndex()).setPreviousTerm(copied.getTerm());
    }
    readers.add(reader);
    used();
  }

  void used() {
    idleTicks = 0;
  }

  /** The oldest entry that an append can name as the one before its own, if any are kept. */
  @Nullable Checkpoint start() {
    return start;
  }

  /** Takes each entry as it becomes the oldest on the heap. */
  void add(long index, Supplier<Entry> entry) {
    if (start == null || index <= tail.getPreviousIndex() + tail.getEntriesCount()) {
      return;
    }
    Entry kept = entry.get();
    tail.addEntries(kept);
    tailBytes += kept.getSerializedSize();
    if (tailBytes >= Math.min(Limits.MESSAGE_BYTES, services.limits().segmentBytes())) {
      ByteString bytes =
          Entries.newBuilder().addAllEntries(tail.getEntriesList()).build().toByteString();
      chunks.put(
          tail.getPreviousIndex(), new Chunk(tail.getPreviousTerm(), CopySource.checksum(bytes)));
      write(folder + "/" + tail.getPreviousIndex(), bytes);
      tail.clear().setPreviousIndex(index).setPreviousTerm(kept.getTerm());
      tailBytes = 0;
    }
  }

  /** A chunk that could not be written fails when it is read. */
  private void write(String name, ByteString bytes) {
    fileBytes += bytes.size();
    unwrittenBytes += bytes.size();
    Outcomes.handle(
        services.loop(),
        services
            .overflowWorker()
            .run(() -> {
              try (Disk.AppendFile file = services.env().disk().create(name)) {
                file.append(bytes.asReadOnlyByteBuffer());
              }
            })
            .whenComplete((_, _) -> unwrittenBytes -= bytes.size()),
        _ -> {},
        _ -> {});
  }

  /** The files never take more than half of the room that there was. */
  void tick(boolean leads) {
    if (start != null
        && (!leads
            || ++idleTicks > IDLE_TICKS
            || fileBytes > services.log().freeBytes()
            || unwrittenBytes > services.limits().heapLogBytes())) {
      end();
    }
  }

  /** Gives an append that goes on from an index at or past the start, unless one is being read. */
  void read(long index, Consumer<Append.Builder> receiver) {
    used();
    if (index >= tail.getPreviousIndex()) {
      receiver.accept(after(index, tail.getPreviousTerm(), tail.getEntriesList()));
      return;
    }
    if (reading) {
      return;
    }
    reading = true;
    Map.Entry<Long, Chunk> chunk = requireNonNull(chunks.floorEntry(index));
    String name = folder + "/" + chunk.getKey();
    Outcomes.handle(
        services.loop(),
        services
            .overflowWorker()
            .call(() -> load(name, chunk.getValue()))
            .whenComplete((_, _) -> reading = false),
        entries -> receiver.accept(after(index, chunk.getValue().previousTerm(), entries)),
        _ -> end());
  }

  private List<Entry> load(String name, Chunk chunk) {
    try {
      byte[] bytes = services.env().disk().read(name);
      if (bytes == null || CopySource.checksum(ByteString.copyFrom(bytes)) != chunk.checksum()) {
        throw new IOException(name + " is missing or damaged");
      }
      return Entries.parseFrom(bytes).getEntriesList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** All of them are committed. */
  private static Append.Builder after(long index, int termBeforeAll, List<Entry> entries) {
    Append.Builder append =
        Append.newBuilder().setPreviousIndex(index).setPreviousTerm(termBeforeAll);
    for (Entry entry : entries) {
      if (entry.getIndex() <= index) {
        append.setPreviousTerm(entry.getTerm());
      } else {
        append.addEntries(entry).setCommit(entry.getIndex());
      }
    }
    return append;
  }

  private void delete(String ended) {
    Outcomes.handle(
        services.loop(),
        services.overflowWorker().run(() -> services.env().disk().delete(ended)),
        _ -> services.overflowFolders().remove(ended),
        _ -> services.loop().schedule(AFTER_FAILED_DELETE, () -> delete(ended)));
  }

  void end() {
    if (!chunks.isEmpty()) {
      delete(folder);
    } else if (start != null) {
      services.overflowFolders().remove(folder);
    }
    start = null;
    readers.clear();
    chunks.clear();
    tail.clear();
    tailBytes = 0;
    fileBytes = 0;
  }
}
