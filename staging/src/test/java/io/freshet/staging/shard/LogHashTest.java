package io.freshet.staging.shard;

import static io.freshet.staging.Fixtures.CONFIGURATION;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.freshet.runtime.Environment;
import io.freshet.runtime.KeyValueStore;
import io.freshet.simulation.World;
import io.freshet.staging.wire.LogEntry;
import java.util.List;
import org.junit.jupiter.api.Test;

class LogHashTest {
  private final World world = new World(1);
  private final Environment env = world.node("a").environment();
  private final Shard left = open(env.disk().openStore("left"));
  private final Shard right = open(env.disk().openStore("right"));
  private long index;

  private Shard open(KeyValueStore store) {
    return new Shard(env, store, ShardFormat.stateOf(null), env.workers().serial("w"), () -> 6000);
  }

  private Shard reopen(Shard shard) {
    world.await(shard.writeBack());
    world.await(shard.close());
    return open(shard.store());
  }

  private static LogEntry.Builder unstamped() {
    return LogEntry.newBuilder()
        .setFormat(ShardFormat.VERSION)
        .setConfiguration(CONFIGURATION.encode());
  }

  private static ByteString proposalOf(Shard leader) {
    return unstamped().setStamp(leader.logHash().stamp()).build().toByteString();
  }

  private void commit(ByteString entry, Shard... replicas) {
    index++;
    List.of(replicas).forEach(replica -> replica.apply(index, entry));
  }

  @Test
  void replicasAgreeAcrossLeadersRestartsAndOpenProposals() {
    ByteString late = proposalOf(left);
    commit(proposalOf(left), left, right);
    commit(late, left, right);
    Shard restarted = reopen(right);
    commit(proposalOf(restarted), left, restarted);
    commit(proposalOf(left), left, restarted);
    assertThat(restarted.logHash().state()).isEqualTo(left.logHash().state());
    assertThat(left.logHash().marksFrom(0)).containsOnlyKeys(1L, 2L);
    assertThat(left.logHash().marksFrom(2)).containsOnlyKeys(2L);
  }

  @Test
  void replicasThatStoredDifferentPartsOfAReleasedLogAgree() {
    ByteString released = unstamped().build().toByteString();
    commit(released, left, right);
    commit(released, left);
    commit(proposalOf(left), left, right);
    commit(proposalOf(right), left, right);
    assertThat(right.logHash().state()).isEqualTo(left.logHash().state());
  }

  @Test
  void aReplicaRefusesToGoOnWithAnotherHistoryEvenAfterARestart() {
    commit(proposalOf(left), left, right);
    commit(proposalOf(left), left);
    commit(proposalOf(right), right);
    Shard restarted = reopen(right);
    assertThatThrownBy(() -> commit(proposalOf(left), restarted)).hasMessageContaining("forked");
  }

  @Test
  void aReplicaThatMissedAnEntryRefusesTheNext() {
    commit(proposalOf(left), left);
    assertThatThrownBy(() -> commit(proposalOf(left), right)).hasMessageContaining("forked");
  }
}
