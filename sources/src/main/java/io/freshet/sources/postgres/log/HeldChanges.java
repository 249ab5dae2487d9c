package io.freshet.sources.postgres.log;

import com.google.common.hash.Hashing;
import io.freshet.model.ItemId;
import io.freshet.sources.support.ScratchFile;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * A transaction's changes, which wait for its commit. Only its last word on each row comes out, so
 * no state is served that was never committed, and a delete with an insert is an update. An id's
 * changes come out together, in the order in which their rows were first changed.
 *
 * <p>What does not fit in memory goes to files, by a hash of the id. Each file is then sorted out
 * in the same way, so the result does not depend on the size.
 */
final class HeldChanges implements AutoCloseable {
  private static final int FILES = 64;

  /** Past so many changes, an item's children are read from their tables instead. */
  private static final int MOST_OF_ONE_ID = 100_000;

  /** So many removals are kept all the same. No reading would lift a takedown. */
  private static final int MOST_REMOVALS = 90_000;

  /**
   * @param isLinked whether a group's ids are those of parents
   * @param maxWeight of the changes in memory
   */
  record Rules(IntPredicate isLinked, Supplier<Path> scratch, long maxWeight) {}

  /** Takes the changes of one id. */
  interface Taker {
    void take(List<HeldChange> changes) throws IOException, InterruptedException;
  }

  private final Rules rules;
  private final int depth;
  private final Map<ItemId, List<HeldChange>> byId = new LinkedHashMap<>();
  private final Map<Integer, ScratchFile> files = new HashMap<>();
  private long weight;
  private long filedWeight;
  private boolean crowdsTheDisk;

  HeldChanges(Rules rules) {
    this(rules, 0);
  }

  private HeldChanges(Rules rules, int depth) {
    this.rules = rules;
    this.depth = depth;
  }

  void add(HeldChange change) throws IOException {
    List<HeldChange> changes = byId.computeIfAbsent(change.id(), _ -> new ArrayList<>(2));
    if (change.child() == null) {
      merge(change, changes);
    } else {
      append(change, changes);
    }
    if (weight > rules.maxWeight() && byId.size() > 1) {
      spill();
    }
  }

  /** The changes of children come last, so that these need not pass them. */
  private void merge(HeldChange change, List<HeldChange> changes) {
    // A parent's last value decides whether a ban outlasts its row.
    boolean keepsValue = change.deletes() && rules.isLinked().test(change.group());
    HeldChange merged = change;
    int place = 0;
    while (place < changes.size() && changes.get(place).child() == null) {
      place++;
    }
    for (int i = place - 1; i >= 0; i--) {
      HeldChange earlier = changes.get(i);
      if (earlier.group() == change.group() && (earlier.deletes() || !keepsValue)) {
        merged = merged.after(earlier);
        weight -= changes.remove(i).weight();
        place = i;
      }
    }
    changes.add(place, merged);
    weight += merged.weight();
  }

  /** Staging takes a child's changes in one step, so only the last one shows. */
  private void append(HeldChange child, List<HeldChange> changes) {
    changes.add(child);
    weight += child.weight();
    if (changes.size() > MOST_OF_ONE_ID) {
      Map<Integer, HeldChange> instead = new LinkedHashMap<>();
      Map<Map.Entry<Integer, String>, HeldChange> removals = new LinkedHashMap<>();
      for (HeldChange each : changes) {
        if (each.child() != null) {
          weight -= each.weight();
          instead.put(
              each.group(), HeldChange.ofAllChildren(each.id(), each.group(), each.ordinal()));
          if (each.deletes() && !each.isOfAllChildren() && removals.size() < MOST_REMOVALS) {
            removals.put(Map.entry(each.group(), each.child()), each);
          }
        }
      }
      changes.removeIf(each -> each.child() != null);
      removals.values().forEach(removal -> append(removal, changes));
      instead.values().forEach(all -> append(all, changes));
    }
  }

  boolean isEmpty() {
    return byId.isEmpty() && files.isEmpty();
  }

  /** Whether the rows in the files take so much of the free disk that they must not wait. */
  boolean crowdsTheDisk() {
    return crowdsTheDisk;
  }

  /** Hands over some rows. The others stay, and so do deletes, which an insert may still undo. */
  void releaseRows(Predicate<HeldChange> which, Taker next)
      throws IOException, InterruptedException {
    if (isEmpty()) {
      return;
    }
    try (HeldChanges rest = new HeldChanges(rules, depth)) {
      release(changes -> {
        List<HeldChange> going = new ArrayList<>();
        for (HeldChange change : changes) {
          if (change.child() != null || (!change.deletes() && which.test(change))) {
            going.add(change);
          } else {
            rest.add(change);
          }
        }
        next.take(going);
      });
      byId.putAll(rest.byId);
      weight = rest.weight;
      files.putAll(rest.files);
      rest.files.clear();
    }
  }

  void release(Taker next) throws IOException, InterruptedException {
    if (!files.isEmpty()) {
      spill();
    }
    for (ScratchFile file : files.values()) {
      try (HeldChanges part = new HeldChanges(rules, depth + 1)) {
        DataInputStream in = file.readFromStart();
        while (in.read() >= 0) {
          part.add(HeldChange.read(in));
        }
        file.close();
        part.release(next);
      }
    }
    for (List<HeldChange> changes : byId.values()) {
      next.take(changes);
    }
    close();
  }

  private void spill() throws IOException {
    for (Map.Entry<ItemId, List<HeldChange>> item : byId.entrySet()) {
      int hash = Hashing.murmur3_128(depth).hashBytes(item.getKey().utf8()).asInt();
      ScratchFile file = files.get(Math.floorMod(hash, FILES));
      if (file == null) {
        file = new ScratchFile(rules.scratch().get());
        files.put(Math.floorMod(hash, FILES), file);
      }
      for (HeldChange change : item.getValue()) {
        file.out().write(1); // Another follows.
        change.write(file.out());
        filedWeight += change.deletes() ? 0 : change.weight();
      }
    }
    byId.clear();
    weight = 0;
    crowdsTheDisk = filedWeight > rules.scratch().get().toFile().getUsableSpace() / 4;
  }

  /** Empties it. */
  @Override
  public void close() throws IOException {
    byId.clear();
    weight = 0;
    filedWeight = 0;
    crowdsTheDisk = false;
    for (ScratchFile file : files.values()) {
      file.close();
    }
    files.clear();
  }
}
