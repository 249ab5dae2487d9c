package io.freshet.testbed.sources;

import io.freshet.testbed.sources.DebeziumTrial.Given;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** As {@link DebeziumRandomTest}, with MySQL or MariaDB. */
class DebeziumRandomMySqlTest {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path folder;

  @Test
  void indexFollowsMySql() throws Exception {
    DebeziumTrial.run(CapturedMySql::withGtids, folder, Given.CONNECT, Given.LIVES);
  }

  @Test
  void sourcesInForceWithoutLivesOrConnectFollowMySql() throws Exception {
    DebeziumTrial.run(CapturedMySql::new, folder);
  }
}
