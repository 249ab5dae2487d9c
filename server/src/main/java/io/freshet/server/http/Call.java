package io.freshet.server.http;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.base.Ascii;
import com.google.common.primitives.Longs;
import io.freshet.model.Fence;
import io.freshet.model.InvalidInputException;
import io.freshet.model.config.Names;
import io.freshet.runtime.OverloadedException;
import io.freshet.runtime.memory.HeapShare;
import io.freshet.runtime.memory.MemoryBudget.Reservation;
import io.freshet.server.security.Grant;
import io.vertx.core.Context;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.ext.web.RoutingContext;
import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** One request, as an endpoint sees it. Read the body before leaving the endpoint's first call. */
public final class Call {
  /** The most that a JSON body may hold, unless its route says otherwise. */
  public static final int MAX_JSON_BYTES = 1 << 20;

  static final Duration MAX_BODY_TIME = Duration.ofSeconds(60);

  /** A request that has been open for longer has its key checked again before it acts. */
  private static final Duration KEY_HOLDS_FOR = Duration.ofMillis(100);

  private static final int MAX_NAME_CHARS = 64;
  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9_.-]{0,63}");

  private static final CompletableFuture<?> ENDED = CompletableFuture.completedFuture(true);

  private final RoutingContext routing;
  private final Context context;
  private final Reservation memory;
  private final Trace trace;
  private final Grant grant;
  private final Supplier<CompletableFuture<Grant>> door;
  private final SocketQueue searches;
  private final long admittedNanos = System.nanoTime();
  private @Nullable CompletableFuture<byte[]> wholeBody;

  /**
   * @param door checks the request's key again
   */
  Call(
      RoutingContext routing,
      Context context,
      Reservation memory,
      Trace trace,
      Grant grant,
      Supplier<CompletableFuture<Grant>> door,
      SocketQueue searches) {
    this.searches = searches;
    this.door = door;
    this.routing = routing;
    this.context = context;
    this.memory = memory;
    this.trace = trace;
    this.grant = grant;
  }

  /** Checks the name of a source, a job or a key. */
  public static String name(String kind, @Nullable String name) {
    if (name == null || !NAME.matcher(name).matches()) {
      throw new InvalidInputException(
          "the name of a "
              + kind
              + " must be 1 to 64 letters, digits, '_', '.' or '-'"
              + (name == null ? "" : ", not " + Names.quote(name)));
    }
    return name;
  }

  /** Checks what can be checked of a group's name, which the configuration may not have yet. */
  public static String groupName(@Nullable String name) {
    if (name == null || name.isEmpty() || name.length() > MAX_NAME_CHARS) {
      throw new InvalidInputException("a group's name has 1 to " + MAX_NAME_CHARS + " characters");
    }
    return name;
  }

  public Trace trace() {
    return trace;
  }

  public Grant grant() {
    return grant;
  }

  /** Fails if the key has been revoked since the request began. It completes on any thread. */
  CompletableFuture<Grant> checkKeyAgain() {
    return System.nanoTime() - admittedNanos < KEY_HOLDS_FOR.toNanos()
        ? completedFuture(grant)
        : door.get();
  }

  /** As far as this node can tell without waiting. */
  public boolean hasLostItsKey() {
    return checkKeyAgain().isCompletedExceptionally();
  }

  /** The request's event loop, for work that is too heavy for the node's loop. */
  public Executor eventLoop() {
    return task -> context.runOnContext(_ -> task.run());
  }

  /** When the request reached this machine. Ask in the endpoint's first call. */
  public long arrivedNanos() {
    return Connections.arrivedNanos(routing.request().connection());
  }

  public boolean hasClientLeft() {
    return !Connections.channelOf(routing.request().connection()).isActive();
  }

  /** Null if the request names none. */
  public @Nullable Revision revision() {
    String text = routing.request().getHeader("If-Match");
    return text == null ? null : Revision.parse(text);
  }

  /** When its sender last looked at the cluster, as far as this node knows. */
  public Instant seenAt() {
    Revision named = revision();
    return named != null
        ? named.readAt()
        : Instant.now().minusNanos(System.nanoTime() - admittedNanos);
  }

  public String wholePath() {
    return requireNonNull(routing.request().path());
  }

  public String path(String name) {
    return requireNonNull(routing.pathParam(name));
  }

  /** A browser cannot send "." or ".." in a path. */
  public String parameterOrPath(String name) {
    return requireNonNullElse(parameter(name), path(name));
  }

  public @Nullable String parameter(String name) {
    return routing.queryParams().get(name);
  }

  /** False if the parameter is absent. */
  public boolean flag(String name) {
    String text = requireNonNullElse(parameter(name), "false");
    if (!text.equals("true") && !text.equals("false")) {
      throw new InvalidInputException(name + " must be true or false, not " + Names.quote(text));
    }
    return text.equals("true");
  }

  /** A whole number from {@code min} to {@code max}. */
  public int number(String name, int fallback, int min, int max) {
    return (int) longNumber(name, fallback, min, max);
  }

  public long longNumber(String name, long fallback, long min, long max) {
    String text = parameter(name);
    if (text == null) {
      return fallback;
    }
    Long number = Longs.tryParse(text);
    if (number == null || number < min || number > max) {
      throw new InvalidInputException(
          name
              + " must be a whole number from "
              + min
              + " to "
              + max
              + ", not "
              + Names.quote(text));
    }
    return number;
  }

  /** A token, fence or cut; {@link Fence#NONE} if the parameter is absent. */
  public Fence fence(String name) {
    String text = parameter(name);
    return text == null ? Fence.NONE : Fence.parse(text);
  }

  /** What the request holds of the node's budget, until its reply has been sent. */
  public Reservation memory() {
    return memory;
  }

  /** Counts it as a search, and says whether it shows that too many of those wait to be read. */
  public boolean showsAFlood() {
    long now = System.nanoTime();
    return searches.isTooLong(
        now, () -> Connections.lastBytesAt(routing.request().connection(), now));
  }

  /** Gives the same work, and cancels it if the client leaves first. */
  public <T> CompletableFuture<T> whileClientWaits(CompletableFuture<T> work) {
    if (routing.response().closed()) {
      work.cancel(false);
    } else if (!work.isDone()) {
      // An idle connection keeps its last handler, which must not keep the result.
      AtomicReference<CompletableFuture<?>> open = new AtomicReference<>(work);
      work.whenComplete((_, _) -> open.set(ENDED));
      routing.response().closeHandler(_ -> requireNonNull(open.get()).cancel(false));
    }
    return work;
  }

  /** The whole body. The future completes on the event loop. */
  public CompletableFuture<byte[]> body() {
    return body(MAX_JSON_BYTES);
  }

  /** It is read once, so the first call's limit holds. */
  public CompletableFuture<byte[]> body(int maxBytes) {
    if (wholeBody == null) {
      wholeBody = readBody(maxBytes);
    }
    return wholeBody;
  }

  private CompletableFuture<byte[]> readBody(int maxBytes) {
    ByteArrayOutputStream body = new ByteArrayOutputStream(256);
    LongPredicate room = bytes -> memory.tryTake(HeapShare.REQUESTS, bytes);
    return stream(maxBytes, room, chunk -> hold(chunk, room, body))
        .thenApply(_ -> body.toByteArray());
  }

  private static void hold(byte[] chunk, LongPredicate room, ByteArrayOutputStream body) {
    if (!room.test(chunk.length)) {
      throw new OverloadedException("this node's memory for requests is full; try again shortly");
    }
    body.writeBytes(chunk);
  }

  /**
   * Hands over the body in chunks, unpacked, on the event loop. Whatever the receiver throws fails
   * the future, and the rest of the body is dropped. It gives the number of bytes.
   *
   * @param room takes memory for so many more packed bytes, if there is any
   */
  public CompletableFuture<Long> stream(
      int maxBytes, LongPredicate room, Consumer<byte[]> receiver) {
    AtomicLong bytes = new AtomicLong();
    Consumer<byte[]> bounded =
        chunk -> {
          if (bytes.addAndGet(chunk.length) > maxBytes) {
            throw tooLarge(maxBytes);
          }
          receiver.accept(chunk);
        };
    return decode(maxBytes, room, bounded)
        .thenCompose(_ -> {
          CompletableFuture<Grant> checked = checkKeyAgain();
          return (checked.isDone() ? checked : checked.whenCompleteAsync((_, _) -> {}, eventLoop()))
              .thenApply(_ -> bytes.get());
        });
  }

  private CompletableFuture<Boolean> decode(
      int maxBytes, LongPredicate room, Consumer<byte[]> receiver) {
    String coding = requireNonNullElse(routing.request().getHeader("Content-Encoding"), "");
    return switch (Ascii.toLowerCase(coding)) {
      case "gzip", "x-gzip" -> {
        ByteArrayOutputStream packed = new ByteArrayOutputStream(256);
        yield receive(maxBytes, chunk -> hold(chunk, room, packed))
            .thenCompose(_ -> GzippedBody.unpack(packed.toByteArray(), eventLoop(), receiver));
      }
      case "br", "compress", "deflate", "zstd" ->
          failedFuture(
              new InvalidInputException("a body may be packed with gzip, but not with " + coding));
      // Some clients name a character set here.
      default -> receive(maxBytes, receiver);
    };
  }

  private CompletableFuture<Boolean> receive(int maxBytes, Consumer<byte[]> receiver) {
    HttpServerRequest request = routing.request();
    String declared = request.getHeader("Content-Length");
    if (declared != null && Long.parseLong(declared) > maxBytes) {
      return failedFuture(tooLarge(maxBytes));
    }
    CompletableFuture<Boolean> ended = new CompletableFuture<>();
    long timer =
        routing
            .vertx()
            .setTimer(
                MAX_BODY_TIME.toMillis(),
                _ ->
                    ended.completeExceptionally(
                        new Refusal(
                            ErrorCode.TOO_SLOW,
                            "the body took over " + MAX_BODY_TIME.toSeconds() + " s to arrive")));
    Runnable giveWay =
        () ->
            ended.completeExceptionally(
                new OverloadedException(
                    "the body stalled, and other requests needed its memory; nothing was applied"));
    memory.awaitClient(() -> eventLoop().execute(giveWay));
    request.handler(chunk -> {
      memory.clientMoved(chunk.length());
      try {
        if (request.bytesRead() > maxBytes) {
          throw tooLarge(maxBytes);
        }
        if (!ended.isDone()) {
          receiver.accept(chunk.getBytes());
        }
      } catch (RuntimeException e) {
        ended.completeExceptionally(e);
      }
    });
    request.exceptionHandler(
        _ -> ended.completeExceptionally(new InvalidInputException("the body broke off")));
    request.endHandler(_ -> ended.complete(true));
    return ended.whenComplete((_, _) -> {
      // The handler would keep all that the receiver has gathered for as long as the body goes
      // on.
      request.handler(null);
      memory.clientIsDone();
      routing.vertx().cancelTimer(timer);
    });
  }

  private static Refusal tooLarge(int maxBytes) {
    return new Refusal(
        ErrorCode.TOO_LARGE, "this request's body may have at most " + (maxBytes >> 20) + " MiB");
  }
}
