package io.freshet.server.backup.restore;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.freshet.model.InvalidInputException;
import org.jspecify.annotations.Nullable;

/**
 * What an operator asks of a restore, with what the job must know of the backup.
 *
 * @param point names the backup and its time
 * @param epoch that of the backup's connectors, in hex
 * @param yaml the {@linkplain #digest digest} of the backup's configuration
 * @param groupsAtTop that of the groups which the cluster may drop to make way; empty for none
 * @param groupsFile where the operator finds the point's own groups
 * @param parts how many files the point has
 * @param lines how many cells or lines their rows come to
 * @param folder the {@code s3://} URL that the nodes read; null if the command sends the parts
 * @param keys whether those nodes also restore the API keys
 */
public record RestoreOrder(
    String point,
    String epoch,
    String yaml,
    String groupsAtTop,
    String groupsFile,
    int parts,
    long lines,
    @Nullable String folder,
    boolean keys,
    Opening opening) {
  private static final int MAX_POINT_CHARS = 200;

  /** One bit for each must fit a value of the control group. */
  static final int MAX_PARTS = 1_000_000;

  /** When the cluster is opened. */
  public enum Opening {
    CAUGHT_UP,
    EARLY,
    NEVER
  }

  public RestoreOrder {
    if (point == null
        || point.length() > MAX_POINT_CHARS
        || epoch == null
        || !epoch.matches("(?:[0-9a-f]{2}){0,1024}")
        || yaml == null
        || groupsAtTop == null
        || opening == null
        || parts < 0
        || parts > MAX_PARTS) {
      throw new InvalidInputException("the order is not as `freshet restore` gives it");
    }
  }

  public static String digest(String yaml) {
    return Hashing.sha256().hashString(yaml, UTF_8).toString();
  }
}
