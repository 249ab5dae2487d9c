package io.freshet.search.query.execute.words;

import static java.util.Comparator.comparingInt;
import static java.util.stream.Collectors.joining;

import io.freshet.search.index.terms.Layout;
import io.freshet.search.index.terms.ReadAhead;
import io.freshet.search.index.text.Token;
import io.freshet.search.query.wire.Clause;
import io.freshet.search.query.wire.Explanation;
import io.freshet.search.query.wire.WordScore;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.LongsRef;
import org.jspecify.annotations.Nullable;

/**
 * What a search's words earn in one doc of a segment at a time. Each clause earns by the best of
 * its forms, so a word counts once however many ways there are to write it.
 */
final class WordScorer {
  /** Where overlap counts, each field's score is rounded up to a multiple of this. */
  static final double GRID = 0x1p-28;

  private final Occurrences.Reader reader;
  private final Overlap overlap;

  /** For each clause, those of its forms that the segment has. */
  private final Occurrences[][] clauses;

  // Of the doc that was read last, by clause: its best form, and that one's weight in each field.
  private final @Nullable Occurrences[] best;
  private final long[][] weights;
  private double shareOfWords = 1;

  WordScorer(Occurrences.Reader reader, List<List<Occurrences>> clauses) {
    this.reader = reader;
    this.overlap = reader.query.overlap;
    this.clauses = new Occurrences[clauses.size()][];
    Arrays.setAll(this.clauses, i -> clauses.get(i).toArray(new Occurrences[0]));
    best = new Occurrences[clauses.size()];
    weights = new long[clauses.size()][];
    Arrays.fill(weights, LongsRef.EMPTY_LONGS);
  }

  void readAhead(int doc, ReadAhead ahead) {
    for (Occurrences[] forms : clauses) {
      for (Occurrences form : forms) {
        if (form instanceof Occurrences.Word word) {
          word.readAhead(doc, ahead);
        }
      }
    }
  }

  /**
   * @param wholeField what the doc earns for a field that is the query
   */
  double score(int doc, double wholeField) {
    double score = findBestForms(doc);
    if (!overlap.counts) {
      return score + wholeField;
    }
    score = 0;
    Layout layout = reader.layout.at(doc);
    for (int place = 0; place < layout.fields(); place++) {
      double inField = 0;
      for (int clause = 0; clause < best.length; clause++) {
        inField += earned(clause, place);
      }
      score += inField == 0 ? 0 : onGrid(inField * fieldFactor(layout, place));
    }
    shareOfWords = 0;
    for (int clause = 0; clause < best.length; clause++) {
      shareOfWords += best[clause] == null ? 0 : overlap.shareOf(clause);
    }
    return (score + wholeField) * shareOfWords;
  }

  /** Such numbers add up exactly, so the order of a doc's fields does not matter. */
  private static double onGrid(double score) {
    return Math.ceil(score / GRID) * GRID;
  }

  private double findBestForms(int doc) {
    int fields = reader.layout.at(doc).fields();
    double sum = 0;
    for (int clause = 0; clause < best.length; clause++) {
      double most = 0;
      best[clause] = null;
      for (Occurrences form : clauses[clause]) {
        double earned = form.form.factor() * FieldWeights.UNIT * form.weight(doc);
        if (earned > most) {
          most = earned;
          best[clause] = form;
          weights[clause] = ArrayUtil.growNoCopy(weights[clause], fields);
          System.arraycopy(reader.weightsByField, 0, weights[clause], 0, fields);
        }
      }
      sum += most;
    }
    return sum;
  }

  private double earned(int clause, int place) {
    Occurrences form = best[clause];
    return form == null ? 0 : form.form.factor() * FieldWeights.UNIT * weights[clause][place];
  }

  private double fieldFactor(Layout layout, int place) {
    int met = 0;
    for (int clause = 0; clause < best.length; clause++) {
      met += earned(clause, place) > 0 ? 1 : 0;
    }
    return overlap.fieldFactor(met, layout.length(place));
  }

  void explain(int doc, Explanation.Builder into) {
    score(doc, 0);
    Layout layout = reader.layout.at(doc);
    List<Integer> places =
        IntStream.range(0, layout.fields()).boxed().sorted(comparingInt(layout::field)).toList();
    for (int clause = 0; clause < best.length; clause++) {
      WordScore.Builder word = into.addWordsBuilder();
      word.setWord(textOf(reader.query.wanted.get(clause).getFirst().own()));
      Occurrences found = best[clause];
      if (found != null) {
        word.setMatched(textOf(found.form.own())).setBy(found.form.by());
        word.setRarity(found.form.rarity());
      }
      for (int place : places) {
        if (earned(clause, place) > 0) {
          word.addFieldsBuilder()
              .setField(reader.query.fields.idOf(layout.field(place)))
              .setScore((float) (earned(clause, place) * fieldFactor(layout, place)));
        }
      }
    }
    if (overlap.counts) {
      into.setShareOfWords((float) shareOfWords);
    }
  }

  private static String textOf(Clause form) {
    return form.getTermsList().stream().map(Token::readable).collect(joining(" "));
  }
}
