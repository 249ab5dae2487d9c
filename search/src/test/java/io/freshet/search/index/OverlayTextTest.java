package io.freshet.search.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Cell;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.ItemRecord;
import io.freshet.model.ItemRecord.Visibility;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.search.Progress;
import io.freshet.search.ShardIndex;
import io.freshet.search.index.text.TextAnalyzer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.analysis.tokenattributes.PositionIncrementAttribute;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Terms;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.BytesRef;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The index remembers runs of text, and must still hold what the analyzer finds in the whole. */
class OverlayTextTest {
  private static final List<String> PIECES =
      List.of(
          "rye",
          "Rye",
          "RYE,",
          "eightchr",
          "eightchrs",
          "sixteen_letters_",
          "twenty_three_of_letters",
          "a\0",
          "a",
          "!",
          "--",
          "Crème",
          "Привет",
          "東京都",
          "서울",
          "สวัสดีครับ",
          "don't",
          "3.14",
          "x".repeat(300),
          "長い文章には空白がありません".repeat(3),
          " ",
          " ",
          " ",
          " ",
          "  ",
          "\n",
          "\t");

  @TempDir Path folder;

  /** The small heap drains and merges all the time. */
  @ParameterizedTest
  @ValueSource(longs = {300_000, 100_000_000})
  void everyTermIsAtTheAnalyzersPosition(long heapBytes) throws IOException {
    Random random = new Random(1);
    SteppedNode node = new SteppedNode(random, heapBytes);
    Map<String, List<String>> expected = new TreeMap<>();
    try (ShardIndex index = node.open(folder)) {
      for (int sequence = 1; sequence <= 300; sequence++) {
        String id = "item-" + random.nextInt(150);
        String text =
            random
                .ints(random.nextInt(200), 0, PIECES.size())
                .mapToObj(PIECES::get)
                .collect(Collectors.joining());
        Cell cell = new Cell(0, sequence, Version.of(sequence), null, false, 0, Fields.of(text));
        index.apply(
            ModelShard.CONFIGURATION,
            List.of(new ItemRecord(ItemId.of(id), Visibility.VISIBLE, Row.EMPTY.with(cell))),
            new Progress(sequence, sequence));
        expected.put(id, analyzed(text));
        node.step();
      }
      expected.values().removeIf(List::isEmpty);
      assertThat(indexed((SearchView) index.openView())).isEqualTo(expected);
    }
  }

  private static List<String> analyzed(String text) throws IOException {
    List<String> found = new ArrayList<>();
    try (TokenStream terms = TextAnalyzer.INSTANCE.tokenStream("", text)) {
      terms.reset();
      for (int position = -1; terms.incrementToken(); ) {
        position += terms.getAttribute(PositionIncrementAttribute.class).getPositionIncrement();
        found.add(terms.getAttribute(CharTermAttribute.class) + "@" + position);
      }
    }
    Collections.sort(found);
    return found;
  }

  private static Map<String, List<String>> indexed(SearchView view) throws IOException {
    Map<String, List<String>> found = new TreeMap<>();
    for (LeafReaderContext leaf : view.reader().leaves()) {
      TermsEnum terms =
          Terms.getTerms(leaf.reader(), IndexFields.name(ModelShard.TITLE)).iterator();
      for (BytesRef term = terms.next(); term != null; term = terms.next()) {
        PostingsEnum docs = terms.postings(null, PostingsEnum.POSITIONS);
        while (docs.nextDoc() != PostingsEnum.NO_MORE_DOCS) {
          if (leaf.reader().getLiveDocs().get(docs.docID())) {
            String id = view.id(view.ordinal(leaf.docBase + docs.docID())).toString();
            List<String> own = found.computeIfAbsent(id, _ -> new ArrayList<>());
            for (int left = docs.freq(); left > 0; left--) {
              own.add(term.utf8ToString() + "@" + docs.nextPosition());
            }
          }
        }
      }
    }
    found.values().forEach(Collections::sort);
    return found;
  }
}
