package io.freshet.search.index.terms;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.search.index.docs.DocBits;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MovedBitsTest {
  private static final int DOCS = 13_001;
  private static final int SOURCES = 3;

  @ParameterizedTest
  @ValueSource(ints = {1, 64, 70})
  void eachSetKeepsItsItemsThroughAnOrderThatScattersAndDropsDocs(int count) {
    Random random = new Random(count);
    List<SegmentView> sources =
        IntStream.range(0, SOURCES).mapToObj(source -> segment(source, random)).toList();
    DocOrder order = new DocOrder(sources, item -> item % 37);
    List<BitSet> sets =
        Stream.generate(() -> BitSet.valueOf(random.longs(DOCS * SOURCES / 60).toArray()))
            .limit(count)
            .toList();
    List<MovedBits.Move> moves = new ArrayList<>();
    for (BitSet items : sets) {
      List<DocBits> before = sources.stream().map(source -> docsOf(items, source)).toList();
      moves.add(new MovedBits.Move(before, new DocBits.Builder()));
    }

    MovedBits.follow(order, moves);

    assertThat(order.hasSections()).isTrue();
    for (int set = 0; set < count; set++) {
      BitSet items = sets.get(set);
      List<Integer> docs = new ArrayList<>();
      moves.get(set).after().freeze().forEach(docs::add);
      assertThat(docs)
          .isEqualTo(
              IntStream.range(0, order.size())
                  .filter(doc -> items.get(order.ordinals[doc]))
                  .boxed()
                  .toList());
    }
  }

  private static SegmentView segment(int source, Random random) {
    Segment segment = new Segment(1 + source, new Overlay(Yardstick.NONE), new int[DOCS]);
    for (int doc = 0; doc < DOCS; doc++) {
      segment.assign(doc, source * DOCS + doc, Audience.ALL);
      if (random.nextInt(10) == 0) {
        segment.discard(doc);
      }
    }
    return segment.currentDocs();
  }

  private static DocBits docsOf(BitSet items, SegmentView source) {
    DocBits.Builder docs = new DocBits.Builder();
    IntStream.range(0, DOCS).forEach(doc -> docs.set(doc, items.get(source.ordinals()[doc])));
    return docs.freeze();
  }
}
