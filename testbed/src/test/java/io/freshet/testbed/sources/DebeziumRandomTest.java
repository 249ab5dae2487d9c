package io.freshet.testbed.sources;

import com.google.common.io.Closer;
import io.freshet.testbed.sources.DebeziumTrial.Fault;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Through every fault, in an order that {@code -Dseed} chooses, no read goes back and the index
 * ends equal to the database.
 */
class DebeziumRandomTest {
  private static final long SEED = Long.getLong("seed", 1);

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path folder;

  @Test
  void indexFollowsPostgres() throws Exception {
    follow(CapturedPostgres::new, true);
  }

  @Test
  void indexFollowsMySql() throws Exception {
    follow(CapturedMySql::new, true);
  }

  @Test
  void indexFollowsPostgresWithoutConnectsAddress() throws Exception {
    follow(CapturedPostgres::new, false);
  }

  private void follow(Callable<CapturedDatabase> servers, boolean namesConnect) throws Exception {
    List<Fault> faults = new ArrayList<>(List.of(Fault.values()));
    faults.addAll(List.of(Fault.CRASH_OF_CONNECT, Fault.CRASH_OF_CONNECT, Fault.BLOCKING_SNAPSHOT));
    Collections.shuffle(faults, new Random(SEED));
    try (Closer closer = Closer.create()) {
      new DebeziumTrial(SEED, namesConnect, servers, folder, closer).run(faults);
    }
  }
}
