package io.freshet.staging.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import com.google.protobuf.ByteString;
import io.freshet.model.ByteReader;
import io.freshet.model.ByteWriter;
import io.freshet.model.RowKeys;
import io.freshet.runtime.Environment;
import io.freshet.simulation.World;
import io.freshet.staging.wire.ShardState;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A log that a release wrote must replay to the rows and sequences that it gave in that release, or
 * replicas fork in silence.
 *
 * <p>A file holds logs. Each is a shard's first state, then entries, each with the digest that the
 * release reached by it, and an empty entry. To keep a release's, run this test on that release
 * with {@code -Dfreshet.fixture=NAME}. The file with splits holds the logs of two simulated
 * clusters.
 */
class ReleasedLogsTest {
  private static final Path FIXTURES = Path.of("src/test/resources/logs");

  /** Rows, large values, links, unspread changes, backfills and writers: all that rules read. */
  private static final String KEY_PREFIXES = "rvlfbw";

  private static final int ENTRIES_BETWEEN_SCANS = 16;

  static List<Path> fixtures() throws IOException {
    return MoreFiles.listFiles(FIXTURES);
  }

  @ParameterizedTest
  @MethodSource("fixtures")
  void logReplaysToTheSameRowsAndSequences(Path fixture) throws IOException {
    ByteReader in;
    try (InputStream file = new GZIPInputStream(Files.newInputStream(fixture))) {
      in = new ByteReader(file.readAllBytes());
    }
    int entries = 0;
    for (int log = 0; in.hasMore(); log++) {
      Replica replica = new Replica(ShardState.parseFrom(in.sized()));
      for (byte[] entry = in.sized(); entry.length > 0; entry = in.sized(), entries++) {
        assertThat(replica.apply(ByteString.copyFrom(entry)))
            .as(
                "log %d, at entry %d or in the %d before it",
                log, replica.index, ENTRIES_BETWEEN_SCANS)
            .isEqualTo(in.varint32());
      }
    }
    assertThat(entries).isGreaterThan(1000);
  }

  /** An entry that throws would stop every replica, at every start. */
  @Test
  void noMadeUpLogStopsAReplica() {
    for (int seed = 0; seed < 500; seed++) {
      Replica replica = new Replica(ShardFormat.stateOf(null));
      RandomLog log = seed < 400 ? new RandomLog(seed, replica.shard) : RandomLog.withLaterKinds(seed, replica.shard);
      assertThatCode(
              () -> IntStream.range(0, 400).forEach(_ -> replica.apply(log.next().toByteString())))
          .as("seed %d", seed)
          .doesNotThrowAnyException();
    }
  }

  @Test
  @EnabledIfSystemProperty(named = "freshet.fixture", matches = ".+")
  void record() throws IOException {
    ByteWriter out = new ByteWriter(1 << 20);
    for (int seed = 0; seed < 60; seed++) {
      ShardState first = ShardFormat.stateOf(null);
      Replica replica = new Replica(first);
      RandomLog log = seed % 2 == 0 ? new RandomLog(seed, replica.shard) : RandomLog.withLaterKinds(seed, replica.shard);
      out.sized(first.toByteArray());
      for (int step = 0; step < 25 * ENTRIES_BETWEEN_SCANS; step++) {
        ByteString entry = log.next().toByteString();
        out.sized(entry.toByteArray()).varint(replica.apply(entry));
      }
      out.sized(new byte[0]);
    }
    Path fixture = FIXTURES.resolve(System.getProperty("freshet.fixture") + ".gz");
    try (OutputStream file = new GZIPOutputStream(Files.newOutputStream(fixture))) {
      file.write(out.toByteArray());
    }
  }

  static final class Replica {
    private final World world = new World(1);
    final Shard shard;
    long index;

    Replica(ShardState first) {
      Environment env = world.node("a").environment();
      shard =
          new Shard(
              env, env.disk().openStore("shard"), first, env.workers().serial("w"), () -> 1 << 20);
    }

    /** Gives a short digest of the sequence and, now and then, of all that is stored. */
    int apply(ByteString entry) {
      shard.apply(++index, entry);
      Hasher digest = Hashing.murmur3_32_fixed().newHasher().putLong(shard.sequence());
      if (index % ENTRIES_BETWEEN_SCANS != 0) {
        return digest.hash().asInt() & 0x7F;
      }
      world.await(shard.writeBack());
      shard
          .store()
          .scan(
              new byte[0],
              null,
              (key, value) -> {
                if (KEY_PREFIXES.indexOf(key[0]) >= 0) {
                  boolean isValue = key[0] == RowKeys.firstLargeValue()[0];
                  digest
                      .putBytes(key)
                      .putBytes(isValue ? shard.values.unpack(value).bytes() : value);
                }
                return true;
              });
      return digest.putLong(shard.items()).hash().asInt() >>> 4;
    }
  }
}
