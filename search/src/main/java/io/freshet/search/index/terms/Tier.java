package io.freshet.search.index.terms;

import static io.freshet.search.index.terms.DiskSegment.INT;
import static io.freshet.search.index.terms.Postings.CODE_BITS;
import static io.freshet.search.index.terms.Postings.CODE_MASK;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.util.IntsRefBuilder;

/**
 * Those postings of a frequent term whose codes lie in one range, as a list of their own. The first
 * tier has the highest codes, and each is about as long as all before it. A search that finds its
 * hits in the first few never reads the rest of the term.
 *
 * <p>Tiers are stored as ints for their number and for each one's end followed by its {@code
 * ceilingAfter}, and then as {@link PackedPostings}.
 *
 * @param ceilingAfter no posting that is in neither this tier nor an earlier one has a higher code
 */
public record Tier(ListPostings docs, int ceilingAfter) {
  /** A shorter list is read whole in a few microseconds. */
  public static final int LEAST_POSTINGS = 4096;

  private static final int LEAST_ENTRIES = 512;

  // All tiers together take at most these shares. Past them, reading the term itself is as quick.
  private static final int POSTINGS_PER_ENTRY = 5;
  private static final int DOCS_PER_ENTRY = 24;

  /** Only for a term that has {@link #LEAST_POSTINGS}. */
  static void write(int[] entries, int count, int maxDoc, int ceiling, IndexOutput out)
      throws IOException {
    IntsRefBuilder heads = new IntsRefBuilder();
    int[] tiered = select(entries, count, maxDoc, heads);
    out.writeInt(heads.length());
    for (int i = 0; i < heads.length(); i++) {
      out.writeInt(heads.intAt(i));
    }
    for (Span span : spans(heads.length(), heads::intAt, ceiling)) {
      PackedPostings.write(tiered, span.start, span.end, maxDoc, span.ceiling, out);
    }
  }

  /** The tiers of some entries, on the heap. */
  static List<Tier> of(int[] entries, int maxDoc, int ceiling) {
    IntsRefBuilder heads = new IntsRefBuilder();
    int[] tiered = select(entries, entries.length, maxDoc, heads);
    List<Tier> tiers = new ArrayList<>();
    for (Span span : spans(heads.length(), heads::intAt, ceiling)) {
      int[] own = Arrays.copyOfRange(tiered, span.start, span.end);
      tiers.add(new Tier(new HeapPostings(own, own.length, span.ceiling), span.ceilingAfter));
    }
    return tiers;
  }

  /** Returns the tiers' entries, and adds each tier's end and ceiling to the heads. */
  private static int[] select(int[] entries, int count, int maxDoc, IntsRefBuilder heads) {
    int[] byCode = new int[CODE_MASK + 1];
    for (int i = 0; i < count; i++) {
      byCode[entries[i] & CODE_MASK]++;
    }
    int room = Math.min(count / POSTINGS_PER_ENTRY, maxDoc / DOCS_PER_ENTRY);
    int[] tierOfCode = new int[byCode.length];
    IntsRefBuilder starts = new IntsRefBuilder();
    int taken = 0;
    int code = CODE_MASK;
    while (taken + byCode[code] <= room) {
      int start = taken;
      while (taken + byCode[code] <= room
          && (byCode[code] == 0 || taken - start < Math.max(LEAST_ENTRIES, start))) {
        tierOfCode[code] = heads.length();
        taken += byCode[code--];
      }
      starts.append(start);
      heads.append(taken << CODE_BITS | code);
    }
    int[] tiered = new int[taken];
    int[] next = starts.ints();
    for (int i = 0; i < count; i++) {
      if ((entries[i] & CODE_MASK) > code) {
        tiered[next[tierOfCode[entries[i] & CODE_MASK]]++] = entries[i];
      }
    }
    return tiered;
  }

  static List<Tier> read(MemorySegment file, long offset, int maxDoc, int ceiling) {
    int count = file.get(INT, offset);
    long at = offset + Integer.BYTES * (1L + count);
    List<Tier> tiers = new ArrayList<>(count);
    for (Span span :
        spans(count, tier -> file.get(INT, offset + Integer.BYTES * (1L + tier)), ceiling)) {
      PackedPostings docs =
          new PackedPostings(
              file, at, maxDoc, span.end - span.start, span.ceiling, NumberLists.NONE);
      tiers.add(new Tier(docs, span.ceilingAfter));
      at = docs.end();
    }
    return tiers;
  }

  /** One tier's place among the entries of all. */
  private record Span(int start, int end, int ceiling, int ceilingAfter) {}

  private static Span[] spans(int count, IntUnaryOperator heads, int ceiling) {
    Span[] spans = new Span[count];
    for (int i = 0, start = 0, highest = ceiling; i < count; i++) {
      int head = heads.applyAsInt(i);
      spans[i] = new Span(start, head >>> CODE_BITS, highest, head & CODE_MASK);
      start = spans[i].end;
      highest = spans[i].ceilingAfter;
    }
    return spans;
  }
}
