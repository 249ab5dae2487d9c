package io.freshet.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.runtime.Disk;
import io.freshet.runtime.KeyValueStore;
import io.freshet.runtime.KeyValueStore.Write;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class SimulatedDiskTest {
  private static final byte[] KEY = {1};

  private static Disk.AppendFile syncedThenUnsynced(SimulatedNode node) {
    Disk.AppendFile file = node.environment().disk().create("log/1");
    file.append(ByteBuffer.wrap(new byte[] {1, 2}));
    file.sync();
    file.append(ByteBuffer.wrap(new byte[] {3, 4}));
    return file;
  }

  @Test
  void aCrashKeepsSyncedBytesAndLosesOrTearsTheRest() {
    Set<String> outcomes = new TreeSet<>();
    for (int seed = 0; seed < 200; seed++) {
      SimulatedNode node = new World(seed).node("a");
      syncedThenUnsynced(node);
      outcomes.add(HexFormat.of().formatHex(node.restart().disk().read("log/1")));
    }
    assertThat(outcomes)
        .allMatch(left -> left.startsWith("0102"))
        .contains("0102", "010203", "01020004", "01020304");
  }

  @Test
  void aKillKeepsUnsyncedBytes() {
    SimulatedNode node = new World(1).node("a");
    syncedThenUnsynced(node);
    node.kill();
    assertThat(node.restart().disk().read("log/1")).containsExactly(1, 2, 3, 4);
  }

  @Test
  void aCrashLeavesAStoreAtSomeBatchFromTheLastSyncOn() {
    Set<Byte> outcomes = new TreeSet<>();
    for (int seed = 0; seed < 50; seed++) {
      SimulatedNode node = new World(seed).node("a");
      KeyValueStore store = node.environment().disk().openStore("rows");
      for (byte value = 0; value < 4; value++) {
        store.write(List.of(new Write(KEY, new byte[] {value})));
        if (value == 1) {
          store.sync();
        }
      }
      outcomes.add(node.restart().disk().openStore("rows").get(KEY)[0]);
    }
    assertThat(outcomes).containsExactly((byte) 1, (byte) 2, (byte) 3);
  }

  @Test
  void aSnapshotIgnoresLaterWrites() {
    KeyValueStore store = new World(1).node("a").environment().disk().openStore("rows");
    store.write(List.of(new Write(KEY, new byte[] {1})));
    KeyValueStore.Snapshot snapshot = store.snapshot();
    store.write(List.of(new Write(KEY, null)));
    assertThat(snapshot.get(KEY)).containsExactly(1);
    assertThat(store.get(KEY)).isNull();
  }

  @Test
  void powerCanFailBetweenAnAppendAndItsSync() {
    SimulatedNode node = new World(1).node("a");
    node.disk().crashAtWrite(3);
    assertThatThrownBy(() -> syncedThenUnsynced(node)).isInstanceOf(UncheckedIOException.class);
    assertThat(node.isUp()).isFalse();
  }

  @Test
  void aFullDiskRefusesWritesUntilItHeals() {
    SimulatedNode node = new World(1).node("a");
    Disk disk = node.environment().disk();
    node.disk().fill();
    assertThatThrownBy(() -> disk.replace("id", KEY)).hasMessageContaining("No space");
    node.disk().heal();
    disk.replace("id", KEY);
    assertThat(disk.list("")).containsExactly("id");
  }

  @Test
  void anEarlierCopyCanBeSwappedIn() {
    SimulatedNode node = new World(1).node("a");
    node.environment().disk().replace("id", new byte[] {1});
    DiskImage copy = node.disk().copy();
    node.environment().disk().replace("id", new byte[] {2});
    node.disk().restore(copy);
    assertThat(node.restart().disk().read("id")).containsExactly(1);
    node.disk().wipe();
    assertThat(node.restart().disk().read("id")).isNull();
  }
}
