package io.freshet.sources.kafka.watch;

import io.freshet.sources.kafka.connect.CapturedTables;
import io.freshet.sources.kafka.connect.ConnectCheck;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Secrets;
import io.freshet.sources.support.Stored;
import java.io.IOException;
import java.util.Map;

/**
 * Which tables each Debezium connector captured when it took its snapshot. Connect keeps no history
 * of settings, and a table that is added later is not copied, so it looks like an empty one. What
 * one source has seen holds for all of the connector's tables.
 */
public record CopiedTables(Context context, ConnectCheck connect, Secrets secrets) {
  /**
   * Notes the present settings of the topic's writers, unless they may be newer than a snapshot.
   */
  public void note(String topic) throws InterruptedException {
    for (var writer : writersOf(topic).entrySet()) {
      CapturedTables now = writer.getKey().withoutOtherSettings();
      switch (writer.getValue()) {
        case COPYING -> seen(now).update(_ -> now);
        case COPIED -> seen(now).update(first -> first != null ? first : now);
        case STREAMING -> {}
      }
    }
  }

  /** None while Connect does not answer, which the look that needs it reports. */
  private Map<CapturedTables, ConnectCheck.Stage> writersOf(String topic) {
    try {
      return connect.stagesOf(secrets, topic);
    } catch (IOException e) {
      return Map.of();
    }
  }

  public boolean include(String topic, CapturedTables writer) throws InterruptedException {
    CapturedTables then = seen(writer).get();
    return then != null && then.copies(topic);
  }

  private Stored<CapturedTables> seen(CapturedTables writer) {
    return new Stored<>(
        context.metadata(), "sources/copied/" + writer.prefix(), CapturedTables.class);
  }
}
