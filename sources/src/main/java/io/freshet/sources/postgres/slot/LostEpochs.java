package io.freshet.sources.postgres.slot;

import io.freshet.control.recovery.Inherited;
import io.freshet.sources.support.Stored;
import java.util.concurrent.TimeUnit;

/** What a recovery of the control group does to PostgreSQL sources. */
public final class LostEpochs {
  private LostEpochs() {}

  /**
   * A stored epoch may have had successors that nobody remembers. So each source begins anew, with
   * a slot and a snapshot, as after a restore. Epochs begin far more seldom than once a second, so
   * the present second is above every number that was counted up to.
   */
  public static void recover(Inherited metadata, long millis) {
    metadata.deleteAll(Slots.EPOCHS);
    long last =
        metadata.get(Slots.LAST_NUMBER).map(entry -> Stored.decode(entry, Long.class)).orElse(0L);
    metadata.put(
        Slots.LAST_NUMBER, Stored.encode(Math.max(last, TimeUnit.MILLISECONDS.toSeconds(millis))));
  }
}
