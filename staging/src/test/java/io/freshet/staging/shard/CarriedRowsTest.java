package io.freshet.staging.shard;

import static io.freshet.staging.Fixtures.CATALOG;
import static io.freshet.staging.Fixtures.CONFIGURATION;
import static io.freshet.staging.Fixtures.MODERATION;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.staging.wire.Batch;
import io.freshet.staging.wire.LogEntry;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A leader and a follower whose caches hold a few rows each. */
class CarriedRowsTest {
  private static final List<ItemId> IDS =
      IntStream.range(0, 120).mapToObj(number -> ItemId.of("item-" + number)).toList();

  private record Committed(LogEntry entry, List<ByteString> decisions, List<Row> rowsAfter) {}

  private final LoneShard leader = new LoneShard(64 << 10);
  private final LoneShard follower = new LoneShard(4 << 10);

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void followerHasItsLeadersRowsHoweverFarItReadsAheadOfAnEntryOrHasGonePastItsRows(long seed) {
    Random random = new Random(seed);
    leader.configure(ShardFormat.VERSION, CONFIGURATION);
    follower.configure(ShardFormat.VERSION, CONFIGURATION);
    Deque<LogEntry> proposed = new ArrayDeque<>();
    Deque<Committed> committed = new ArrayDeque<>();
    int withRows = 0;
    for (int step = 0; step < 600; step++) {
      proposed.add(propose(random, step));
      while (proposed.size() > random.nextInt(4)) {
        LogEntry entry = proposed.remove();
        withRows += entry.getRows().isEmpty() ? 0 : 1;
        committed.add(new Committed(entry, apply(leader, entry), rowsOf(leader)));
      }
      while (committed.size() > random.nextInt(12)) {
        forgetAtTimes(follower, random);
        committed.forEach(next -> follower.shard.readAhead(next.entry().toByteString()));
        Committed first = committed.remove();
        assertThat(apply(follower, first.entry())).isEqualTo(first.decisions());
        assertThat(rowsOf(follower)).isEqualTo(first.rowsAfter());
      }
      forgetAtTimes(leader, random);
    }
    assertThat(withRows).isGreaterThan(400);
  }

  private LogEntry propose(Random random, int step) {
    List<Change> changes = Stream.generate(() -> put(random, step)).limit(8).toList();
    Batch batch = LoneShard.batchOf(changes).setBulk(random.nextInt(4) == 0).build();
    leader.world.await(leader.shard.readAhead(batch, changes));
    LogEntry.Builder entry = LogEntry.newBuilder().setFormat(ShardFormat.VERSION).addBatches(batch);
    int freeBytes = random.nextInt(1000);
    leader.shard.carried().addTo(entry, freeBytes);
    assertThat(entry.getRows().size()).isLessThanOrEqualTo(freeBytes);
    return entry.build();
  }

  private static Change put(Random random, int step) {
    return new Change.Put(
        IDS.get(random.nextInt(IDS.size())),
        random.nextBoolean() ? CATALOG : MODERATION,
        Version.of(step + random.nextInt(40)),
        Fields.of("value " + step));
  }

  private static void forgetAtTimes(LoneShard replica, Random random) {
    if (random.nextInt(4) == 0) {
      replica.reopen();
    }
  }

  private static List<ByteString> apply(LoneShard replica, LogEntry entry) {
    return replica.apply(ShardFormat.VERSION, entry.toBuilder());
  }

  private static List<Row> rowsOf(LoneShard replica) {
    return IDS.stream().map(replica.shard::wholeRow).toList();
  }
}
