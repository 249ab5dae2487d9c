package io.freshet.server.http;

import io.freshet.model.InvalidInputException;
import java.time.Instant;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What the sender of a command saw, as it names that in {@code If-Match}.
 *
 * @param state stands for all that the command depends on
 */
public record Revision(long state, Instant readAt) {
  private static final Pattern TEXT = Pattern.compile("\"?([0-9a-f]{1,16})\\.([0-9]{1,15})\"?");

  static Revision parse(String text) {
    Matcher parts = TEXT.matcher(text);
    if (!parts.matches()) {
      throw new InvalidInputException("If-Match must be a revision that GET /v1/revision gave");
    }
    return new Revision(
        Long.parseUnsignedLong(parts.group(1), 16),
        Instant.ofEpochMilli(Long.parseLong(parts.group(2))));
  }

  public String text() {
    return Long.toHexString(state) + "." + readAt.toEpochMilli();
  }

  /** Refuses the command unless the state is still the one that its sender saw. */
  public void require(long present) {
    if (present != state) {
      throw new Refusal(
          ErrorCode.OUTDATED,
          "nothing was done, because the cluster has changed since this revision was read");
    }
  }
}
