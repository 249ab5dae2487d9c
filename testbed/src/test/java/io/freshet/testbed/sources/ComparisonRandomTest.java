package io.freshet.testbed.sources;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** {@code -Dseed} and {@code -Dseconds} give other and longer runs. */
class ComparisonRandomTest {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path folder;

  @Test
  void indexEndsEqualToMySql() throws Exception {
    ComparisonTrial.run("mysql", folder);
  }

  @Test
  @EnabledIfSystemProperty(named = "seed", matches = ".+")
  void indexEndsEqualToPostgres() throws Exception {
    ComparisonTrial.run("postgres", folder);
  }
}
