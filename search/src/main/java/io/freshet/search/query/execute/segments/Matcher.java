package io.freshet.search.query.execute.segments;

import static io.freshet.search.index.docs.DocSet.WINDOW;
import static io.freshet.search.index.docs.DocSet.WINDOW_LONGS;
import static io.freshet.search.query.execute.segments.MatchCollector.BATCH;

import io.freshet.search.index.SearchView;
import io.freshet.search.index.docs.DocSet;
import io.freshet.search.index.docs.DocSets;
import io.freshet.search.index.terms.ListPostings;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.util.IOFunction;
import org.apache.lucene.util.IOSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds the visible docs that meet some conditions. The smallest set leads. If that is a list, the
 * others are asked about its docs a batch at a time. Otherwise the sets are intersected a window of
 * bits at a time. Tests that cost much for each doc come last, after a ranking has had its say.
 */
@SuppressWarnings("ReferenceEquality")
public final class Matcher {
  /** Walking this many postings costs as much as seeking one doc. */
  private static final int POSTINGS_PER_SEEK = 12;

  /** With fewer candidates than one in so many docs, bits are tested rather than intersected. */
  private static final int DOCS_PER_TESTED_BIT = 1500;

  /** With fewer, testing the candidates costs less than bounding all their blocks. */
  private static final int DOCS_PER_THINNED_CANDIDATE = 64;

  /** A batch this full is worth passing on. */
  private static final int LEAST_BATCH = BATCH / 4;

  private static final int STEPS_BETWEEN_CHECKS = 8;

  /** A set that passes more of the docs that it is asked about goes last. */
  private static final double SHARE_OF_A_SET_ASKED_LAST = 0.6;

  private final List<Condition> conditions;
  private final Deadline deadline;

  /** By the number of the segment, once it is known. */
  private final @Nullable DocSet[] matches;

  private final int[] batch = Batch.ofThisThread().docs();
  private final long[] window = Batch.ofThisThread().window();
  private final long[] scratch = Batch.ofThisThread().scratch();
  private int steps;

  public Matcher(List<Condition> conditions, ShardSet shards) {
    this.conditions = conditions;
    this.deadline = shards.deadline();
    this.matches = new DocSet[shards.segments().size()];
  }

  /** About how many docs match, if conditions are independent and no costly test rules any out. */
  public double estimate(List<Segment> segments) {
    double sum = 0;
    for (Segment segment : segments) {
      double docs = segment.maxDoc();
      for (DocSet set : matches(segment).superset().parts()) {
        docs *= Math.min(1, (double) set.size() / segment.maxDoc());
      }
      sum += docs;
    }
    return sum;
  }

  /** Whether there is no costly test, which {@link #estimate} would overlook. */
  public boolean isListed(List<Segment> segments) {
    for (Segment segment : segments) {
      if (!matches(segment).isListed()) {
        return false;
      }
    }
    return true;
  }

  /** Whether nothing rules out most items. */
  public boolean matchesMost(List<Segment> segments) {
    long items = 0;
    for (Segment segment : segments) {
      items += segment.contents().docs().size();
    }
    return isListed(segments) && 2 * estimate(segments) > items;
  }

  public DocSet matches(Segment segment) {
    DocSet known = matches[segment.number()];
    if (known == null) {
      List<DocSet> sets = new ArrayList<>(conditions.size() + 1);
      sets.add(segment.contents().docs());
      for (int i = 0; i < conditions.size() && sets.getLast() != DocSets.NONE; i++) {
        sets.add(conditions.get(i).in(segment));
      }
      known = DocSets.all(sets);
      matches[segment.number()] = known;
    }
    return known;
  }

  /** A collector is made only for a segment that may have matches. */
  public void search(List<Segment> segments, IOFunction<Segment, MatchCollector> collectors)
      throws IOException {
    for (Segment segment : segments) {
      search(segment, matches(segment), () -> collectors.apply(segment));
    }
  }

  /**
   * Looks only among some items of one shard.
   *
   * @param segments all of the view's
   */
  public void searchAmong(
      SearchView view,
      List<Segment> segments,
      int[] ordinals,
      IOFunction<Segment, MatchCollector> collectors)
      throws IOException {
    long[] places = view.places(ordinals);
    Arrays.sort(places);
    for (int at = 0; at < places.length; ) {
      if (places[at] < 0) {
        at++;
        continue;
      }
      Segment segment = segments.get(SearchView.leafAt(places[at]));
      int count = 0;
      while (at < places.length
          && count < BATCH
          && SearchView.leafAt(places[at]) == segment.leaf()) {
        int doc = SearchView.docAt(places[at++]);
        if (count == 0 || batch[count - 1] != doc) {
          batch[count++] = doc;
        }
      }
      deadline.check();
      count = matches(segment).retain(batch, 0, count);
      if (count > 0) {
        collectors.apply(segment).collect(batch, count);
      }
    }
  }

  /**
   * @param docs within the segment's visible ones
   */
  public void search(Segment segment, DocSet docs, IOSupplier<MatchCollector> collector)
      throws IOException {
    if (docs != DocSets.NONE) {
      search(new Intersection(segment, docs), collector.get());
    }
  }

  public void search(Intersection docs, MatchCollector collector) throws IOException {
    if (docs.listed.getFirst() instanceof ListPostings lead) {
      searchAlong(lead, lead, docs, collector);
    } else {
      Delivery delivery = new Delivery(docs.costly, collector);
      intersectWindows(docs, delivery);
      visitStrays(docs, Intersection.MOST_STRAYS, docs.listed, delivery);
    }
  }

  /**
   * Looks only among the docs of a list.
   *
   * @param implied holds all of the list, and so need not be asked
   */
  public void searchAlong(
      ListPostings list, DocSet implied, Intersection docs, MatchCollector collector)
      throws IOException {
    Delivery delivery = new Delivery(docs.costly, collector);
    List<DocSet> sets = new ArrayList<>(docs.listed);
    sets.removeIf(set -> set.includes(implied));
    DocSets.sort(sets, set -> orderOfAsking(set, docs.density(set)));
    int strays =
        (int)
            Math.min(Intersection.MOST_STRAYS, list.size() / docs.most.length / POSTINGS_PER_SEEK);
    int[] stretches = docs.stretchesWithMoreThan(strays);
    int count = 0;
    for (int i = 0; i < stretches.length; i += 2) {
      int from = stretches[i] == 0 ? 0 : list.seek(stretches[i]);
      int to =
          stretches[i + 1] >= docs.maxDoc ? (int) list.size() : list.seekOnward(stretches[i + 1]);
      count = followList(list, from, to, count, sets, delivery);
    }
    deliver(count, List.of(), delivery);
    if (strays > 0) {
      sets.add(list);
      visitStrays(docs, strays, sets, delivery);
    }
  }

  /**
   * A bit is far cheaper to test than a list is to seek in, and so goes first if it rules much out.
   */
  private static double orderOfAsking(DocSet set, double density) {
    return set.walkCost() > 0 || density > SHARE_OF_A_SET_ASKED_LAST
        ? density * POSTINGS_PER_SEEK * POSTINGS_PER_SEEK
        : density;
  }

  private record Delivery(DocSet costly, MatchCollector collector) {}

  /** Appends the matches among some entries to the batch, and returns how many wait there. */
  private int followList(
      ListPostings lead, int from, int to, int waiting, List<DocSet> sets, Delivery delivery)
      throws IOException {
    int count = waiting;
    for (int first = from; first < to; ) {
      step();
      int end = Math.min(to, first + BATCH - count);
      int filled = lead.appendDocs(first, end, delivery.collector.leastCode(lead), batch, count);
      for (int i = 0; i < sets.size() && filled > count; i++) {
        filled = sets.get(i).retain(batch, count, filled);
      }
      count = filled < LEAST_BATCH ? filled : deliver(filled, List.of(), delivery);
      first = end;
    }
    return count;
  }

  /** Searches the windows that can have at most so many matches. */
  private void visitStrays(Intersection docs, int strays, List<DocSet> sets, Delivery delivery)
      throws IOException {
    int count = 0;
    for (int i = 0; i < docs.most.length && docs.hasStrays(); i++) {
      if (docs.most[i] > 0 && docs.most[i] <= strays) {
        Arrays.fill(window, 0);
        docs.fewestIn(i).addTo(window, i * WINDOW);
        count = unpack(i * WINDOW, count, sets, delivery);
      }
    }
    deliver(count, sets, delivery);
  }

  private void intersectWindows(Intersection docs, Delivery delivery) throws IOException {
    List<DocSet> walked = new ArrayList<>();
    List<DocSet> sought = new ArrayList<>(0);
    double density = 1;
    for (DocSet set : docs.listed) {
      boolean isWalked =
          walked.isEmpty()
              || (set.walkCost() <= POSTINGS_PER_SEEK * density * docs.maxDoc
                  && density * DOCS_PER_TESTED_BIT >= 1);
      if (isWalked) {
        walked.add(set.forWalking());
      } else {
        sought.add(set);
      }
      density *= docs.density(set);
    }
    boolean isSure = sought.isEmpty() && delivery.costly == DocSets.EVERY;
    int count = 0;
    for (int base = 0; base < docs.maxDoc; base += WINDOW) {
      if (docs.most[base / WINDOW] > Intersection.MOST_STRAYS
          && fillWindow(base, walked)
          && !(isSure && delivery.collector.takeWhole(window, base))) {
        if (density * DOCS_PER_THINNED_CANDIDATE > 1) {
          delivery.collector.thin(window, base);
        }
        count = unpack(base, count, sought, delivery);
      }
    }
    deliver(count, sought, delivery);
  }

  /** False only if no doc is in all the sets. */
  private boolean fillWindow(int base, List<DocSet> sets) {
    step();
    Arrays.fill(window, 0);
    boolean isLeft = sets.getFirst().addTo(window, base);
    for (int i = 1; isLeft && i < sets.size(); i++) {
      isLeft = sets.get(i).keepIn(window, base, scratch);
    }
    return isLeft;
  }

  /** Appends the window's docs to the batch, and returns how many of them wait there. */
  private int unpack(int base, int waiting, List<DocSet> sought, Delivery delivery)
      throws IOException {
    int count = waiting;
    for (int first = 0; first < WINDOW_LONGS; first += Long.SIZE) {
      long filled = 0;
      for (int i = 0; i < Long.SIZE; i++) {
        filled |= ((window[first + i] | -window[first + i]) >>> (Long.SIZE - 1)) << i;
      }
      for (; filled != 0; filled &= filled - 1) {
        int i = first + Long.numberOfTrailingZeros(filled);
        if (count > BATCH - Long.SIZE) {
          count = deliver(count, sought, delivery);
        }
        for (long word = window[i]; word != 0; word &= word - 1) {
          batch[count++] = base + i * Long.SIZE + Long.numberOfTrailingZeros(word);
        }
      }
    }
    return count < LEAST_BATCH ? count : deliver(count, sought, delivery);
  }

  /** Empties the batch, and so returns 0. */
  private int deliver(int waiting, List<DocSet> sought, Delivery delivery) throws IOException {
    int count = waiting;
    for (int i = 0; i < sought.size() && count > 0; i++) {
      count = sought.get(i).retain(batch, 0, count);
    }
    if (count > 0 && delivery.costly != DocSets.EVERY) {
      deadline.check();
      count = delivery.costly.retain(batch, 0, delivery.collector.keepHopeful(batch, count));
    }
    if (count > 0) {
      step();
      delivery.collector.collect(batch, count);
    }
    return 0;
  }

  private void step() {
    if (++steps % STEPS_BETWEEN_CHECKS == 0) {
      deadline.check();
    }
  }
}
