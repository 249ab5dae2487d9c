package io.freshet.staging;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.freshet.model.ItemId;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Dead letters whose first attempt got no answer. */
class ResentLettersTest {
  private final StagingCluster cluster =
      new StagingCluster(1, "owner: catalog\ngroups: {catalog: {fields: {title: text}}}");

  private int leaderOf(String source) {
    return cluster.leaderOf(cluster.map().shardOf(ItemId.of(source)));
  }

  @Test
  void letterIsKeptThoughItsShardsLeaderHasJustDied() {
    List<String> sources = IntStream.range(0, 50).mapToObj(at -> "source" + at).toList();
    cluster.world.await(cluster.staging().fence());
    cluster.eventually(() -> sources.stream().anyMatch(name -> leaderOf(name) > 0));
    String source = sources.stream().filter(name -> leaderOf(name) > 0).findFirst().orElseThrow();
    LetterStore letters = cluster.staging().letters();
    var sent = List.of(new LetterStore.Entry("p1", ByteString.copyFromUtf8("garbage")));

    cluster.node(leaderOf(source)).crash();

    assertThat(cluster.world.await(letters.keep(source, sent))).isEqualTo(sent);
    assertThat(cluster.world.await(letters.list(source, "", 10))).isEqualTo(sent);
  }
}
