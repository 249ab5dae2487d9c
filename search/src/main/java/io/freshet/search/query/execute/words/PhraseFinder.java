package io.freshet.search.query.execute.words;

import com.ibm.icu.text.UnicodeSet;
import io.freshet.search.index.terms.Layout;
import io.freshet.search.index.terms.Postings;
import io.freshet.search.index.text.Stemmer;
import java.util.Arrays;
import java.util.BitSet;
import org.apache.lucene.util.IntsRefBuilder;
import org.jspecify.annotations.Nullable;

/**
 * Finds where a phrase stands in the docs of one segment. A word of the phrase may be written there
 * in joined parts, as {@code Wi-Fi} is: its term is then at the first part's position, and the next
 * word follows the last part.
 */
final class PhraseFinder {
  /** A pair of their characters is spelled by two terms too, but is no joined word. */
  private static final UnicodeSet PAIRED_SCRIPTS =
      new UnicodeSet("[[:scx=Hani:][:scx=Hira:][:scx=Kana:][:scx=Hang:]]").freeze();

  private final Occurrences.Reader reader;
  private final boolean[] mayBeJoined;
  private final Postings[] terms;
  private final WordQuery.Form form;
  private final @Nullable JoinedParts[] joined;

  /** Pairs of where a match starts, and where the latest of its terms is. By their starts. */
  private IntsRefBuilder matches = new IntsRefBuilder();

  private IntsRefBuilder longer = new IntsRefBuilder();

  PhraseFinder(Occurrences.Reader reader, Postings[] terms, WordQuery.Form form) {
    this.reader = reader;
    this.terms = terms;
    this.form = form;
    joined = new JoinedParts[terms.length];
    mayBeJoined = new boolean[terms.length];
    for (int i = 0; i < terms.length; i++) {
      mayBeJoined[i] = PAIRED_SCRIPTS.containsNone(form.spelling().getTerms(i));
    }
  }

  /** Leaves the starts in the reader, and says whether there are any. */
  boolean findStarts(int doc) {
    if (!reader.read(terms[0], doc, reader.starts)) {
      return false;
    }
    matches.clear();
    for (int i = 0; i < reader.starts.length(); i++) {
      matches.append(reader.starts.intAt(i));
      matches.append(reader.starts.intAt(i));
    }
    for (int term = 1; term < terms.length; term++) {
      if (!reader.read(terms[term], doc, reader.positions) || !extend(doc, term)) {
        return false;
      }
    }
    reader.starts.clear();
    Layout layout = reader.layout.at(doc);
    for (int i = 0, place = 0, last = -1; i < matches.length(); i += 2) {
      int start = matches.intAt(i);
      while (layout.end(place) <= start) {
        place++;
      }
      if (start != last && matches.intAt(i + 1) < layout.end(place)) {
        reader.starts.append(start);
        last = start;
      }
    }
    return reader.starts.length() > 0;
  }

  /** Keeps the matches that this term follows, and says whether there are any. */
  private boolean extend(int doc, int term) {
    int step = form.offsets()[term] - form.offsets()[term - 1];
    int mostParts = mayBeJoined[term - 1] ? form.spelling().getTerms(term - 1).length() : 1;
    int[] positions = reader.positions.ints();
    int count = reader.positions.length();
    longer.clear();
    for (int i = 0; i < matches.length(); i += 2) {
      int latest = matches.intAt(i + 1);
      int found = Arrays.binarySearch(positions, 0, count, latest + step);
      BitSet partCounts = null;
      for (int at = found < 0 ? -found - 1 : found;
          at < count && positions[at] - latest - step < mostParts;
          at++) {
        int partCount = positions[at] - latest - step + 1;
        if (partCount > 1 && partCounts == null) {
          partCounts = joined(term - 1).counts(doc, latest);
        }
        if (partCounts == null || partCounts.get(partCount)) {
          longer.append(matches.intAt(i));
          longer.append(positions[at]);
          break;
        }
      }
    }
    IntsRefBuilder spare = matches;
    matches = longer;
    longer = spare;
    return matches.length() > 0;
  }

  private JoinedParts joined(int term) {
    JoinedParts parts = joined[term];
    if (parts == null) {
      parts =
          new JoinedParts(
              reader, form.spelling().getTerms(term), Stemmer.behind(form.own().getTerms(term)));
      joined[term] = parts;
    }
    return parts;
  }
}
