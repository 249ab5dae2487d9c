package io.freshet.server.http;

import io.freshet.model.InvalidInputException;
import io.freshet.runtime.Futures;
import io.freshet.runtime.OverloadedException;
import io.freshet.runtime.UnavailableException;
import io.freshet.search.query.CutTimeoutException;
import io.freshet.search.query.request.ForbiddenReadException;
import io.vertx.ext.web.handler.HttpException;
import java.util.Locale;
import java.util.concurrent.CancellationException;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JsonGenerator;

/** Ends a request with an error. The message is for the user. */
public final class Refusal extends RuntimeException {
  private static final Logger LOG = LoggerFactory.getLogger(Refusal.class);

  private final ErrorCode code;

  public Refusal(ErrorCode code, String message) {
    super(message, null, false, false);
    this.code = code;
  }

  /**
   * The error for whatever ended a request. An endpoint that refuses many can return it, and spare
   * each the stack trace with which a future passes a failure on.
   */
  public static Reply replyTo(Throwable failure) {
    return of(failure).toReply();
  }

  public static Refusal of(Throwable failure) {
    Throwable cause = Futures.cause(failure);
    String message = String.valueOf(cause.getMessage());
    return switch (cause) {
      case Refusal given -> given;
      case InvalidInputException _ -> new Refusal(ErrorCode.INVALID, message);
      case ForbiddenReadException _ -> new Refusal(ErrorCode.FORBIDDEN, message);
      case CutTimeoutException _ -> new Refusal(ErrorCode.TIMEOUT, message);
      case OverloadedException _ -> new Refusal(ErrorCode.THROTTLED, message);
      case CancellationException _ -> new Refusal(ErrorCode.TOO_SLOW, "the client has left");
      case UnavailableException _ -> new Refusal(ErrorCode.UNAVAILABLE, message);
      case HttpException _ -> new Refusal(ErrorCode.INVALID, "the URL is malformed");
      default -> {
        LOG.error("A request failed unexpectedly", cause);
        yield new Refusal(
            ErrorCode.INTERNAL, "an unexpected error; the node's log has the details");
      }
    };
  }

  public ErrorCode code() {
    return code;
  }

  Reply toReply() {
    return toReply(_ -> {});
  }

  /**
   * @param rest writes properties beside the error
   */
  public Reply toReply(Consumer<JsonGenerator> rest) {
    return Reply.object(
            out -> {
              out.writeObjectPropertyStart("error");
              out.writeStringProperty("code", code.name().toLowerCase(Locale.ROOT));
              out.writeStringProperty("message", getMessage());
              out.writeBooleanProperty("retry", ErrorCode.asksForRetry(code.status()));
              out.writeStringProperty("docs", "docs/reference/http.md#errors");
              out.writeEndObject();
              rest.accept(out);
            })
        .withStatus(code.status());
  }
}
