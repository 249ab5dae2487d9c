package io.freshet.sources.kafka.decode;

import io.freshet.model.Version;
import io.freshet.model.VersionUnit;
import io.freshet.model.config.GroupSpec;
import io.freshet.sources.kafka.position.CheckpointStore;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Stored;
import java.time.temporal.ChronoUnit;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * How a group's topics count a version whose schema says that it is a time: in microseconds. Up to
 * release 0.5.0 it counted in the schema's own unit, and a group that was read so goes on that way.
 */
public final class TimeVersions {
  private volatile boolean countMicroseconds;

  /** Whether the group's topics count microseconds. It is decided before their first event. */
  public static Stored<Boolean> choice(Context context, GroupSpec group) {
    return new Stored<>(context.metadata(), "sources/microseconds/" + group.id(), Boolean.class);
  }

  /** Call it before any event is read for its version. */
  public void settle(Context context, GroupSpec group) throws InterruptedException {
    if (countMicroseconds) {
      return;
    }
    Boolean chosen = choice(context, group).get();
    if (chosen == null) {
      // During an upgrade too: the next start may be under another name. Release 0.5.0 ignores the
      // choice.
      boolean isNew = context.isSince06() && !wasRead(context, group);
      chosen = choice(context, group).update(meanwhile -> meanwhile != null ? meanwhile : isNew);
    }
    countMicroseconds = chosen;
  }

  private static boolean wasRead(Context context, GroupSpec group) throws InterruptedException {
    for (String source : context.configuration().sourcesOf(group)) {
      if (!new CheckpointStore(context.metadata(), source)
          .load(context.clusterId())
          .offsets()
          .isEmpty()) {
        return true;
      }
    }
    return false;
  }

  boolean countMicroseconds() {
    return countMicroseconds;
  }

  /** The version that a count of time stands for; null if the value is to be read as it is. */
  @Nullable Version read(JsonNode value, JsonNode schema) {
    ChronoUnit unit = countMicroseconds ? ConnectValues.unitOfTime(value, schema) : null;
    return unit == null ? null : VersionUnit.of(unit).toMicroseconds(Version.of(value.longValue()));
  }
}
