package io.freshet.client;

/** A request failed as a whole, after any retries. */
public final class FreshetException extends RuntimeException {
  private final String code;
  private final boolean retryable;

  FreshetException(String code, String message, boolean retryable) {
    super(message);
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

  static FreshetException interrupted() {
    Thread.currentThread().interrupt();
    return new FreshetException("interrupted", "the thread was interrupted", false);
  }
}
