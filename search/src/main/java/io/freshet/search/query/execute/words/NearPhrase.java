package io.freshet.search.query.execute.words;

import io.freshet.search.index.docs.DocSet;
import io.freshet.search.index.docs.DocSets;
import io.freshet.search.index.terms.Dictionary;
import io.freshet.search.index.terms.Layout;
import io.freshet.search.index.terms.Places;
import io.freshet.search.index.terms.Postings;
import io.freshet.search.index.terms.Term;
import io.freshet.search.query.execute.spelling.Spellings;
import io.freshet.search.query.tree.Nearness;
import io.freshet.search.query.wire.Clause;
import java.io.Reader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.lucene.util.IntsRefBuilder;
import org.jspecify.annotations.Nullable;

/**
 * A phrase with slop, or whose last word is unfinished. It lies within one field and one element of
 * a list. It is counted at its first word, which therefore bounds it, and it earns less the further
 * its words are out of step.
 */
final class NearPhrase extends Occurrences {
  private static final Term BREAK = new Term("\n");

  private final Reader reader;
  private final Postings[] finished;
  private final @Nullable Ending ending;
  private final @Nullable Postings breaks;
  private final Nearness nearness;
  private final IntsRefBuilder[] positions;

  /** The last word as it was typed, and its completions. */
  private record Ending(@Nullable Postings typed, LooseWord word, Spellings longer) {
    DocSet docs() {
      return DocSets.any(
          Stream.<@Nullable DocSet>of(typed, longer.docs).filter(Objects::nonNull).toList());
    }
  }

  private NearPhrase(
      Reader reader, WordQuery.Form form, Postings[] finished, @Nullable Ending ending) {
    super(reader, finished[0], form);
    this.reader = reader;
    this.finished = finished;
    this.ending = ending;
    breaks = reader.segment.contents().dictionary().find(BREAK);
    nearness = new Nearness(form.offsets(), form.own().getSlop());
    positions = new IntsRefBuilder[form.terms().length];
    Arrays.setAll(positions, _ -> new IntsRefBuilder());
  }

  static boolean isNeededFor(Clause form) {
    return form.getTermsCount() > 1 && (form.getSlop() > 0 || form.getIsUnfinished());
  }

  /** Null if the segment lacks one of its finished words. */
  static @Nullable NearPhrase find(WordQuery.Form form, Reader reader) {
    Dictionary dictionary = reader.segment.contents().dictionary();
    int last = form.terms().length - 1;
    Postings[] finished = new Postings[form.own().getIsUnfinished() ? last : last + 1];

    for (int i = 0; i < finished.length; i++) {
      Postings found = dictionary.find(form.terms()[i]);
      if (found == null) {
        return null;
      }
      finished[i] = found;
    }
    Ending ending = null;
    if (form.own().getIsUnfinished()) {
      LooseWord word =
          new LooseWord(
              Clause.newBuilder().addTerms(form.own().getTerms(last)).setPrefix(true).build());
      ending = new Ending(dictionary.find(form.terms()[last]), word, word.in(reader));
    }
    return new NearPhrase(reader, form, finished, ending);
  }

  @Override
  DocSet docs() {
    List<DocSet> parts = new ArrayList<>(Arrays.asList(finished));
    parts.add(ending == null ? DocSets.EVERY : ending.docs());
    parts.add(weighty());
    return DocSets.all(parts);
  }

  @Override
  long weight(int doc) {
    for (int i = 0; i < finished.length; i++) {
      if (!reader.read(finished[i], doc, positions[i])) {
        return 0;
      }
    }
    if (ending != null) {
      readEndings(ending, doc, positions[finished.length]);
    }
    int spread = findMatches(doc);
    long weight = reader.starts.length() == 0 ? 0 : reader.weigh(doc, /* inAnyField= */ false);
    return weight == 0 ? 0 : Math.ceilDiv(weight, 1 + spread);
  }

  private void readEndings(Ending last, int doc, IntsRefBuilder into) {
    into.clear();
    Consumer<Places> add =
        term -> {
          if (reader.read(term, doc, reader.positions)) {
            Arrays.stream(reader.positions.ints(), 0, reader.positions.length())
                .forEach(into::append);
          }
        };
    if (last.typed != null) {
      add.accept(last.typed);
    }
    last.longer.forEachRareIn(doc, add);
    last.longer.common.forEach(common -> add.accept(common.term()));
    if (last.longer.unlistedCeiling > 0) {
      last.word.forEach(reader.segment, reader.query, (_, term) -> add.accept(term));
    }
    Nearness.keepDistinct(into, 0);
  }

  /** Leaves the matches in the reader, and gives the least spread of one. */
  private int findMatches(int doc) {
    IntsRefBuilder ends = reader.positions;
    if (breaks == null || !reader.read(breaks, doc, ends)) {
      ends.clear();
    }
    reader.starts.clear();
    int spread = Integer.MAX_VALUE;
    Layout layout = reader.layout.at(doc);
    for (int place = 0, next = 0; place < layout.fields(); place++) {
      for (int from = layout.start(place), to; from < layout.end(place); from = to + 1) {
        boolean isBroken = next < ends.length() && ends.intAt(next) < layout.end(place);
        to = isBroken ? ends.intAt(next++) : layout.end(place);
        if (reader.query.fields.isSearched(layout.field(place))) {
          spread = Math.min(spread, nearness.find(positions, from, to, reader.starts));
        }
      }
    }
    reader.spend(
        positions.length * Arrays.stream(positions).mapToInt(IntsRefBuilder::length).sum());
    return spread;
  }
}
