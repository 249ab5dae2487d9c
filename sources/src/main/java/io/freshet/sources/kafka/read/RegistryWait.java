package io.freshet.sources.kafka.read;

import io.freshet.runtime.UnavailableException;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Backoff;
import java.time.Duration;

/**
 * Keeps a reader at an event until the schema registry answers for it. The {@link TopicScout} hides
 * the items of the takedowns behind that event meanwhile.
 */
final class RegistryWait {
  interface Decoding<T> {
    T run() throws InterruptedException;
  }

  private final Activity activity;
  private volatile boolean isWaiting;

  RegistryWait(Activity activity) {
    this.activity = activity;
  }

  boolean isWaiting() {
    return isWaiting;
  }

  <T> T until(Decoding<T> decoding) throws InterruptedException {
    try {
      return decoding.run();
    } catch (UnavailableException first) {
      activity.problem(first);
    }
    isWaiting = true;
    Backoff backoff = new Backoff(Duration.ofMillis(50), Duration.ofSeconds(1));
    while (true) {
      backoff.sleep();
      try {
        T decoded = decoding.run();
        isWaiting = false;
        return decoded;
      } catch (UnavailableException again) {
        activity.problem(again);
      }
    }
  }
}
