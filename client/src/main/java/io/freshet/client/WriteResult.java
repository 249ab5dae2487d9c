package io.freshet.client;

import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * The answer to one change.
 *
 * @param version the group's version afterwards, or the one that the change lost to
 * @param token what a search waits for to see this outcome
 * @param fields on a conflict, the stored value
 * @param reason why the change failed
 */
public record WriteResult(
    Outcome outcome,
    @Nullable Version version,
    @Nullable String token,
    @Nullable JsonNode fields,
    @Nullable String reason) {

  /** What became of a change. */
  public enum Outcome {
    APPLIED,
    /** Staging had this very change already, perhaps from a send whose answer was lost. */
    DUPLICATE,
    SUPERSEDED,
    CONFLICT,
    DELETED,
    INVALID,
    /** Not applied, and the client's patience has run out. */
    THROTTLED,
    /** Perhaps applied, and the client's patience has run out. */
    UNAVAILABLE;

    public boolean isFailure() {
      return this == CONFLICT || this == INVALID || asksForResend();
    }

    /** Whether the change still has no final answer. */
    public boolean asksForResend() {
      return this == THROTTLED || this == UNAVAILABLE;
    }
  }
}
