package io.freshet.sources.kafka.decode;

import io.freshet.model.Change;
import io.freshet.staging.rules.LogOrder;
import java.time.Duration;

/**
 * How far a database's clock may be ahead of Kafka Connect's. Each event has a time of both, and
 * the database's is the earlier moment, so every event bounds the lead from below. One that came
 * without delay shows nearly all of it. One thread uses it.
 */
public final class ClockLead {
  /** A lead that no event has shown for so long has been corrected. No backlog lasts as long. */
  private static final long KEPT_MILLIS = Duration.ofDays(1).toMillis();

  private long millis;

  /** The database's time at the first event since the lead was last shown; 0 if there is none. */
  private long doubtedAt;

  /** The lead that an event's two times show, with room for its delay. */
  static long shownBy(Change.Place place, long sentAt) {
    long difference = sentAt == 0 ? 0 : Math.max(0, place.sourceMillis() - sentAt);
    return difference + Math.min(difference, LogOrder.CLOCKS_MILLIS);
  }

  public long millis() {
    return millis;
  }

  /** Takes over what another reader has measured. */
  public void adopt(long leadMillis) {
    millis = Math.max(millis, leadMillis);
  }

  public void note(Change.Place place, long sentAt) {
    long leadMillis = shownBy(place, sentAt);
    long madeAtMillis = place.sourceMillis();
    if (leadMillis >= millis - LogOrder.CLOCKS_MILLIS) {
      adopt(leadMillis);
      doubtedAt = 0;
    } else if (doubtedAt == 0) {
      doubtedAt = madeAtMillis;
    } else if (madeAtMillis - doubtedAt > KEPT_MILLIS) {
      millis = leadMillis;
      doubtedAt = 0;
    }
  }
}
