package io.freshet.search.query;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import io.freshet.search.index.SearchView;
import io.freshet.search.index.terms.Dictionary;
import io.freshet.search.index.terms.TermCursor;
import io.freshet.search.query.wire.WordCounts;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.apache.lucene.util.BytesRef;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** A count of words takes only the commonest of each dictionary. */
class CommonWordsTest {
  /** So much that no overlay is closed for its size. */
  private static final long HEAP_BYTES = 8L << 30;

  private TestCluster cluster;

  @BeforeEach
  void start(@TempDir Path folder) {
    cluster = new TestCluster(1, folder, 1, 1, 1, HEAP_BYTES);
  }

  @AfterEach
  void close() {
    cluster.close();
  }

  /** The rare words come first, and are more than a count has room for. */
  @Test
  void rareWordsDoNotCrowdOutACommonOne() {
    add("pair", 8400, item -> words(100 * (item / 2), 100));
    add("common", 500, _ -> "zebra");
    add("rare", 1, _ -> "zygote");

    JsonNode reply = cluster.search("{'q':'zebra zygote','match':'any','limit':1}");

    WordCounts table = cluster.tableOf(reply);
    assertThat(TestCluster.ids(reply)).containsExactly("rare-0");
    assertThat(table.getWordsList()).containsExactly("zebra");
    assertThat(table.getCountsList()).containsExactly(500L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDictionaryGivesJustItsCommonTermsAndSamplesThemAll(boolean onDisk)
      throws InterruptedException {
    add("item", 2000, item -> words(0, item < 32 ? 17 + item : 17));
    // A first overlay is closed at that size.
    while (onDisk && firstDictionary().identity() == null) {
      add("next", 1, _ -> "zebra");
      Thread.sleep(20);
    }
    Dictionary dictionary = firstDictionary();
    Map<String, Integer> all = docCounts(dictionary.terms());
    assertThat(all).hasSize(48);

    for (int fewest : new int[] {1, 2, 3, 31, 32, 2000, 2001}) {
      assertThat(docCounts(dictionary.commonTerms(fewest)))
          .isEqualTo(Maps.filterValues(all, docs -> docs >= fewest));
    }
    assertThat(dictionary.sampleDocCounts(16)).containsExactly(2000, 2000, 16);
    assertThat(dictionary.sampleDocCounts(48)).containsExactly(2000);
    assertThat(dictionary.sampleDocCounts(49)).isEmpty();
  }

  @Test
  void anOverlaysLaterDocsChangeNoCountOfAnEarlierView() {
    add("early", 3, _ -> words(0, 20));
    Dictionary early = firstDictionary();
    add("late", 50, item -> words(10 * item, 100));

    assertThat(early.sampleDocCounts(1)).hasSize(20).containsOnly(3);
    assertThat(docCounts(early.commonTerms(2)).values()).hasSize(20).containsOnly(3);
  }

  private void add(String name, int count, IntFunction<String> title) {
    cluster.commit(
        IntStream.range(0, count)
            .mapToObj(item -> cluster.titled(name + "-" + item, title.apply(item)))
            .toList());
  }

  /** They rise in the order of terms. */
  private static String words(int first, int count) {
    return IntStream.range(first, first + count)
        .mapToObj(CommonWordsTest::word)
        .collect(joining(" "));
  }

  private static String word(int number) {
    StringBuilder letters = new StringBuilder();
    for (int rest = number; letters.length() < 5; rest /= 26) {
      letters.append((char) ('a' + rest % 26));
    }
    return letters.reverse().toString();
  }

  private Dictionary firstDictionary() {
    SearchView view = (SearchView) cluster.nodes.getFirst().views.get(0).lastEntry().getValue();
    return view.segments().getFirst().dictionary();
  }

  private static Map<String, Integer> docCounts(TermCursor cursor) {
    Map<String, Integer> counts = new HashMap<>();
    for (BytesRef term = cursor.next(); term != null; term = cursor.next()) {
      counts.put(term.utf8ToString(), cursor.docFreq());
    }
    return counts;
  }
}
