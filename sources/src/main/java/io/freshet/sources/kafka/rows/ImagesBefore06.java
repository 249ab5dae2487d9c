package io.freshet.sources.kafka.rows;

import io.freshet.model.Change;
import io.freshet.model.LogEvent;
import io.freshet.model.WriteResult;
import io.freshet.model.config.Configuration;
import io.freshet.sources.support.Context;
import io.freshet.staging.Origin;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Until the upgrade is finished, sends of {@link LogEvent.Images} only what 0.5.0 reads. */
public record ImagesBefore06(Context context) implements Context.Writer {
  public static Context over(Context context) {
    return context.isSince06() ? context : context.with(new ImagesBefore06(context));
  }

  /** The configuration is the caller's, since children's own rows are written under another. */
  @Override
  public CompletableFuture<List<WriteResult>> write(
      Configuration configuration, Origin origin, List<? extends Change> changes) {
    return context.writer().write(configuration, origin, changes.stream().map(this::sent).toList());
  }

  private Change sent(Change change) {
    if (context.isSince06() || !(change.lifeless() instanceof Change.Placed placed)) {
      return change;
    }
    LogEvent log = placed.log();
    return log == null || log.images() == null
        ? change
        : change.placedAt(placed.place(), log.with(log.images().before06()));
  }
}
