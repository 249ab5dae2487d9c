package io.freshet.search.query.execute.words;

import io.freshet.search.index.terms.Dictionary;
import io.freshet.search.index.terms.PostingBatch;
import io.freshet.search.index.terms.Postings;
import io.freshet.search.index.terms.Yardstick;
import io.freshet.search.query.execute.segments.Batch;
import io.freshet.search.query.execute.segments.Segment;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The {@linkplain WordQuery#plainClauses plain words} of a search in one segment. It finds the docs
 * of a batch that have them all, and bounds their scores. A word is looked up only once a doc has
 * come as far as that word, since in a small segment the rarest mostly leaves none.
 */
public final class Conjunction {
  /** No clause leads. */
  public static final int NONE = -1;

  /**
   * One form of a word.
   *
   * @param scale what a code of 1 is at most worth in a score
   */
  public record Word(Postings docs, float scale) {
    float ceiling() {
      return scale * docs.ceiling();
    }
  }

  private final WordQuery query;
  private final List<List<WordQuery.Form>> clauses;
  private final Dictionary dictionary;
  private final int maxDoc;

  /** By clause, the forms that the segment has, once they have been looked up. */
  private final Word[] @Nullable [] found;

  public Conjunction(WordQuery query, Segment segment) {
    this.query = query;
    clauses = query.plainClauses;
    dictionary = segment.contents().dictionary();
    maxDoc = segment.maxDoc();
    found = new Word[clauses.size()][];
  }

  public int clauses() {
    return found.length;
  }

  public Word[] forms(int clause) {
    Word[] known = found[clause];
    if (known == null) {
      known = lookUp(clauses.get(clause));
      found[clause] = known;
    }
    return known;
  }

  private Word[] lookUp(List<WordQuery.Form> forms) {
    Word[] words = new Word[forms.size()];
    int count = 0;
    for (int i = 0; i < words.length; i++) {
      WordQuery.Form form = forms.get(i);
      Postings docs = dictionary.find(form.terms()[0]);
      if (docs != null) {
        float usual = query.fields.worth(dictionary.yardstick());
        words[count++] = new Word(docs, query.scaleOf(form, usual, docs.ceiling()));
      }
    }
    return count == words.length ? words : Arrays.copyOf(words, count);
  }

  /** How many postings a clause has. */
  public long size(int clause) {
    long size = 0;
    for (Word form : forms(clause)) {
      size += form.docs.size();
    }
    return size;
  }

  public int shortestClause() {
    int shortest = 0;
    for (int clause = 1; clause < found.length && size(shortest) > 0; clause++) {
      shortest = size(clause) < size(shortest) ? clause : shortest;
    }
    return shortest;
  }

  /** The most that all clauses but one add to a score. */
  public float ceilingBeside(int lead) {
    float sum = 0;
    for (int clause = 0; clause < found.length; clause++) {
      float most = 0;
      for (int form = 0; clause != lead && form < forms(clause).length; form++) {
        most = Math.max(most, forms(clause)[form].ceiling());
      }
      sum += most;
    }
    return sum;
  }

  /** About the share of the docs that have all clauses but one. */
  public double shareBeside(int lead) {
    double share = 1;
    for (int clause = 0; clause < found.length; clause++) {
      share *= clause == lead ? 1 : Math.min(1, (double) size(clause) / maxDoc);
    }
    return share;
  }

  /**
   * Puts those of a batch's docs that have every word into {@link Batch#found}, each with a bound
   * of its score, and says how many they are. A doc that has several forms of the leading word
   * counts only for the one that gives it the highest bound, so it is found once.
   *
   * @param lead the clause that the batch is of, or {@link #NONE}
   */
  public int match(PostingBatch batch, int lead, int form, Batch room) {
    for (int clause = 0; clause < found.length && batch.size() > 0; clause++) {
      if (clause != lead && isCheap(clause)) {
        batch.keep(forms(clause)[0].docs);
      }
    }
    int count = batch.size();
    batch.unpack(lead == NONE ? 0 : forms(lead)[form].scale, room.found(), room.foundBounds());
    for (int other = 0; lead != NONE && other < forms(lead).length && count > 0; other++) {
      count = other == form ? count : dropBetter(forms(lead)[other], other < form, count, room);
    }
    for (int clause = 0; clause < found.length && count > 0; clause++) {
      boolean isSettled = clause == lead || (!query.isScored && isCheap(clause));
      count = isSettled ? count : keepAndAdd(forms(clause), count, room);
    }
    return count;
  }

  private boolean isCheap(int clause) {
    return forms(clause).length == 1 && PostingBatch.canKeep(forms(clause)[0].docs);
  }

  private static int dropBetter(Word other, boolean winsTies, int count, Batch room) {
    int[] docs = room.found();
    int[] codes = room.foundCodes();
    float[] bounds = room.foundBounds();
    other.docs.codes(docs, count, codes);
    int kept = 0;
    for (int i = 0; i < count; i++) {
      float theirs = other.scale * codes[i];
      if (codes[i] == 0 || theirs < bounds[i] || (theirs == bounds[i] && !winsTies)) {
        docs[kept] = docs[i];
        bounds[kept++] = bounds[i];
      }
    }
    return kept;
  }

  private static int keepAndAdd(Word[] forms, int count, Batch room) {
    if (forms.length == 0) {
      return 0;
    }
    int[] docs = room.found();
    int[] codes = room.foundCodes();
    float[] bounds = room.foundBounds();
    forms[0].docs.codes(docs, count, codes);
    for (int form = 1; form < forms.length; form++) {
      raise(codes, forms[form], forms[form].scale / forms[0].scale, count, room);
    }
    float scale = forms[0].scale;
    int kept = 0;
    for (int i = 0; i < count; i++) {
      docs[kept] = docs[i];
      bounds[kept] = bounds[i] + scale * codes[i];
      kept += -codes[i] >>> (Integer.SIZE - 1);
    }
    return kept;
  }

  /**
   * Raises codes to what a further form earns, which may be more than {@link Yardstick#TOP_CODE}.
   */
  private static void raise(int[] codes, Word form, float ratio, int count, Batch room) {
    int[] own = room.otherCodes();
    form.docs.codes(room.found(), count, own);
    for (int i = 0; i < count; i++) {
      codes[i] = Math.max(codes[i], own[i] == 0 ? 0 : 1 + (int) (ratio * own[i]));
    }
  }
}
