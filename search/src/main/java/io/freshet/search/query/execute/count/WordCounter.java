package io.freshet.search.query.execute.count;

import io.freshet.search.index.terms.Dictionary;
import io.freshet.search.index.terms.FieldLengths;
import io.freshet.search.index.terms.SegmentView;
import io.freshet.search.index.terms.TermCursor;
import io.freshet.search.index.terms.WholeFields;
import io.freshet.search.query.execute.segments.Deadline;
import io.freshet.search.query.execute.segments.Segment;
import io.freshet.search.query.execute.segments.ShardSet;
import io.freshet.search.query.statistics.Census;
import io.freshet.search.query.wire.WordCounts;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefHash;

/**
 * Counts the items that hold each common word, and the lengths of their fields, for a table of
 * statistics. The counts need only be near: the table that is made of them is stored and shared.
 */
public final class WordCounter {
  private static final int ENOUGH_DOCS = 100_000;
  private static final double ENOUGH_SHARE = 2 / 3.0;
  private static final int DOCS_SAMPLED_FOR_LENGTHS = 20_000;

  /** In a segment this small, replaced and hidden docs are told from the others. */
  private static final int MOST_DOCS_COUNTED_EXACTLY = 4096;

  /** A few long texts have as many postings as a large segment. */
  private static final int MOST_WORDS_COUNTED_EXACTLY = 40_000;

  /** A rarer word would find no place in the table. */
  private static final int MOST_DOCS_PER_POSTING = 16_000;

  /** About a hundred samples then fall among the words that a dictionary offers. */
  private static final int WORDS_PER_SAMPLE = 256;

  /**
   * No language has so many different words for each doc, beyond a first vocabulary. Such a segment
   * holds codes. It is left out, since searches may wait while its words are walked.
   */
  private static final int MOST_WORDS_PER_DOC = 1000;

  private static final int FIRST_VOCABULARY = 50_000;

  private static final int MOST_WORDS = 300_000;
  private static final int MOST_WORDS_OFFERED = 25_000;
  private static final int WORDS_BETWEEN_CHECKS = 1024;

  private final Deadline deadline;
  private final BytesRefHash words = new BytesRefHash();
  private float[] counts = {};

  private WordCounter(Deadline deadline) {
    this.deadline = deadline;
  }

  public static WordCounts count(ShardSet shards) {
    List<SegmentView> all =
        shards.segments().stream()
            .map(Segment::contents)
            .sorted(Comparator.comparingLong(segment -> -segment.docs().size()))
            .toList();
    long docs = all.stream().mapToLong(segment -> segment.docs().size()).sum();
    WordCounter counter = new WordCounter(shards.deadline());
    long counted = 0;
    // Segments share the dictionaries of long texts, and each is walked once.
    Map<Dictionary, Double> shares = new LinkedHashMap<>();
    Map<Dictionary, Integer> leastDocs = new HashMap<>();
    for (int i = 0; i < all.size() && counted < Math.max(ENOUGH_DOCS, ENOUGH_SHARE * docs); i++) {
      SegmentView segment = all.get(i);
      long usual = FIRST_VOCABULARY + (long) MOST_WORDS_PER_DOC * segment.maxDoc();
      if (segment.dictionary().termCount() > usual) {
        continue;
      }
      counted += segment.docs().size();
      if (segment.maxDoc() <= MOST_DOCS_COUNTED_EXACTLY
          && segment.dictionary().termCount() <= MOST_WORDS_COUNTED_EXACTLY) {
        counter.count(segment.dictionary(), 1, term -> holders(segment, term));
      } else {
        segment
            .shares()
            .forEach((part, share) -> {
              shares.merge(part, share, Double::sum);
              leastDocs.putIfAbsent(part, segment.maxDoc() / MOST_DOCS_PER_POSTING);
            });
      }
    }
    shares.forEach((part, share) -> {
      int fewest = Math.max(leastDocs.getOrDefault(part, 1), fewestDocsOffered(part));
      counter.count(part, fewest, term -> term.docFreq() < fewest ? 0 : term.docFreq() * share);
    });
    float least = counter.leastCountOffered();
    Census census = new Census(docs, FieldLengths.sample(all, DOCS_SAMPLED_FOR_LENGTHS));
    for (int id = 0; id < counter.words.size(); id++) {
      if (counter.counts[id] <= least) {
        continue;
      }
      census.add(
          counter.words.get(id, new BytesRef()).utf8ToString(),
          Math.min(docs, Math.round((double) counter.counts[id] * docs / counted)));
    }
    return census.commonest();
  }

  /**
   * What keeps a dictionary to about twice as many words as a table holds. Long texts have millions
   * of rarer ones, and searches may be waiting for the count.
   */
  private static int fewestDocsOffered(Dictionary dictionary) {
    int[] rising = dictionary.sampleDocCounts(WORDS_PER_SAMPLE).sorted().toArray();
    int leftOut = rising.length - MOST_WORDS_OFFERED / WORDS_PER_SAMPLE;
    return leftOut > 0 ? rising[leftOut - 1] + 1 : 1;
  }

  /** A word must have more than this to be among the few that a table could hold. */
  private float leastCountOffered() {
    float[] rising = Arrays.copyOf(counts, words.size());
    Arrays.sort(rising);
    return rising.length > MOST_WORDS_OFFERED ? rising[rising.length - MOST_WORDS_OFFERED - 1] : 0;
  }

  private void count(Dictionary dictionary, int fewestDocs, ToDoubleFunction<TermCursor> holders) {
    TermCursor cursor = dictionary.commonTerms(fewestDocs);
    int walked = 0;
    for (BytesRef term = cursor.next(); term != null; term = cursor.next()) {
      if (walked++ % WORDS_BETWEEN_CHECKS == 0) {
        deadline.check();
      }
      float docs = WholeFields.isMarker(term) ? 0 : (float) holders.applyAsDouble(cursor);
      if (docs > 0) {
        int id = idOf(term);
        if (id >= 0) {
          counts = ArrayUtil.grow(counts, id + 1);
          counts[id] += docs;
        }
      }
    }
  }

  /** Negative for a new word for which there is no room. */
  private int idOf(BytesRef term) {
    if (words.size() == MOST_WORDS) {
      return words.find(term);
    }
    int id = words.add(term);
    return id < 0 ? -id - 1 : id;
  }

  private static int holders(SegmentView segment, TermCursor cursor) {
    int[] visible = {0};
    cursor.postings().forEachDoc(doc -> visible[0] += segment.docs().contains(doc) ? 1 : 0);
    return visible[0];
  }
}
