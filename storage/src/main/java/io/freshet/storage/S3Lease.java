package io.freshet.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.time.Duration;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.ResponseBytes;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;

/**
 * A lock that is an object, which its holder keeps rewriting. Another writer takes it once it has
 * seen it unchanged for a whole term, so no two clocks are compared. Each write is conditional on
 * what was last read.
 */
final class S3Lease implements Location.Lock {
  private static final Duration RENEWAL = Duration.ofSeconds(3);
  private static final Duration TERM = Duration.ofSeconds(20);
  private static final Duration POLL = Duration.ofMillis(500);
  private static final int CONFLICT = 409;
  private static final String FREE = "free";

  /**
   * @param tag null if there is no object
   */
  private record Seen(String text, @Nullable String tag) {}

  private final S3Location file;
  private final String holder = UUID.randomUUID().toString();
  private final ScheduledExecutorService renewals =
      Executors.newSingleThreadScheduledExecutor(Thread.ofPlatform().daemon().factory());
  private long writes;

  private S3Lease(S3Location file) {
    this.file = file;
  }

  static @Nullable S3Lease tryTake(S3Location file) throws IOException {
    S3Lease lease = new S3Lease(file);
    Seen first = lease.look();
    Seen last = first;
    long began = System.nanoTime();
    while (last.equals(first)
        && !last.text().equals(FREE)
        && System.nanoTime() - began < TERM.toNanos()) {
      Uninterruptibles.sleepUninterruptibly(POLL);
      last = lease.look();
    }
    if (!(last.equals(first) || last.text().equals(FREE)) || !lease.claim(last)) {
      return null;
    }
    lease.renewals.scheduleWithFixedDelay(
        lease::renew, RENEWAL.toMillis(), RENEWAL.toMillis(), TimeUnit.MILLISECONDS);
    return lease;
  }

  private Seen look() throws IOException {
    ResponseBytes<GetObjectResponse> object =
        file.callUnless(
            Set.of(Buckets.NOT_FOUND),
            s3 -> s3.getObjectAsBytes(request -> request.bucket(file.bucket).key(file.key)));
    return object == null
        ? new Seen(FREE, null)
        : new Seen(object.asString(UTF_8), object.response().eTag());
  }

  /** A write whose answer was lost is refused when it is sent again, so only a read can tell. */
  private boolean claim(Seen seen) throws IOException {
    put(holder + " " + ++writes, seen);
    return isOwn(look());
  }

  private boolean isOwn(Seen seen) {
    return seen.text().startsWith(holder);
  }

  private void put(String text, Seen seen) throws IOException {
    byte[] content = text.getBytes(UTF_8);
    var _ =
        file.callUnless(
            Set.of(Buckets.CHANGED, CONFLICT),
            s3 ->
                s3.putObject(
                    request ->
                        request
                            .bucket(file.bucket)
                            .key(file.key)
                            .ifMatch(seen.tag())
                            .ifNoneMatch(seen.tag() == null ? "*" : null)
                            .contentMD5(S3Upload.checksum(content)),
                    RequestBody.fromBytes(content)));
  }

  private void renew() {
    try {
      confirm();
    } catch (IOException e) {
      // The holder confirms the lock itself before each step that needs it.
    }
  }

  @Override
  public synchronized void confirm() throws IOException {
    Seen seen = look();
    if (!isOwn(seen) || !claim(seen)) {
      throw new IOException("another writer has taken " + file);
    }
  }

  @Override
  public synchronized void close() throws IOException {
    renewals.shutdownNow();
    Seen seen = look();
    if (isOwn(seen)) {
      put(FREE, seen);
    }
  }
}
