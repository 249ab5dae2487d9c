package io.freshet.search.query.execute.rank;

import io.freshet.search.index.terms.ListPostings;
import io.freshet.search.index.terms.Postings;
import io.freshet.search.index.terms.ReadAhead;
import io.freshet.search.index.terms.Tier;
import io.freshet.search.index.terms.WholeFields;
import io.freshet.search.query.execute.segments.Batch;
import io.freshet.search.query.execute.segments.BitFilter;
import io.freshet.search.query.execute.segments.Contenders;
import io.freshet.search.query.execute.segments.Matcher;
import io.freshet.search.query.execute.segments.Segment;
import io.freshet.search.query.execute.words.Conjunction;
import io.freshet.search.query.execute.words.SegmentWords;
import io.freshet.search.query.execute.words.WordQuery;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Ranks one segment for the commonest kind of search: plain words that are all required, under a
 * {@link BitFilter}. It walks the rarest word and asks the others. Such a search reads little, so
 * most of its cost would be setting up, and this sets up nothing before a doc needs it.
 */
final class PlainRanking {
  /** So few postings are read without asking whether another word is rarer, or for a bar. */
  private static final int FEW_POSTINGS = 192;

  /** Past so many, a {@link Matcher}'s windows and the tiers of every word are worth setting up. */
  private static final int MOST_POSTINGS = 16_000;

  /** The same for a word that has a bit for each doc. */
  private static final int MOST_POSTINGS_AS_BITS = 3000;

  /** Finding its stretch in a tier costs as much as walking so many postings. */
  private static final int POSTINGS_PER_TIER = 100;

  /** Tiers may take this share of a whole pass's cost just to raise the bar. */
  private static final double SHARE_FOR_A_START = 0.3;

  /** What the segments of one search share. */
  record Shared(WordQuery words, Candidates candidates, Contenders contenders, Rest rest) {}

  /** Ranks what the first so many tiers of a search's only word have left. */
  interface Rest {
    void rank(Segment segment, int tiers) throws IOException;
  }

  private final Shared search;
  private final Segment segment;
  private final BitFilter filter;
  private final Conjunction words;
  private final int lead;
  private final Batch room = Batch.ofThisThread();
  private final Source others = new Source(/* takesWholeFields= */ false);
  private boolean hasRankedWholeFields;
  private boolean hasMetWholeFields;

  private PlainRanking(
      Shared search, Segment segment, BitFilter filter, Conjunction words, int lead) {
    this.search = search;
    this.segment = segment;
    this.filter = filter;
    this.words = words;
    this.lead = lead;
  }

  /** What is left of a segment for a {@link Matcher}. */
  enum Left {
    NOTHING,
    ALL_BUT_WHOLE_FIELDS,
    ALL
  }

  /**
   * Adds the passes over a segment that are a case for this class.
   *
   * @param allowed all of the search's conditions but its words
   */
  static Left addPasses(
      Shared search, Segment segment, Matcher allowed, List<WordRanking.Pass> passes)
      throws IOException {
    if (!search.words.fields.searchesAll(segment.view().textFields())) {
      return Left.ALL;
    }
    Conjunction words = new Conjunction(search.words, segment);
    if (words.size(0) == 0) {
      return Left.NOTHING;
    }
    BitFilter filter =
        BitFilter.of(allowed.matches(segment), segment.maxDoc(), search.words.deadline);
    if (filter == null) {
      return Left.ALL;
    }
    int lead = filter.costOf(words.size(0)) <= FEW_POSTINGS ? 0 : words.shortestClause();
    Conjunction.Word[] forms = words.forms(lead);
    double cost = filter.costOf(words.size(lead));
    boolean isLone = words.clauses() == 1 && forms.length == 1;
    PlainRanking ranking = new PlainRanking(search, segment, filter, words, lead);
    if (cost > FEW_POSTINGS && !isLone) {
      // They may set a bar that no other doc reaches.
      ranking.rankWholeFields();
      if (cost > mostPostings(forms[0].docs())) {
        return Left.ALL_BUT_WHOLE_FIELDS;
      }
    }
    for (int form = 0; form < forms.length; form++) {
      passes.add(ranking.new Walk(form, isLone));
    }
    return Left.NOTHING;
  }

  private static int mostPostings(Postings word) {
    return word instanceof ListPostings ? MOST_POSTINGS : MOST_POSTINGS_AS_BITS;
  }

  private void rankWholeFields() throws IOException {
    if (hasRankedWholeFields) {
      return;
    }
    WholeFields whole = search.words.wholeFields;
    Postings marked = whole == null ? null : segment.contents().dictionary().find(whole.marker());
    if (whole != null && marked != null) {
      filter.read(
          marked,
          room,
          batch -> {
            whole.keepCandidates(batch);
            filter.thin(batch);
            int count = batch.size() == 0 ? 0 : words.match(batch, Conjunction.NONE, 0, room);
            if (count > 0) {
              hasMetWholeFields = true;
              search.words.in(segment).addWholeFieldBounds(room.found(), count, room.foundBounds());
              offer(new Source(/* takesWholeFields= */ true), count);
            }
          });
    }
    hasRankedWholeFields = true;
  }

  private void offer(Source source, int count) {
    search.candidates.add(source, filter.weak, room.found(), room.foundBounds(), count);
  }

  /** The pass over one form of the leading word: some of its tiers, and then its other docs. */
  private final class Walk implements WordRanking.Pass {
    private final int form;
    private final Conjunction.Word word;
    private final boolean isLone;
    private final double cost;
    private @Nullable List<Tier> tiers;
    private int ranked;
    private double spent;

    /** The docs with higher codes have been ranked. */
    private int ceiling;

    private boolean hasMetMatches;

    Walk(int form, boolean isLone) {
      this.form = form;
      this.isLone = isLone;
      word = words.forms(lead)[form];
      cost = filter.costOf(word.docs().size());
      ceiling = word.docs().ceiling();
    }

    /** A doc with a lower code cannot get in, unless by a whole field. */
    private int leastCode() {
      float needed = search.candidates.needed();
      return needed <= 0 || (cost <= FEW_POSTINGS && !isLone)
          ? 1
          : Math.clamp(
              (long) ((needed - words.ceilingBeside(lead)) / word.scale()), 1, ceiling + 1);
    }

    @Override
    public Segment segment() {
      return segment;
    }

    @Override
    public boolean rankNextTier() throws IOException {
      if (cost * SHARE_FOR_A_START < POSTINGS_PER_TIER) {
        return false;
      }
      tiers = tiers == null ? word.docs().tiers() : tiers;
      int least = leastCode();
      if (ranked == tiers.size() || least > ceiling || !isWorthIt(tiers, least)) {
        return false;
      }
      Tier tier = tiers.get(ranked++);
      spent += costOf(tier);
      walk(tier.docs(), least);
      ceiling = tier.ceilingAfter();
      return true;
    }

    private double costOf(Tier tier) {
      return POSTINGS_PER_TIER + filter.costOf(tier.docs().size());
    }

    /** Tiers pay by ending the pass, which needs a bar from their own matches or from others. */
    private boolean isWorthIt(List<Tier> all, int least) {
      if (least > all.getLast().ceilingAfter()) {
        return true;
      }
      double start = SHARE_FOR_A_START * Math.min(cost, MOST_POSTINGS);
      return spent + costOf(all.get(ranked)) <= start
          && start * filter.passedShare() * words.shareBeside(lead) >= search.contenders.depth();
    }

    @Override
    public void rankTheRest() throws IOException {
      if (cost > FEW_POSTINGS) {
        search.candidates.passOn();
        search.contenders.raiseBarIfDue();
      }
      int least = leastCode();
      if (least <= ceiling && isLone && cost > mostPostings(word.docs())) {
        search.rest.rank(segment, ranked);
        hasMetMatches = true;
      } else if (least <= ceiling) {
        walk(word.docs(), least);
      }
      // A doc that has the query as a whole field is a match too, whatever its code.
      if (hasMetMatches || least > 1) {
        rankWholeFields();
      }
    }

    private void walk(Postings docs, int least) throws IOException {
      int most = ceiling;
      hasMetMatches |= least > 1;
      filter.read(
          docs,
          room,
          batch -> {
            batch.keepCodes(least, most);
            filter.thin(batch);
            int count = batch.size() == 0 ? 0 : words.match(batch, lead, form, room);
            if (count > 0) {
              hasMetMatches = true;
              offer(others, count);
            }
          });
    }
  }

  /** Either the docs that have the query as a whole field, or all others. */
  private final class Source implements Contenders.Source {
    private final boolean takesWholeFields;

    Source(boolean takesWholeFields) {
      this.takesWholeFields = takesWholeFields;
    }

    @Override
    public Segment segment() {
      return segment;
    }

    @Override
    public void readAhead(int doc, ReadAhead ahead) {
      search.words.in(segment).readAhead(doc, ahead);
    }

    @Override
    public float score(int doc, float boost) {
      SegmentWords found = search.words.in(segment);
      double whole = hasRankedWholeFields && !hasMetWholeFields ? 0 : found.wholeFieldScore(doc);
      return whole > 0 == takesWholeFields ? (float) found.score(doc, whole) * boost : -1;
    }
  }
}
