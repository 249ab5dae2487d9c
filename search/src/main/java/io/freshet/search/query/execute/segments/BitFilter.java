package io.freshet.search.query.execute.segments;

import io.freshet.search.index.docs.DocBits;
import io.freshet.search.index.docs.DocSet;
import io.freshet.search.index.docs.Spread;
import io.freshet.search.index.terms.PostingBatch;
import io.freshet.search.index.terms.Postings;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a search allows in one segment, where that is an intersection of bit sets. It reads a term
 * only where the narrowest of those has docs.
 */
public final class BitFilter {
  /** A set that passes more of the docs that it is asked about is weak. */
  private static final double SHARE_OF_A_WEAK_SET = 0.6;

  /** Walking this many postings costs as much as seeking one doc. */
  private static final int POSTINGS_PER_SEEK = 12;

  /** Takes each batch that was read. */
  public interface Reader {
    void accept(PostingBatch postings) throws IOException;
  }

  /** The sets that rule out much, the smallest first. */
  private final List<DocBits> strong = new ArrayList<>(2);

  /** The others, which are best asked last. */
  public final List<DocBits> weak = new ArrayList<>(2);

  private final int maxDoc;
  private final Deadline deadline;
  private final DocBits narrowest;
  private final Spread spread;

  private BitFilter(List<DocSet> sets, int maxDoc, Deadline deadline) {
    this.deadline = deadline;
    this.maxDoc = maxDoc;
    DocBits best = (DocBits) sets.getFirst();
    for (int i = 1; i < sets.size(); i++) {
      DocBits other = (DocBits) sets.get(i);
      best = other.spread().covered() < best.spread().covered() ? other : best;
    }
    narrowest = best;
    spread = best.spread();
    for (int i = 0; i < sets.size(); i++) {
      DocBits set = (DocBits) sets.get(i);
      int asked = set.equals(best) ? spread.covered() + spread.strays().length : maxDoc;
      (set.size() > SHARE_OF_A_WEAK_SET * asked ? weak : strong).add(set);
    }
  }

  /** Null unless the docs are an intersection of bit sets. */
  public static @Nullable BitFilter of(DocSet docs, int maxDoc, Deadline deadline) {
    List<DocSet> sets = docs.parts();
    for (int i = 0; i < sets.size(); i++) {
      if (!(sets.get(i) instanceof DocBits)) {
        return null;
      }
    }
    return new BitFilter(sets, maxDoc, deadline);
  }

  /** About what reading so many postings costs, in postings that are walked. */
  public double costOf(long postings) {
    return Math.min(
        (double) postings,
        (double) postings * spread.covered() / maxDoc + POSTINGS_PER_SEEK * spread.strays().length);
  }

  /** About the share of the postings that it reads which the strong sets pass. */
  public double passedShare() {
    double share = 1;
    for (DocBits set : strong) {
      share *= (double) set.size() / (set.equals(narrowest) ? spread.covered() + 1 : maxDoc);
    }
    return Math.min(1, share);
  }

  /**
   * Gives every allowed doc of a term once, and others. Those that the term lacks have the code 0.
   */
  public void read(Postings term, Batch room, Reader reader) throws IOException {
    PostingBatch batch = room.postings();
    int[] strays = spread.strays();
    int[] stretches = spread.stretches();
    if ((long) POSTINGS_PER_SEEK * (strays.length + stretches.length) > term.size()) {
      walk(term, 0, 0, (int) term.size(), batch, narrowest, reader);
      return;
    }
    for (int i = 0; i < stretches.length; i += 2) {
      int first = stretches[i] == 0 ? 0 : term.seek(stretches[i]);
      walk(term, stretches[i], first, term.seekOnward(stretches[i + 1]), batch, null, reader);
    }
    for (int from = 0; from < strays.length; from += PostingBatch.MOST) {
      int count = Math.min(PostingBatch.MOST, strays.length - from);
      System.arraycopy(strays, from, room.found(), 0, count);
      batch.probe(term, room.found(), count);
      reader.accept(batch);
    }
  }

  private void walk(
      Postings term,
      int firstDoc,
      int first,
      int end,
      PostingBatch batch,
      @Nullable DocBits only,
      Reader reader)
      throws IOException {
    for (int from = first, before = firstDoc - 1; from < end; from += PostingBatch.MOST) {
      if (from > first) {
        deadline.check();
      }
      before = batch.read(term, from, Math.min(end, from + PostingBatch.MOST), before);
      if (only != null) {
        batch.keep(only);
      }
      reader.accept(batch);
    }
  }

  /** Keeps the docs of a batch that the strong sets pass. */
  public void thin(PostingBatch batch) {
    for (int i = 0; i < strong.size() && batch.size() > 0; i++) {
      batch.keep(strong.get(i));
    }
  }
}
