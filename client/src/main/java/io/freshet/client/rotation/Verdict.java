package io.freshet.client.rotation;

/** What the end of one attempt says about its gateway. */
public enum Verdict {
  ANSWERED,
  /** The gateway works, and the cluster took none or only some of the request. */
  REFUSED,
  /** The gateway could not serve the request at all. Another one might. */
  UNAVAILABLE,
  /** The request may have arrived. */
  NO_ANSWER,
  /** There was no connection, so the request surely did not arrive. */
  NOT_SENT;

  /**
   * @param lineByLine whether the body answers each line of a write, which only a working gateway
   *     does
   */
  public static Verdict ofStatus(int status, boolean lineByLine) {
    return switch (status) {
      case 429 -> REFUSED;
      case 502, 503 -> lineByLine ? REFUSED : UNAVAILABLE;
      default -> ANSWERED;
    };
  }

  boolean wasHeard() {
    return this != NO_ANSWER && this != NOT_SENT;
  }
}
