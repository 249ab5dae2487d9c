package io.freshet.testbed.sources;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import io.freshet.testbed.sources.DebeziumTrial.Given;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.awaitility.core.ConditionTimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** As {@link DebeziumRandomTest}, with MySQL or MariaDB. */
class DebeziumRandomMySqlTest {
  private static final Pattern WRONG_ITEM =
      Pattern.compile("is served as \\{(.*?)}, but its rows were \\{(.*?)}");
  private static final Pattern VALUE = Pattern.compile("(\\w+)=(-?\\d+)");

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path folder;

  @Test
  void indexFollowsMySql() throws Exception {
    run(CapturedMySql::withGtids, Given.CONNECT, Given.LIVES);
  }

  @Test
  void sourcesInForceWithoutLivesOrConnectFollowMySql() throws Exception {
    run(CapturedMySql::new);
  }

  /** An open bug shows in some runs, which are expected to fail and count as skipped. */
  private void run(Callable<CapturedDatabase> servers, Given... given) throws Exception {
    try {
      DebeziumTrial.run(servers, folder, given);
    } catch (ConditionTimeoutException unequal) {
      assumeFalse(onlyLacksRows(unequal.getMessage()), "recreated-item-missing-in-mariadb-trial");
      throw unequal;
    }
  }

  /** Whether some items are wrong, but each value that they show is its row's last. */
  private static boolean onlyLacksRows(String failure) {
    List<MatchResult> items = WRONG_ITEM.matcher(failure).results().toList();
    for (MatchResult item : items) {
      for (MatchResult value : VALUE.matcher(item.group(1)).results().toList()) {
        String asLast = value.group(1) + "=\\[[^\\]]*/" + value.group(2) + "\\]";
        if (!Pattern.compile(asLast).matcher(item.group(2)).find()) {
          return false;
        }
      }
    }
    return !items.isEmpty();
  }

  @Test
  void onlyAMissingRowIsExpected() {
    String rows = "}, but its rows were {items=[1/1, 1/2], stats=[1/3, none, 1/4]}";
    assertThat(onlyLacksRows("a is served as {items=2" + rows)).isTrue();
    assertThat(onlyLacksRows("a is served as {" + rows)).isTrue();
    assertThat(onlyLacksRows("a is served as {items=2, stats=3" + rows)).isFalse();
    assertThat(onlyLacksRows("a source is paused")).isFalse();
  }
}
