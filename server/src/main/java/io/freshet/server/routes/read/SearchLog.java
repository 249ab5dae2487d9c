package io.freshet.server.routes.read;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import io.freshet.model.json.Json;
import io.freshet.runtime.Futures;
import io.freshet.search.query.Profile;
import io.freshet.search.query.SearchResult;
import io.freshet.server.http.Call;
import io.freshet.server.http.Refusal;
import io.freshet.server.http.Reply;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JsonGenerator;

/**
 * Logs searches that were slow or failed, each as one line of JSON. A flood is counted, and costs
 * only a few lines a second. Any thread may call.
 */
public final class SearchLog {
  private static final Logger LOG = LoggerFactory.getLogger(SearchLog.class);
  private static final long SLOW_MICROS = 1000 * Long.getLong("freshet.slowSearchMillis", 1000);
  private static final int LINES_A_SECOND = 5;
  private static final int MOST_BYTES_OF_A_BODY = 2048;

  /** Each has its own lines, so that a flood of one kind hides no other. */
  private static final class Kind {
    final String name;
    private long secondBeganNanos = System.nanoTime();
    private int written;
    private long leftOut;

    Kind(String name) {
      this.name = name;
    }

    /** How many were left out since the last line; -1 if this one is left out too. */
    synchronized long takeLine() {
      long now = System.nanoTime();
      if (now - secondBeganNanos >= TimeUnit.SECONDS.toNanos(1)) {
        secondBeganNanos = now;
        written = 0;
      }
      if (written == LINES_A_SECOND) {
        leftOut++;
        return -1;
      }
      written++;
      long before = leftOut;
      leftOut = 0;
      return before;
    }
  }

  private final Kind slow = new Kind("Slow");
  private final Kind refused = new Kind("Refused");
  private final Kind failed = new Kind("Failed");

  public void answered(Call call, byte[] body, List<SearchResult> results) {
    long micros = call.trace().microsSoFar();
    if (micros >= SLOW_MICROS) {
      write(
          slow,
          call,
          body,
          out ->
              results.stream()
                  .map(SearchResult::profile)
                  .max(Comparator.comparingInt(profile -> profile.page().getRankMicros()))
                  .ifPresent(slowest -> slowest.write(out, micros)));
    }
  }

  /** Logs a failure, and gives the reply to it. */
  Reply refusal(Call call, byte[] body, Throwable failure) {
    Reply error = Refusal.replyTo(failure);
    failed(call, body, error.status(), failure);
    return error;
  }

  public void failed(Call call, byte[] body, int status, Throwable failure) {
    write(
        status < 500 && status != 408 ? refused : failed,
        call,
        body,
        out -> {
          out.writeNumberProperty("status", status);
          String message =
              Futures.cause(failure) instanceof CancellationException
                  ? "the client left"
                  : String.valueOf(Futures.cause(failure).getMessage());
          out.writeStringProperty("error", Ascii.truncate(message, MOST_BYTES_OF_A_BODY, "…"));
        });
  }

  /** It is written on the request's thread, so that a slow log never holds up the node's loop. */
  private static void write(Kind kind, Call call, byte[] body, Consumer<JsonGenerator> details) {
    long leftOut = LOG.isInfoEnabled() ? kind.takeLine() : -1;
    if (leftOut < 0) {
      return;
    }
    long micros = call.trace().microsSoFar();
    Consumer<JsonGenerator> entry =
        out -> {
          out.writeStartObject().writeStringProperty("request_id", call.trace().id());
          Profile.writeMillis(out, "took_ms", micros);
          out.writeStringProperty("key", call.grant().name());
          details.accept(out);
          out.writeStringProperty(
              "body", new String(body, 0, Math.min(body.length, MOST_BYTES_OF_A_BODY), UTF_8));
          if (leftOut > 0) {
            out.writeNumberProperty("left_out_before", leftOut);
          }
          out.writeEndObject();
        };
    call.eventLoop()
        .execute(() -> LOG.info("{} search: {}", kind.name, new String(Json.render(entry), UTF_8)));
  }
}
