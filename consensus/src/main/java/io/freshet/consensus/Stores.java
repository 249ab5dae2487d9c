package io.freshet.consensus;

import com.google.common.primitives.Longs;
import io.freshet.consensus.wire.Checkpoint;
import io.freshet.runtime.Disk;
import io.freshet.runtime.Environment;
import io.freshet.runtime.KeyValueStore;
import io.freshet.runtime.StoreException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The stores of a node's replicas. Methods that block say so, and are for {@link #worker} only. */
final class Stores {
  /** An open store. A group has two while a copy arrives. */
  record Open(String group, long id, KeyValueStore data) {}

  private static final String FOLDER = "raft/stores";

  /**
   * Holds the index of the last checkpoint, so that a store older than its log gives itself away.
   */
  private static final byte[] CHECKPOINT_KEY = {0, 'c'};

  private final Disk disk;
  private final DiskWorker worker;
  private final Set<String> inUse = new HashSet<>();

  Stores(Environment env) {
    this.disk = env.disk();
    this.worker = new DiskWorker(env, "raft-stores");
  }

  DiskWorker worker() {
    return worker;
  }

  /** The groups that have a store on the disk. It blocks, and is for start-up. */
  Set<String> groups() {
    return disk.list(FOLDER).stream()
        .map(name -> name.split("\\.")[0])
        .collect(Collectors.toCollection(TreeSet::new));
  }

  /**
   * Opens a store, or at checkpoint 0 creates it. One that does not reflect the checkpoint is
   * refused before it is opened, which would delete the tables that it has lost track of.
   */
  CompletableFuture<Open> open(String group, long id, long checkpoint) {
    return worker.call(() -> {
      String name = name(group, id);
      long reached = checkpoint == 0 ? 0 : index(disk.peek(FOLDER + "/" + name, CHECKPOINT_KEY));
      if (reached < checkpoint) {
        String why = name + " ends at entry " + reached + ", not " + checkpoint;
        throw new StoreException(why, new IOException(why), true);
      }
      KeyValueStore data = disk.openStore(FOLDER + "/" + name);
      try {
        data.check();
      } catch (UncheckedIOException e) {
        data.close();
        throw e;
      }
      inUse.add(name);
      return new Open(group, id, data);
    });
  }

  /** Gives the folder for a store that comes as files, which no other call then deletes. */
  CompletableFuture<String> reserve(String group, long id) {
    return worker.call(() -> {
      inUse.add(name(group, id));
      return FOLDER + "/" + name(group, id);
    });
  }

  /** Opens a reserved folder. It fails if that holds no store, and never creates one. */
  CompletableFuture<Open> openFiles(String group, long id) {
    return worker
        .run(() -> disk.peek(FOLDER + "/" + name(group, id), CHECKPOINT_KEY))
        .thenCompose(_ -> open(group, id, 0));
  }

  /** Deletes the folder of a store that is not open. */
  CompletableFuture<Void> unreserve(String group, long id) {
    return worker.run(() -> {
      inUse.remove(name(group, id));
      disk.delete(FOLDER + "/" + name(group, id));
    });
  }

  /** The index stored under a key, or 0. It blocks. */
  static long index(KeyValueStore data, byte[] key) {
    return index(data.get(key));
  }

  private static long index(byte @Nullable [] value) {
    return value == null ? 0 : Longs.fromByteArray(value);
  }

  /** Makes durable a store that reflects a checkpoint. */
  CompletableFuture<Void> sync(Open store, Checkpoint checkpoint) {
    byte[] index = Longs.toByteArray(checkpoint.getIndex());
    return worker.run(() -> {
      store.data().write(List.of(new KeyValueStore.Write(CHECKPOINT_KEY, index)));
      store.data().sync();
    });
  }

  CompletableFuture<Void> close(Open store) {
    return worker.run(() -> {
      inUse.remove(name(store.group(), store.id()));
      store.data().close();
    });
  }

  /** Closes and deletes a store that no record of the log names. */
  CompletableFuture<Void> discard(Open store) {
    close(store);
    return unreserve(store.group(), store.id());
  }

  /** Deletes a group's closed stores, but for one. */
  CompletableFuture<Void> deleteAllBut(String group, long id) {
    return worker.run(() -> {
      for (String name : disk.list(FOLDER)) {
        if (name.startsWith(group + ".")
            && !name.equals(name(group, id))
            && !inUse.contains(name)) {
          disk.delete(FOLDER + "/" + name);
        }
      }
    });
  }

  private static String name(String group, long id) {
    return group + "." + HexFormat.of().toHexDigits(id);
  }
}
