package io.freshet.server.http;

import java.util.Locale;

/** Ends a request with an error. The message is for the user. */
public final class Refusal extends RuntimeException {
  private final ErrorCode code;

  public Refusal(ErrorCode code, String message) {
    super(message, null, false, false);
    this.code = code;
  }

  Reply toReply() {
    return Reply.object(
            out -> {
              out.writeObjectPropertyStart("error");
              out.writeStringProperty("code", code.name().toLowerCase(Locale.ROOT));
              out.writeStringProperty("message", getMessage());
              out.writeBooleanProperty("retry", ErrorCode.asksForRetry(code.status()));
              out.writeStringProperty("docs", "docs/http.md#errors");
              out.writeEndObject();
            })
        .withStatus(code.status());
  }
}
