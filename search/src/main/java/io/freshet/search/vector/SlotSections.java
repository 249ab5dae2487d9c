package io.freshet.search.vector;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntUnaryOperator;

/**
 * The section of each slot's item in one {@link Run}, so that a search whose filter passes few
 * sections reads only their slots. A section is the only bit that is set in the item's mask. A slot
 * is a <em>stray</em>, which every search reads, if its item has several values or a rare one, or
 * has got another.
 *
 * <p>The writer fills it before any view has it. From then on slots only become strays, so it
 * leaves out no wanted slot of any view.
 */
final class SlotSections {
  static final long ALL = -1;

  /** Of the items that have no value. Only a search whose highest bit is set can want them. */
  private static final int VACANT = Long.SIZE - 1;

  private static final byte STRAY = -1;
  private static final int SECTION_BITS = 6;

  /** It is made anew once one slot in so many has changed its section. */
  private static final int SLOTS_PER_MOVE = 32;

  /** Names it in a cache, without keeping it. */
  private final Object identity = new Object();

  private final Run run;

  /** For 64 slots, a word for each bit of their sections. */
  private final long[] words;

  private final long[] strayBits;
  private final int[] sizes = new int[Long.SIZE];
  private int strays;
  private int moved;
  private int filled;

  SlotSections(Run run) {
    this.run = run;
    strayBits = new long[Math.ceilDiv(run.size(), Long.SIZE)];
    words = new long[strayBits.length * SECTION_BITS];
  }

  long bytes() {
    return ((long) words.length + strayBits.length) * Long.BYTES;
  }

  boolean isFilled() {
    return filled == run.size();
  }

  boolean isWorn() {
    return moved > run.size() / SLOTS_PER_MOVE;
  }

  /** The section of an item with this mask, or {@link #STRAY}. */
  static byte sectionOf(long mask) {
    // The highest bit of a mask stands for many values.
    if (Long.bitCount(mask) > 1 || mask < 0) {
      return STRAY;
    }
    return (byte) (mask == 0 ? VACANT : Long.numberOfTrailingZeros(mask));
  }

  /**
   * Notes the sections of about so many more slots, and says of how many.
   *
   * @param sections gives an item's {@link #sectionOf}
   */
  int fill(IntUnaryOperator sections, int most) {
    int first = filled;
    int[] read = new int[Long.SIZE];
    while (!isFilled() && filled - first < most) {
      fillWord(sections, read);
    }
    return filled - first;
  }

  private void fillWord(IntUnaryOperator sections, int[] read) {
    int count = Math.min(Long.SIZE, run.size() - filled);
    // A loop of its own, so that its cache misses overlap.
    for (int i = 0; i < count; i++) {
      read[i] = sections.applyAsInt(Sketch.ordinal(run.label(filled + i)));
    }
    for (int i = 0; i < count; i++) {
      note(filled++, read[i]);
    }
  }

  private void note(int slot, int section) {
    if (section == STRAY) {
      addStray(slot);
      return;
    }
    sizes[section]++;
    for (int bit = 0; bit < SECTION_BITS; bit++) {
      words[slot / Long.SIZE * SECTION_BITS + bit] |= (section >>> bit & 1L) << slot;
    }
  }

  /** The mask of a slot's item has changed. */
  void noteMoved(int slot) {
    if (slot < filled && addStray(slot)) {
      moved++;
    }
  }

  private boolean addStray(int slot) {
    int at = slot / Long.SIZE;
    boolean isNew = (strayBits[at] >>> slot & 1) == 0;
    strayBits[at] |= 1L << slot;
    strays += isNew ? 1 : 0;
    return isNew;
  }

  /** About how many slots a search of these sections reads. */
  int count(long sections) {
    int count = strays;
    for (long left = sections; left != 0; left &= left - 1) {
      count += sizes[Long.numberOfTrailingZeros(left)];
    }
    return count;
  }

  /**
   * Lists the first slots in [from, to) that a search of these sections must read.
   *
   * @return how many; fewer than {@code most} only if there are no more
   */
  int pick(long sections, int from, int to, int most, int[] into) {
    return pick(sections, -1, -1, from, to, most, into);
  }

  /**
   * For each of some sections, by its name in a cache, the slots that were in it at first. Those
   * never change. A slot that began as a stray is in section 0.
   */
  Map<Object, SectionSketches.Picker> firstMembersOf(long sections) {
    Map<Object, SectionSketches.Picker> all = new LinkedHashMap<>();
    for (long left = sections; left != 0; left &= left - 1) {
      long one = Long.lowestOneBit(left);
      all.put(
          List.of(identity, one),
          (from, into) -> pick(one, -1, 0, from, run.size(), into.length, into));
    }
    return all;
  }

  /** As {@link #pick}, for only the strays that were not in these sections at first. */
  int pickStraysBeside(long sections, int from, int to, int most, int[] into) {
    return strays == 0 ? 0 : pick(sections, 0, -1, from, to, most, into);
  }

  private int pick(
      long sections, long takesFirst, long takesOthers, int from, int to, int most, int[] into) {
    int count = 0;
    for (int base = from & -Long.SIZE; base < to; base += Long.SIZE) {
      long others = strayBits[base >>> 6] & takesOthers;
      if ((others | takesFirst) == 0) {
        continue;
      }
      long first = firstIn(sections, (base >>> 6) * SECTION_BITS);
      long wanted = ((first & takesFirst) | (others & ~first)) & (-1L << Math.max(0, from - base));
      for (; wanted != 0; wanted &= wanted - 1) {
        int slot = base + Long.numberOfTrailingZeros(wanted);
        if (slot >= to || count == most) {
          return count;
        }
        into[count++] = slot;
      }
    }
    return count;
  }

  private long firstIn(long sections, int at) {
    long wanted = 0;
    for (long left = sections; left != 0; left &= left - 1) {
      int section = Long.numberOfTrailingZeros(left);
      long differing = 0;
      for (int bit = 0; bit < SECTION_BITS; bit++) {
        differing |= words[at + bit] ^ -(section >>> bit & 1L);
      }
      wanted |= ~differing;
    }
    return wanted;
  }
}
