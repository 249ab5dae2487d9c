package io.freshet.simulation;

import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import io.freshet.runtime.KeyValueStore;
import io.freshet.runtime.KeyValueStore.Write;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A store's entries, and how to undo the batches that were not synced. */
final class StoreContent {
  /** The name of the one file in which a store travels. */
  static final String FILE = "entries";

  private final List<List<Write>> undo = new ArrayList<>();
  private TreeMap<byte[], byte[]> entries = new TreeMap<>(Arrays::compareUnsigned);
  private AtomicInteger readers = new AtomicInteger();

  /** Every read of a damaged store fails. */
  boolean damaged;

  /** The scrub of such a store fails, though not as damage. */
  boolean unreadable;

  /** The entries at one moment. The next write copies them if any such view is still open. */
  static final class Frozen {
    private final NavigableMap<byte[], byte[]> entries;
    private final AtomicInteger readers;

    private Frozen(NavigableMap<byte[], byte[]> entries, AtomicInteger readers) {
      this.entries = entries;
      this.readers = readers;
    }

    byte @Nullable [] get(byte[] key) {
      return copyOf(entries.get(key));
    }

    void scan(byte[] from, byte @Nullable [] to, KeyValueStore.Visitor visitor) {
      for (Map.Entry<byte[], byte[]> entry : entries.tailMap(from, true).entrySet()) {
        if ((to != null && Arrays.compareUnsigned(entry.getKey(), to) >= 0)
            || !visitor.visit(entry.getKey().clone(), entry.getValue().clone())) {
          return;
        }
      }
    }

    void release() {
      readers.decrementAndGet();
    }
  }

  byte @Nullable [] get(byte[] key) {
    return copyOf(entries.get(key));
  }

  long bytes() {
    return entries.values().stream().mapToLong(value -> value.length).sum();
  }

  byte[] asFile() {
    ByteArrayDataOutput out = ByteStreams.newDataOutput();
    entries.forEach((key, value) -> {
      for (byte[] part : List.of(key, value)) {
        out.writeInt(part.length);
        out.write(part);
      }
    });
    return out.toByteArray();
  }

  static StoreContent ofFile(byte[] file) {
    StoreContent content = new StoreContent();
    for (ByteBuffer in = ByteBuffer.wrap(file); in.hasRemaining(); ) {
      content.entries.put(sized(in), sized(in));
    }
    return content;
  }

  private static byte[] sized(ByteBuffer in) {
    byte[] bytes = new byte[in.getInt()];
    in.get(bytes);
    return bytes;
  }

  Frozen freeze() {
    readers.incrementAndGet();
    return new Frozen(entries, readers);
  }

  void write(List<Write> batch) {
    if (readers.get() > 0) {
      entries = new TreeMap<>(entries);
      readers = new AtomicInteger();
    }
    List<Write> inverse = new ArrayList<>(batch.size());
    for (Write write : batch) {
      byte[] key = write.key().clone();
      inverse.add(new Write(key, set(key, copyOf(write.value()))));
    }
    undo.add(inverse);
  }

  void sync() {
    undo.clear();
  }

  /** What a crash leaves: the synced batches, and perhaps the first few of the others. */
  StoreContent afterCrash(RandomGenerator random) {
    StoreContent left = new StoreContent();
    left.entries = new TreeMap<>(entries);
    left.damaged = damaged;
    left.unreadable = unreadable;
    int kept = random.nextBoolean() ? 0 : random.nextInt(undo.size() + 1);
    for (List<Write> inverse : undo.subList(kept, undo.size()).reversed()) {
      inverse.reversed().forEach(write -> left.set(write.key(), write.value()));
    }
    return left;
  }

  private byte @Nullable [] set(byte[] key, byte @Nullable [] value) {
    return value == null ? entries.remove(key) : entries.put(key, value);
  }

  private static byte @Nullable [] copyOf(byte @Nullable [] value) {
    return value == null ? null : value.clone();
  }
}
