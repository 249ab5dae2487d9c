package io.freshet.staging.client;

import io.freshet.staging.StagingMethods;
import io.freshet.staging.wire.Redirect;
import io.freshet.staging.wire.WriteReply;
import io.freshet.staging.wire.WriteRequest;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Takes write requests to their leaders. What they hold, and their order, is the caller's. */
final class WriteSender {
  /** On top of the wait for admission. Past it the leader is taken for frozen. */
  private static final Duration COMMIT_TIME = Duration.ofMillis(600);

  /**
   * So few bulk rows hold up no live write. A fleet's are mostly this small, and a second
   * connection from every gateway to every leader would open a flood with thousands of handshakes.
   */
  private static final int SMALL_BYTES = 4 << 10;

  private final LeaderRouter router;

  WriteSender(LeaderRouter router) {
    this.router = router;
  }

  /**
   * @param repeatable whether it may be sent again when an attempt's fate is unknown
   */
  CompletableFuture<WriteReply> send(WriteRequest request, boolean repeatable) {
    boolean bulk = request.getBatch().getBulk();
    // The router gives a repeatable call up early if its leader is frozen. Others can only wait.
    Duration live = repeatable ? StagingMethods.SLOW_COMMIT_WAIT : StagingMethods.LIVE_WAIT;
    Duration timeout = (bulk ? StagingMethods.BULK_WAIT : live).plus(COMMIT_TIME);
    return router.call(
        new LeaderRouter.Call<>(
            request.getShard(),
            bulk && request.getBatch().getSerializedSize() > SMALL_BYTES
                ? StagingMethods.WRITE_BULK
                : StagingMethods.WRITE,
            request,
            () -> request.toBuilder().setRelay(true).build(),
            timeout,
            repeatable,
            WriteSender::redirectOf));
  }

  private static @Nullable Redirect redirectOf(WriteReply reply) {
    return reply.hasRedirect() ? reply.getRedirect() : null;
  }
}
