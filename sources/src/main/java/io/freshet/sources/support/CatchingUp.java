package io.freshet.sources.support;

import static java.util.Objects.requireNonNull;

import io.freshet.model.Doubt;
import io.freshet.model.Gap;
import io.freshet.model.Proof;
import io.freshet.model.config.Configuration;
import io.freshet.runtime.UnavailableException;
import java.time.Duration;
import java.util.List;

/** Asks a connector for a new proof that it is current, and gives that proof. */
public record CatchingUp(Context context) {
  private static final Duration IDLE = Duration.ofSeconds(1);
  private static final Duration BUSY = Duration.ofMillis(100);

  /** Returns once the owner's sources have staged every item that they have now. */
  public void awaitOwners(String reason) throws InterruptedException {
    Configuration configuration = context.configuration();
    List<String> owners =
        configuration.sourcesOf(requireNonNull(configuration.group(configuration.owner())));
    for (String source : owners) {
      context.gaps().open(Doubt.CATCHING_UP, source, configuration.owner(), "", reason);
    }
    for (String source : owners) {
      while (!askedOf(source).isEmpty()) {
        context.clock().sleep(IDLE);
      }
    }
  }

  /** Runs beside a connector. */
  public void answer(Activity connector) throws InterruptedException {
    for (; ; context.clock().sleep(IDLE)) {
      try {
        List<Gap> asked = askedOf(connector.name());
        long since = context.clock().nanoTime();
        for (Gap gap : asked) {
          while (!connector.isCaughtUpSince(since)) {
            context.clock().sleep(BUSY);
          }
          context.awaitSearchable(gap.group());
          context.gaps().end(Proof.WHOLE_READ, gap.group(), asked);
        }
      } catch (UnavailableException e) {
        // The connector reads on without the control group, so this is no problem of its own.
      }
    }
  }

  private List<Gap> askedOf(String source) throws InterruptedException {
    return context.gapsInForce(source).stream()
        .filter(gap -> gap.kind() == Doubt.CATCHING_UP)
        .toList();
  }
}
