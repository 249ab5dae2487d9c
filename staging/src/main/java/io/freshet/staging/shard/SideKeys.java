package io.freshet.staging.shard;

import static java.util.Objects.requireNonNull;

import io.freshet.runtime.KeyValueStore;
import io.micrometer.core.instrument.Counter;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A shard's keys other than its rows, written back together with them. Reads see every write. */
final class SideKeys {
  /**
   * @param value null for a removal
   * @param unseen whether the store has never been told of the key
   */
  private record Pending(byte @Nullable [] value, boolean unseen) {}

  /** About what a changed key takes in memory, beyond its bytes. */
  private static final int KEY_OVERHEAD = 128;

  private static final int MOST_READ_AHEAD = 1024;

  private final KeyValueStore store;
  private final Counter readsOnLoop;
  private NavigableMap<byte[], Pending> changed = sortedMap();
  private NavigableMap<byte[], Pending> outgoing = sortedMap();

  /**
   * What the store holds for keys that are about to be used. A new map follows each of its changes.
   */
  private NavigableMap<byte[], Pending> readAhead = sortedMap();

  /** By the end of a list, the key from which the store is known to hold nothing of it. */
  private final NavigableMap<byte[], byte[]> emptyFrom = new TreeMap<>(Arrays::compareUnsigned);

  private long changedBytes;
  private @Nullable Consumer<byte[]> watcher;

  SideKeys(KeyValueStore store, Counter readsOnLoop) {
    this.store = store;
    this.readsOnLoop = readsOnLoop;
  }

  /** Tells one watcher, or none, of each key that is written or removed. */
  void watch(@Nullable Consumer<byte[]> next) {
    watcher = next;
  }

  boolean isWatched() {
    return watcher != null;
  }

  byte @Nullable [] get(byte[] key) {
    Pending pending = pending(key);
    return pending != null ? pending.value() : store.get(key);
  }

  /** As {@link #get}, for a key that should have been read ahead. */
  byte @Nullable [] getReadAhead(byte[] key) {
    Pending pending = pending(key);
    Pending known = pending != null ? pending : readAhead.get(key);
    if (known != null) {
      return known.value();
    }
    readsOnLoop.increment();
    return store.get(key);
  }

  /** Takes what a worker reads from the store from now on, unless that changes meanwhile. */
  Consumer<List<KeyValueStore.Write>> keeperOfReads() {
    if (readAhead.size() > MOST_READ_AHEAD) {
      readAhead = sortedMap();
    }
    NavigableMap<byte[], Pending> current = readAhead;
    return reads ->
        reads.forEach(read -> current.put(read.key(), new Pending(read.value(), false)));
  }

  void put(byte[] key, byte[] value) {
    change(key, new Pending(value, false));
  }

  /** Adds a key that is known to be absent. If it is removed soon, the store never hears of it. */
  void insert(byte[] key) {
    change(key, new Pending(new byte[0], !changed.containsKey(key)));
  }

  void remove(byte[] key) {
    Pending pending = changed.get(key);
    change(key, pending != null && pending.unseen() ? null : new Pending(null, false));
  }

  /**
   * Sets keys that say in another form just what the store holds. They need not wait on the heap
   * for a write-back, since the store is right with them and without.
   */
  void rearrange(List<KeyValueStore.Write> writes) {
    if (writes.stream().allMatch(write -> pending(write.key()) == null) && tryToStore(writes)) {
      writes.forEach(write -> tell(write.key()));
    } else {
      writes.forEach(write -> change(write.key(), new Pending(write.value(), false)));
    }
  }

  /** The heap that what the next write-back would take holds. */
  long changedBytes() {
    return changedBytes;
  }

  /** The first keys in [from, to). */
  List<byte[]> keys(byte[] from, byte[] to, int limit) {
    TreeSet<byte[]> found = new TreeSet<>(Arrays::compareUnsigned);
    var _ = addStored(from, to, limit, found);
    return withPending(from, to, limit, found);
  }

  /**
   * The same for one of the few lists of work. Those are polled, and their keys mostly come and go
   * between two write-backs, so the store is not asked again while it has none.
   */
  List<byte[]> work(byte[] from, byte[] to, int limit) {
    TreeSet<byte[]> found = new TreeSet<>(Arrays::compareUnsigned);
    if (mayBeStored(from, to) && !addStored(from, to, limit, found)) {
      emptyFrom.put(to, from);
    }
    return withPending(from, to, limit, found);
  }

  /** Whether {@link #work} would ask the store. */
  boolean mayBeStored(byte[] from, byte[] to) {
    byte[] empty = emptyFrom.get(to);
    return empty == null || Arrays.compareUnsigned(from, empty) < 0;
  }

  /** Adds the first stored keys that have not changed since. False if the store has none at all. */
  private boolean addStored(byte[] from, byte[] to, int limit, Set<byte[]> found) {
    boolean[] hasAny = {false};
    store.scan(
        from,
        to,
        (key, _) -> {
          hasAny[0] = true;
          if (pending(key) == null) {
            found.add(key);
          }
          return found.size() < limit;
        });
    return hasAny[0];
  }

  private List<byte[]> withPending(byte[] from, byte[] to, int limit, Set<byte[]> found) {
    for (NavigableMap<byte[], Pending> layer : List.of(outgoing, changed)) {
      layer.subMap(from, to).keySet().stream()
          .filter(key -> requireNonNull(pending(key)).value() != null)
          .limit(limit)
          .forEach(found::add);
    }
    return found.stream().limit(limit).toList();
  }

  /** The same, of the store alone. Any thread may call. */
  List<byte[]> storedKeys(byte[] from, byte[] to, int limit) {
    List<byte[]> found = new ArrayList<>();
    store.scan(from, to, (key, _) -> found.add(key) && found.size() < limit);
    return found;
  }

  List<KeyValueStore.Write> takeChanged() {
    outgoing = changed;
    changed = sortedMap();
    changedBytes = 0;
    List<KeyValueStore.Write> writes = new ArrayList<>();
    outgoing.forEach((key, pending) -> writes.add(new KeyValueStore.Write(key, pending.value())));
    return writes;
  }

  void markStored() {
    emptyFrom
        .entrySet()
        .removeIf(list -> !outgoing.subMap(list.getValue(), list.getKey()).isEmpty());
    outgoing = sortedMap();
    readAhead = sortedMap();
  }

  private boolean tryToStore(List<KeyValueStore.Write> writes) {
    emptyFrom.clear();
    readAhead = sortedMap();
    try {
      store.write(writes);
      return true;
    } catch (UncheckedIOException e) {
      // The write-back reports a store that fails, and keeps trying.
      return false;
    }
  }

  private void change(byte[] key, @Nullable Pending next) {
    tell(key);
    Pending last = next == null ? changed.remove(key) : changed.put(key, next);
    changedBytes += bytesOf(key, next) - bytesOf(key, last);
  }

  private static long bytesOf(byte[] key, @Nullable Pending pending) {
    byte[] value = pending == null ? null : pending.value();
    return pending == null ? 0 : KEY_OVERHEAD + key.length + (value == null ? 0L : value.length);
  }

  private void tell(byte[] key) {
    if (watcher != null) {
      watcher.accept(key);
    }
  }

  private @Nullable Pending pending(byte[] key) {
    Pending pending = changed.get(key);
    return pending != null ? pending : outgoing.get(key);
  }

  private static NavigableMap<byte[], Pending> sortedMap() {
    return new TreeMap<>(Arrays::compareUnsigned);
  }
}
