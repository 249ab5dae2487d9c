package io.freshet.search.query;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.freshet.search.query.wire.FacetCounts;
import io.freshet.search.query.wire.QueryReply;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FacetMergerTest {
  @Test
  void sumsOfSumsHaveEveryCountAndKnowWhetherTheyAreExact() {
    Random random = new Random(1);
    for (int round = 0; round < 2000; round++) {
      List<QueryReply> nodes =
          Stream.generate(() -> reply(random)).limit(random.nextInt(1, 9)).toList();
      List<QueryReply> relays =
          Lists.partition(nodes, random.nextInt(1, 5)).stream()
              .map(some -> QueryReply.newBuilder().addAllFacets(FacetMerger.sum(some)).build())
              .toList();

      List<FacetCounts> sums = FacetMerger.sum(relays);

      assertThat(countsOf(List.of(sums.get(0))))
          .isEqualTo(countsOf(Lists.transform(nodes, node -> node.getFacets(0))));
      assertThat(sums.get(0).getIsInexact())
          .isEqualTo(
              nodes.size() > 1
                  && nodes.stream().anyMatch(node -> node.getFacets(0).getTruncated()));
      assertThat(sums.get(1).getCountsList())
          .containsExactly(
              nodes.stream().mapToLong(node -> node.getFacets(1).getCounts(0)).sum(),
              nodes.stream().mapToLong(node -> node.getFacets(1).getCounts(1)).sum());
    }
  }

  @Test
  void aTrimmedSumKeepsItsCommonestKeywordsAndStaysExact() {
    FacetCounts sum =
        FacetCounts.newBuilder()
            .addAllKeywords(Stream.of("c", "b", "a").map(ByteString::copyFromUtf8).toList())
            .addAllCounts(List.of(1L, 5L, 1L))
            .build();

    FacetCounts trimmed = FacetMerger.trim(sum, 2);

    assertThat(trimmed.getKeywordsList()).map(ByteString::toStringUtf8).containsExactly("b", "a");
    assertThat(trimmed.getCountsList()).containsExactly(5L, 1L);
    assertThat(trimmed.getIsInexact()).isFalse();
  }

  /** With a facet of keywords, and one of two ranges. */
  private static QueryReply reply(Random random) {
    FacetCounts.Builder keywords = FacetCounts.newBuilder().setTruncated(random.nextInt(6) == 0);
    random
        .ints(random.nextInt(5), 0, 8)
        .distinct()
        .forEach(word ->
            keywords.addKeywords(ByteString.copyFromUtf8("k" + word)).addCounts(1 + word % 3));
    return QueryReply.newBuilder()
        .addFacets(keywords)
        .addFacets(
            FacetCounts.newBuilder().addCounts(random.nextInt(9)).addCounts(random.nextInt(9)))
        .build();
  }

  private static Map<String, Long> countsOf(List<FacetCounts> parts) {
    Map<String, Long> counts = new TreeMap<>();
    for (FacetCounts part : parts) {
      for (int at = 0; at < part.getKeywordsCount(); at++) {
        counts.merge(part.getKeywords(at).toStringUtf8(), part.getCounts(at), Long::sum);
      }
    }
    return counts;
  }
}
