package io.freshet.search.query.execute.words;

import io.freshet.search.index.docs.DocBits;
import io.freshet.search.query.execute.segments.Batch;
import io.freshet.search.query.execute.segments.BitFilter;
import io.freshet.search.query.execute.segments.MatchCollector;
import io.freshet.search.query.execute.segments.Matcher;
import io.freshet.search.query.execute.segments.Segment;
import io.freshet.search.query.execute.segments.ShardSet;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.util.IOFunction;
import org.jspecify.annotations.Nullable;

/**
 * The matches of plain words under {@link BitFilter}s, where they are so few that a sort is
 * quickest by reading the key of each. It finds them as a {@code PlainRanking} does.
 */
public final class PlainMatches {
  private static final int MOST_POSTINGS = 4000;
  private static final int MOST_MATCHES = 300;

  private record Leaf(Segment segment, BitFilter filter, Conjunction words, int lead) {}

  private final List<Leaf> leaves;
  private final Batch room = Batch.ofThisThread();

  private PlainMatches(List<Leaf> leaves) {
    this.leaves = leaves;
  }

  /**
   * Null if they may be many, or the conditions are of another kind.
   *
   * @param allowed all of the search's conditions but its words
   */
  public static @Nullable PlainMatches ifFew(ShardSet shards, WordQuery query, Matcher allowed) {
    List<Leaf> leaves = new ArrayList<>();
    double postings = 0;
    double matches = 0;
    for (Segment segment : shards.segments()) {
      if (!query.fields.searchesAll(segment.view().textFields())) {
        return null;
      }
      Conjunction words = new Conjunction(query, segment);
      int lead = words.shortestClause();
      if (words.size(lead) > 0) {
        BitFilter filter = BitFilter.of(allowed.matches(segment), segment.maxDoc(), query.deadline);
        if (filter == null) {
          return null;
        }
        double cost = filter.costOf(words.size(lead));
        postings += cost;
        matches += cost * filter.passedShare() * words.shareBeside(lead);
        if (postings > MOST_POSTINGS || matches > MOST_MATCHES) {
          return null;
        }
        leaves.add(new Leaf(segment, filter, words, lead));
      }
    }
    return new PlainMatches(leaves);
  }

  /** A collector is made only for docs that match. */
  public void giveTo(IOFunction<Segment, MatchCollector> collectors) throws IOException {
    for (Leaf leaf : leaves) {
      Conjunction.Word[] forms = leaf.words.forms(leaf.lead);
      for (int next = 0; next < forms.length; next++) {
        int form = next;
        leaf.filter.read(
            forms[form].docs(),
            room,
            batch -> {
              batch.keepCodes(1, Integer.MAX_VALUE);
              leaf.filter.thin(batch);
              deliver(leaf, leaf.words.match(batch, leaf.lead, form, room), collectors);
            });
      }
    }
  }

  private void deliver(Leaf leaf, int found, IOFunction<Segment, MatchCollector> collectors)
      throws IOException {
    for (int from = 0; from < found; from += MatchCollector.BATCH) {
      int count = Math.min(MatchCollector.BATCH, found - from);
      System.arraycopy(room.found(), from, room.docs(), 0, count);
      for (DocBits set : leaf.filter.weak) {
        count = set.retain(room.docs(), 0, count);
      }
      if (count > 0) {
        collectors.apply(leaf.segment).collect(room.docs(), count);
      }
    }
  }
}
