package io.freshet.client;

import tools.jackson.databind.JsonNode;

/** A request failed as a whole, after any retries. */
public final class FreshetException extends RuntimeException {
  private final String code;
  private final boolean retryable;
  private final transient JsonNode reply;

  FreshetException(String code, String message, boolean retryable) {
    this(code, message, retryable, Wire.PLAIN.missingNode());
  }

  FreshetException(String code, String message, boolean retryable, JsonNode reply) {
    super(message);
    this.reply = reply;
    this.code = code;
    this.retryable = retryable;
  }

  /** One of the API's error codes, or {@code unreachable} if no answer came. */
  public String code() {
    return code;
  }

  /** Whether the same request may succeed later. A write that failed so may have landed. */
  public boolean isRetryable() {
    return retryable;
  }

  JsonNode reply() {
    return reply;
  }

  static FreshetException interrupted() {
    Thread.currentThread().interrupt();
    return new FreshetException("interrupted", "the thread was interrupted", false);
  }
}
