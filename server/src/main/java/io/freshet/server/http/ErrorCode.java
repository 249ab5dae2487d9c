package io.freshet.server.http;

/** The stable codes of the API's errors. */
public enum ErrorCode {
  INVALID(400),
  UNAUTHENTICATED(401),
  FORBIDDEN(403),
  NOT_FOUND(404),
  UNKNOWN_COLLECTION(404),
  METHOD_NOT_ALLOWED(405),
  TOO_SLOW(408),
  CONFLICT(409),
  OUTDATED(412),
  TOO_LARGE(413),
  THROTTLED(429),
  INTERNAL(500),
  UNAVAILABLE(503),
  STALE(503),
  TIMEOUT(504);

  private final int status;

  ErrorCode(int status) {
    this.status = status;
  }

  public int status() {
    return status;
  }

  /** Whether the same request may succeed later. */
  static boolean asksForRetry(int status) {
    return status == THROTTLED.status || status == UNAVAILABLE.status || status == TIMEOUT.status;
  }
}
