package io.freshet.testbed.sources;

import io.freshet.testbed.sources.DebeziumTrial.Given;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Through every fault, in an order that {@code -Dseed} chooses, no read goes back and the index
 * ends equal to PostgreSQL.
 */
class DebeziumRandomTest {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path folder;

  @Test
  void indexFollowsPostgres() throws Exception {
    DebeziumTrial.run(CapturedPostgres::new, folder, Given.CONNECT, Given.LIVES);
  }

  @Test
  void indexFollowsPostgresWithoutConnectsAddress() throws Exception {
    DebeziumTrial.run(CapturedPostgres::new, folder, Given.LIVES);
  }
}
