package io.freshet.runtime.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.io.MoreFiles;
import io.freshet.runtime.KeyValueStore.Write;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StoreUpkeepTest {
  private static final int MIB = 1 << 20;

  @TempDir Path folder;

  @Test
  void storesLeaveThePageCacheFromTheirLastKeysAsMemoryGetsShort() throws IOException {
    assumeTrue(List.of("ext4", "xfs").contains(Files.getFileStore(folder).type()));
    try (RocksStores stores = new RocksStores(32 * MIB)) {
      RocksStore store = stores.open(folder);
      for (byte key = 0; key < 4; key++) {
        store.write(List.of(new Write(new byte[] {key}, new byte[MIB])));
        store.sync();
      }

      assertThat(cachedTables(store, 20 * MIB)).containsExactly(true, true, true, true);
      assertThat(cachedTables(store, 12 * MIB)).containsExactly(true, true, false, false);
      assertThat(cachedTables(store, 4 * MIB)).containsOnly(false);
      assertThat(store.get(new byte[] {3})).hasSize(MIB);
    }
  }

  private List<Boolean> cachedTables(RocksStore store, long machineBytes) throws IOException {
    new StoreUpkeep(List.of(store), machineBytes).makeRound();
    List<Boolean> cached = new ArrayList<>();
    for (Path file : MoreFiles.listFiles(folder).stream().sorted().toList()) {
      if (file.toString().endsWith(".sst")) {
        try (FileChannel channel = FileChannel.open(file);
            Arena arena = Arena.ofConfined()) {
          cached.add(channel.map(FileChannel.MapMode.READ_ONLY, 0, MIB, arena).isLoaded());
        }
      }
    }
    return cached;
  }
}
