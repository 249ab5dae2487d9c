package io.freshet.search.query.execute;

import io.freshet.search.query.request.Cursors;
import io.freshet.search.query.wire.TextField;
import io.freshet.search.query.wire.WordStatistics;
import io.freshet.search.query.wire.Words;
import java.io.IOException;
import java.util.List;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.CollectionStatistics;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.TermStatistics;
import org.apache.lucene.search.similarities.BM25Similarity;
import org.apache.lucene.search.similarities.Similarity.SimScorer;
import org.apache.lucene.util.BytesRef;

/**
 * Scores by BM25 from a handful of statistics that can travel in a cursor.
 *
 * <p>Lucene's own statistics count superseded documents, so they differ between replicas and after
 * each merge. A word has one rarity for all fields, that of the field where it is most common, so
 * that a common word does not look rare in a short field.
 */
final class Bm25 extends IndexSearcher {
  private final WordStatistics statistics;

  private final List<String> terms;

  Bm25(IndexReader reader, Words words, WordStatistics statistics) {
    super(reader);
    setQueryCache(null);
    this.statistics = statistics;
    List<String> fields =
        words.getFieldsList().stream().map(at -> Segment.name(at.getField())).toList();
    this.terms = Cursors.scoredTerms(words);
    setSimilarity(
        new BM25Similarity() {
          @Override
          protected float avgFieldLength(CollectionStatistics field) {
            return statistics.getAverageLengths(fields.indexOf(field.field()));
          }
        });
  }

  static WordStatistics measure(ShardSet shards, Words words) throws IOException {
    IndexReader reader = shards.reader();
    WordStatistics.Builder measured =
        WordStatistics.newBuilder().setItems(Math.max(1, reader.maxDoc()));
    for (TextField field : words.getFieldsList()) {
      String name = Segment.name(field.getField());
      float length =
          (float) reader.getSumTotalTermFreq(name) / Math.max(1, reader.getDocCount(name));
      // Stems are counted among a field's terms, but not in a document's length.
      measured.addAverageLengths(Math.max(1, field.getLanguage().isEmpty() ? length : length / 2));
    }
    for (String term : Cursors.scoredTerms(words)) {
      int most = 1;
      for (TextField field : words.getFieldsList()) {
        most = Math.max(most, shards.terms().find(Segment.name(field.getField()), term).docCount());
      }
      measured.addItemsWithTerm(most);
    }
    return measured.build();
  }

  WordStatistics statistics() {
    return statistics;
  }

  /** How a term or a phrase scores in a field. */
  SimScorer formula(TextField field, List<String> phrase) {
    String name = Segment.name(field.getField());
    TermStatistics[] rarities = phrase.stream().map(this::rarity).toArray(TermStatistics[]::new);
    return getSimilarity().scorer(field.getWeight(), collectionStatistics(name), rarities);
  }

  @Override
  public CollectionStatistics collectionStatistics(String field) {
    long items = statistics.getItems();
    return new CollectionStatistics(field, items, items, items, items);
  }

  @Override
  public TermStatistics termStatistics(Term term, int docFreq, long totalTermFreq) {
    return rarity(term.text());
  }

  private TermStatistics rarity(String term) {
    long items = statistics.getItemsWithTerm(terms.indexOf(term));
    return new TermStatistics(new BytesRef(term), items, items);
  }
}
