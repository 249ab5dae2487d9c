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
import io.freshet.search.index.terms.SegmentView;
import io.freshet.search.index.terms.TermCursor;
import io.freshet.search.index.terms.WholeFields;
import io.freshet.search.index.text.Token;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.IntsRefBuilder;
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
                .ints(random.nextInt(sequence % 10 == 0 ? 3000 : 200), 0, PIECES.size())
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

  /** Two forms of a word that are one term count once. */
  private static List<String> analyzed(String text) {
    return Token.allOf(text).stream()
        .map(at -> at.term() + "@" + at.position())
        .distinct()
        .sorted()
        .toList();
  }

  private static Map<String, List<String>> indexed(SearchView view) {
    Map<String, List<String>> found = new TreeMap<>();
    IntsRefBuilder positions = new IntsRefBuilder();
    for (SegmentView segment : view.segments()) {
      TermCursor terms = segment.dictionary().terms();
      for (BytesRef term = terms.next(); term != null; term = terms.next()) {
        for (int doc = 0; doc < segment.maxDoc() && !WholeFields.isMarker(term); doc++) {
          if (segment.docs().contains(doc) && terms.postings().positions(doc, positions)) {
            String id = view.id(segment.ordinals()[doc]).toString();
            List<String> own = found.computeIfAbsent(id, _ -> new ArrayList<>());
            for (int i = 0; i < positions.length(); i++) {
              own.add(term.utf8ToString() + "@" + positions.intAt(i));
            }
          }
        }
      }
    }
    found.values().forEach(Collections::sort);
    return found;
  }
}
