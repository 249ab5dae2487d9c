package io.freshet.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.freshet.consensus.wire.Checkpoint;
import io.freshet.consensus.wire.Entries;
import io.freshet.consensus.wire.Entry;
import io.freshet.consensus.wire.GroupState;
import io.freshet.runtime.Disk;
import io.freshet.simulation.DiskImage;
import io.freshet.simulation.SimulatedNode;
import io.freshet.simulation.World;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SharedLogTest {
  private static final Limits LIMITS = Limits.forHeap(TestCluster.HEAP_BYTES);

  private final World world = new World(1);
  private final SimulatedNode node = world.node("a");
  private SharedLog log = new SharedLog(node.environment(), LIMITS);

  @BeforeEach
  void addGroup() {
    log.write(GroupState.newBuilder().setGroup("g").setIncarnation(1));
  }

  private CompletableFuture<Void> append(long index, int term, int bytes) {
    Entry.Builder entry =
        Entry.newBuilder()
            .setIndex(index)
            .setTerm(term)
            .setData(ByteString.copyFrom(new byte[bytes]));
    log.write(Entries.newBuilder().setGroup("g").addEntries(entry));
    return log.sync();
  }

  private List<Integer> recoveredTerms() {
    log = new SharedLog(node.restart(), LIMITS);
    return log.group("g").unapplied().stream().map(Entry::getTerm).toList();
  }

  private Disk disk() {
    return node.environment().disk();
  }

  private String firstSegment() {
    return node.disk().files().getFirst();
  }

  @Test
  void aWriteAfterClosingLosesNothingAndIsNotAcknowledged() {
    world.await(append(1, 1, 10));
    world.await(log.close());
    CompletableFuture<Void> late = append(2, 1, 10);
    world.runFor(Duration.ofSeconds(1));
    assertThat(late).isNotDone();
    assertThat(recoveredTerms()).containsExactly(1);
    assertThat(log.isDamaged()).isFalse();
  }

  @Test
  void positionOutlivesTheSegmentOfTheLastEntries() {
    append(1, 1, (int) LIMITS.segmentBytes());
    world.runFor(Duration.ZERO);
    // The next segment opens while that batch is still on its way, and makes the first one
    // obsolete.
    log.write(log.group("g").edit().setCheckpoint(Checkpoint.newBuilder().setIndex(1).setTerm(1)));
    world.await(log.sync());
    long shown = log.position();
    // Obsolete segments are deleted after the sync.
    world.runFor(Duration.ofSeconds(1));

    assertThat(node.disk().files()).hasSize(1);
    assertThat(new SharedLog(node.restart(), LIMITS).position()).isEqualTo(shown).isPositive();
  }

  @Test
  void entryReplacesThoseFromItsIndexOn() {
    for (int index = 1; index <= 4; index++) {
      world.await(append(index, 1, 10_000));
    }
    world.await(append(2, 2, 10));
    assertThat(recoveredTerms()).containsExactly(1, 2);
    assertThat(log.isDamaged()).isFalse();
  }

  @Test
  void tailTornAtAnyByteLosesOnlyTheLastBatch() {
    world.await(append(1, 1, 10));
    String file = firstSegment();
    int whole = disk().read(file).length;
    world.await(append(2, 2, 10));
    byte[] bytes = disk().read(file);
    for (int length = whole; length < bytes.length; length++) {
      disk().replace(file, Arrays.copyOf(bytes, length));
      assertThat(recoveredTerms()).containsExactly(1);
      assertThat(log.isDamaged()).isFalse();
    }
    world.await(append(2, 3, 10));
    assertThat(recoveredTerms()).containsExactly(1, 3);
    assertThat(log.isDamaged()).isFalse();
  }

  @Test
  void flipOfAnyByteOfASyncedBatchIsDamage() {
    world.await(append(1, 1, 10));
    String file = firstSegment();
    int from = disk().read(file).length;
    log.write(log.group("g").edit().setTerm(2));
    world.await(log.sync());
    int to = disk().read(file).length;
    world.await(append(2, 2, 10));
    DiskImage intact = node.disk().copy();
    for (int offset = from; offset < to; offset++) {
      node.disk().restore(intact);
      node.disk().corrupt(file, offset);
      recoveredTerms();
      assertThat(log.isDamaged()).isTrue();
    }
  }

  @Test
  void missingFirstSegmentIsDamage() {
    for (int index = 1; index <= 4; index++) {
      world.await(append(index, 1, 10_000));
    }
    disk().delete(firstSegment());
    recoveredTerms();
    assertThat(log.isDamaged()).isTrue();
  }

  @Test
  void writeToAFullDiskCompletesOnceThereIsRoom() {
    world.await(append(1, 1, 10));
    node.disk().fill();
    CompletableFuture<Void> synced = append(2, 2, 1000);
    world.runFor(Duration.ofSeconds(5));
    assertThat(synced).isNotDone();
    assertThat(log.isFull()).isTrue();
    node.disk().heal();
    world.await(synced);
    assertThat(recoveredTerms()).containsExactly(1, 2);
    assertThat(log.isDamaged()).isFalse();
  }

  @Test
  void unknownFormatIsRefused() {
    world.await(log.sync());
    String file = firstSegment();
    ByteBuffer bytes = ByteBuffer.wrap(disk().read(file)).putInt(4, 7);
    CRC32C checksum = new CRC32C();
    checksum.update(Longs.toByteArray(new SegmentFiles(disk()).list().getFirst().salt()));
    checksum.update(bytes.array(), 0, 24);
    disk().replace(file, bytes.putInt(24, (int) checksum.getValue()).array());
    assertThatThrownBy(this::recoveredTerms).hasMessageContaining("has format 7");
  }
}
