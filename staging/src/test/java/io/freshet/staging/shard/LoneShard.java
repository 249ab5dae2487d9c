package io.freshet.staging.shard;

import com.google.protobuf.ByteString;
import io.freshet.model.ByteReader;
import io.freshet.model.ByteWriter;
import io.freshet.model.Change;
import io.freshet.model.WriteResult;
import io.freshet.model.config.Configuration;
import io.freshet.runtime.Environment;
import io.freshet.runtime.KeyValueStore;
import io.freshet.simulation.SimulatedNode;
import io.freshet.simulation.World;
import io.freshet.staging.rules.ChangeCodec;
import io.freshet.staging.wire.Batch;
import io.freshet.staging.wire.LogEntry;
import java.util.ArrayList;
import java.util.List;

/** One replica, which a test feeds with entries of any release's format. */
final class LoneShard {
  final World world = new World(1);
  final SimulatedNode node = world.node("a");
  private Environment env = node.environment();
  KeyValueStore store = env.disk().openStore("shard");
  private final long budget;
  Shard shard;
  private long index;

  LoneShard(long budget) {
    this.budget = budget;
    this.shard = open();
  }

  private Shard open() {
    return new Shard(
        env, store, ShardFormat.stateOf(null), env.workers().serial("w"), () -> budget);
  }

  void cutPower() {
    node.crash();
    restart();
  }

  void restart() {
    env = node.restart();
    store = env.disk().openStore("shard");
    shard = open();
  }

  void reopen() {
    reopen(() -> {});
  }

  /**
   * @param meanwhile may change the store
   */
  void reopen(Runnable meanwhile) {
    world.await(shard.writeBack());
    world.await(shard.close());
    meanwhile.run();
    shard = open();
  }

  List<ByteString> apply(int format, LogEntry.Builder entry) {
    return shard.apply(++index, entry.setFormat(format).build().toByteString());
  }

  void configure(int format, Configuration configuration) {
    apply(format, LogEntry.newBuilder().setConfiguration(configuration.encode()));
  }

  List<WriteResult> apply(int format, List<Change> changes) {
    return applyBatches(format, List.of(changes)).getFirst();
  }

  List<List<WriteResult>> applyBatches(int format, List<List<Change>> batches) {
    LogEntry.Builder entry = LogEntry.newBuilder();
    batches.forEach(changes -> entry.addBatches(batchOf(changes)));
    return apply(format, entry).stream().map(LoneShard::resultsOf).toList();
  }

  static Batch.Builder batchOf(List<Change> changes) {
    ByteWriter out = new ByteWriter(64);
    changes.forEach(change -> ChangeCodec.write(out, change));

    return Batch.newBuilder().setCount(changes.size()).setChanges(out.toByteString());
  }

  static List<WriteResult> resultsOf(ByteString decisions) {
    List<WriteResult> results = new ArrayList<>();
    for (ByteReader in = new ByteReader(decisions); in.hasMore(); ) {
      results.add(ChangeCodec.readResult(in, 0, 0));
    }
    return results;
  }
}
