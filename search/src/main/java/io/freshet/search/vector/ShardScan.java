package io.freshet.search.vector;

import static java.util.Objects.requireNonNull;

import io.freshet.search.index.column.Column;
import io.freshet.search.vector.VectorScan.Sieve;
import java.io.IOException;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** One shard in a {@link VectorScan}: its parts, and what its filter accepts. */
final class ShardScan {
  final int source;

  private final VectorStore.View store;
  private final Column.Reader locations;
  private final int ordinalLimit;
  private final int dimensions;
  private final Sieve sieve;
  private final Part[] parts;

  /** The sieve's answer for all items, once it has been asked. */
  private @Nullable Accepted accepted;

  @SuppressWarnings("UnusedVariable") // It keeps the compiler from dropping the reads.
  private long touched;

  /** Adds its parts to those of the search. */
  ShardScan(
      int source,
      VectorStore.View store,
      Column.Reader locations,
      int ordinalLimit,
      int dimensions,
      Sieve sieve,
      Function<Clusters, Probe> newProbe,
      Map<Slots, SlotSections> sections,
      long wantedSections,
      List<Part> all) {
    this.source = source;
    this.store = store;
    this.locations = locations;
    this.ordinalLimit = ordinalLimit;
    this.dimensions = dimensions;
    this.sieve = sieve;
    IdentityHashMap<Clusters, Probe> probes = new IdentityHashMap<>();
    parts = new Part[store.parts().size()];
    for (int i = 0; i < parts.length; i++) {
      Slots slots = store.parts().get(i);
      Probe probe = probes.computeIfAbsent(slots.clusters(), newProbe);
      SlotSections own = slots instanceof Run ? sections.get(slots) : null;
      parts[i] = new Part(all.size(), this, slots, probe, own, wantedSections);
      all.add(parts[i]);
    }
  }

  static boolean has(long[] bits, int index) {
    int word = index >>> 6;
    return word < bits.length && (bits[word] >>> index & 1) != 0;
  }

  long @Nullable [] accepted() {
    return accepted == null ? null : accepted.bits();
  }

  /** Asks the sieve about all items, and says how many it accepts. */
  int sieveAll() throws IOException {
    accepted = new Accepted(ordinalLimit);
    sieve.forEachAccepted(accepted::add);
    return accepted.size();
  }

  IntPredicate among(int[] ordinals) throws IOException {
    return accepted == null ? sieve.among(ordinals) : _ -> true;
  }

  /** Whether a slot holds the vector that its item has in this view. */
  boolean isCurrent(Slots slots, int slot, int ordinal) {
    long location = locations.get(ordinal);
    return Location.dimensions(location) == dimensions
        && slots.isCurrent(slot, Location.position(location));
  }

  /**
   * Goes from the next accepted items to their slots, and adds those that may have this cosine.
   * Each step is a loop of its own, so that its cache misses overlap.
   *
   * @param sketches room for {@link Part#LONGEST_READ} of them
   * @return false if none was left
   */
  boolean visitAccepted(float wanted, long[] sketches, Pool hopeful) {
    int[] ordinals = new int[Part.LONGEST_READ];
    int items = requireNonNull(accepted).take(ordinals);
    long[] found = new long[items];
    locations.get(ordinals, items, found);
    int[] addresses = ordinals;
    int count = 0;
    for (int i = 0; i < items; i++) {
      if (Location.dimensions(found[i]) == dimensions) {
        addresses[count++] = store.address(ordinals[i], Location.position(found[i]));
      }
    }
    touched += store.touchSketches(addresses, count);
    int words = Sketch.words(store.width());
    for (int i = 0; i < count; i++) {
      store.sketch(addresses[i], sketches, i * words);
    }
    hopeful.reserve(count);
    for (int i = 0; i < count; i++) {
      parts[store.partOf(addresses[i])].visitSlot(
          store.slotOf(addresses[i]), wanted, sketches, i * words, hopeful);
    }
    return items > 0;
  }
}
