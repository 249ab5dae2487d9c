package io.freshet.search.query.statistics;

import com.google.common.base.Utf8;
import io.freshet.search.index.terms.FieldLengths;
import io.freshet.search.query.wire.FieldSample;
import io.freshet.search.query.wire.WordCounts;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Adds up counts of words, and keeps as many of the commonest as a table has room for. */
public final class Census {
  /** About twelve thousand words. Every gateway reads it, so it is kept small. */
  private static final int MOST_BYTES = 128 << 10;

  private static final int BYTES_PER_ENTRY = 4;

  private final Map<String, Long> counts = new HashMap<>();
  private final FieldLengths lengths;
  private long items;
  private long unlisted;

  public Census(long items, FieldLengths lengths) {
    this.items = items;
    this.lengths = lengths;
  }

  /** The counts of different shards together. */
  public static WordCounts sum(List<WordCounts> parts) {
    Census census = new Census(0, new FieldLengths());
    for (WordCounts part : parts) {
      census.items += part.getItems();
      census.unlisted += part.getUnlisted();
      addLengths(part, census.lengths);
      for (int i = 0; i < part.getWordsCount(); i++) {
        census.add(part.getWords(i), part.getCounts(i));
      }
    }
    return census.commonest();
  }

  static void addLengths(WordCounts counts, FieldLengths lengths) {
    for (FieldSample field : counts.getFieldsList()) {
      lengths.add(field.getField(), field.getSamples(), field.getWords());
    }
  }

  public void add(String word, long holders) {
    if (holders > 0) {
      counts.merge(word, holders, Long::sum);
    }
  }

  public WordCounts commonest() {
    List<Map.Entry<String, Long>> words = new ArrayList<>(counts.entrySet());
    words.sort(Map.Entry.comparingByValue(Comparator.reverseOrder()));
    int kept = 0;
    for (int bytes = 0; kept < words.size() && bytes < MOST_BYTES; kept++) {
      bytes += BYTES_PER_ENTRY + Utf8.encodedLength(words.get(kept).getKey());
    }
    // Of words that are equally common, all are listed or none.
    long firstLeftOut = kept < words.size() ? words.get(kept).getValue() : 0;
    WordCounts.Builder result =
        WordCounts.newBuilder().setItems(items).setUnlisted(Math.max(unlisted, firstLeftOut));
    words.subList(0, kept).stream()
        .filter(word -> word.getValue() > firstLeftOut)
        .sorted(Map.Entry.comparingByKey())
        .forEach(word -> result.addWords(word.getKey()).addCounts(word.getValue()));
    for (int field : lengths.fields()) {
      result
          .addFieldsBuilder()
          .setField(field)
          .setSamples(lengths.samples(field))
          .setWords(lengths.words(field));
    }
    return result.build();
  }
}
