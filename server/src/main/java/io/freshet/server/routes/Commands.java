package io.freshet.server.routes;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.freshet.control.Metadata;
import io.freshet.model.config.Configuration;
import io.freshet.runtime.Loop;
import io.freshet.runtime.Pauses;
import io.freshet.server.http.Call;
import io.freshet.server.http.ErrorCode;
import io.freshet.server.http.Refusal;
import io.freshet.server.http.Reply;
import io.freshet.server.http.Revision;
import io.freshet.server.http.Route;
import io.freshet.server.jobs.JobTable;
import io.freshet.server.routes.admin.RestoreRoutes;
import io.freshet.server.security.Permission;
import io.freshet.sources.SourceStatus;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Lets an operator's command act only on what its sender saw. One that has waited through this
 * node's pause, or whose client has left, is dropped. One that names a {@link Revision} is also
 * refused once any other command has begun, wherever it has waited.
 */
final class Commands {
  /** Only its revision counts. It has the keys' room, so that a key can always be revoked. */
  private static final String LAST_TURN = Metadata.API_KEYS + "last-command";

  private static final Pattern OF_A_JOB = Pattern.compile("/v1/jobs/([^/]+)(/cancel)?/?");
  private static final Pattern ANSWER = Pattern.compile("/v1/sources/([^/]+)/(?!dead-letters).+");

  private final Backend backend;
  private final CompletableFuture<Pauses> pauses;

  Commands(Backend backend) {
    this.backend = backend;
    Loop loop = backend.environment().loop();
    pauses = CompletableFuture.supplyAsync(() -> new Pauses(loop), loop);
  }

  Route revisions() {
    return Route.get("/v1/revision", this::revision)
        .allow(Permission.WRITE, Permission.ADMIN)
        .taking("of");
  }

  Route guarded(Route route) {
    LateCopies copies = LateCopies.of(route);
    if (copies == LateCopies.ARE_HARMLESS) {
      return route;
    }
    int maxBytes =
        route.path().startsWith("/v1/backup/") ? RestoreRoutes.MAX_BODY_BYTES : Call.MAX_JSON_BYTES;
    return route.answeredBy(call -> {
      long arrived = call.arrivedNanos();
      return call.body(maxBytes)
          .thenCompose(body ->
              copies == LateCopies.LOSE_THEIR_TURN
                  ? takeTurn(call, nameOf(route, call, body), arrived)
                  : requireWanted(call, arrived))
          .thenComposeAsync(_ -> route.endpoint().answer(call), call.eventLoop());
    });
  }

  /** The same for all copies of one command. It is empty if the command names no revision. */
  private static ByteString nameOf(Route route, Call call, byte[] body) {
    Revision named = call.revision();
    return named == null
        ? ByteString.EMPTY
        : ByteString.copyFrom(
            Hashing.sha256()
                .newHasher()
                .putString(named.text() + route.method().name() + call.wholePath(), UTF_8)
                .putBytes(body)
                .hash()
                .asBytes());
  }

  private CompletableFuture<Void> requireWanted(Call call, long sinceNanos) {
    return pauses.thenAccept(seen -> {
      if (call.hasClientLeft()) {
        throw new CancellationException();
      }
      if (seen.happenedSince(sinceNanos)) {
        throw new Refusal(
            ErrorCode.UNAVAILABLE,
            "nothing was done, because the request waited through a pause of this node; send it again if it is still wanted");
      }
    });
  }

  private CompletableFuture<Void> takeTurn(Call call, ByteString name, long arrivedNanos) {
    // A revision that still holds shows that no earlier pause has done harm.
    long since = name.isEmpty() ? arrivedNanos : System.nanoTime();
    return backend
        .metadata()
        .get(LAST_TURN)
        .thenCompose(last -> {
          long turn = last.map(Metadata.Entry::revision).orElse(0L);
          boolean isResend = last.filter(entry -> entry.value().equals(name)).isPresent();
          return requireCurrent(call, turn, isResend)
              .thenCompose(_ -> requireWanted(call, since))
              .thenCompose(_ -> backend.metadata().compareAndSet(LAST_TURN, turn, name));
        })
        .thenCompose(
            taken -> taken ? requireWanted(call, since) : takeTurn(call, name, arrivedNanos));
  }

  /** A command's own turn does not outdate its resend, unless a second would do something new. */
  private CompletableFuture<Void> requireCurrent(Call call, long turn, boolean isResend) {
    Revision named = call.revision();
    String path = CollectionRouter.plainPath(call.wholePath());
    boolean actsOnce = path.contains("/rollback") || ANSWER.matcher(path).matches();
    return (named == null || (isResend && !actsOnce))
        ? CompletableFuture.allOf()
        : stateAt(turn, path).thenAccept(named::require);
  }

  private CompletableFuture<Reply> revision(Call call) {
    String path = CollectionRouter.plainPath(requireNonNullElse(call.parameter("of"), ""));
    Instant now = Instant.now();
    Matcher job = OF_A_JOB.matcher(path);
    return (job.matches()
            ? new JobTable(backend.metadata()).revisionOf(Call.name("job", job.group(1)))
            : lastTurn().thenCompose(turn -> stateAt(turn, path)))
        .thenApply(state -> Reply.value(Map.of("revision", new Revision(state, now).text())));
  }

  private CompletableFuture<Long> lastTurn() {
    return backend.metadata().revisionOf(LAST_TURN);
  }

  private CompletableFuture<Long> stateAt(long turn, String path) {
    return backend
        .admin()
        .catchUp()
        .thenCompose(_ -> questionsAnsweredBy(path))
        .thenApply(questions -> {
          Configuration present = backend.map().configuration();
          String state =
              backend.collection().metadataPrefix()
                  + turn
                  + " "
                  + (present == null ? 0 : present.version())
                  + " "
                  + questions;
          return Hashing.farmHashFingerprint64().hashString(state, UTF_8).asLong();
        });
  }

  private CompletableFuture<List<String>> questionsAnsweredBy(String path) {
    Matcher answer = ANSWER.matcher(path);
    if (!answer.matches()) {
      return completedFuture(List.of());
    }
    return backend
        .sourceStatuses()
        .thenApply(all ->
            all.stream()
                .filter(source -> source.name().equals(answer.group(1)))
                .map(Commands::questionOf)
                .distinct()
                .sorted()
                .toList());
  }

  private static String questionOf(SourceStatus source) {
    return (source.state().equals("paused") ? source.detail() : "")
        + source.gaps().stream().map(gap -> gap.group() + " " + gap.since()).toList();
  }
}
