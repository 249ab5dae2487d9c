package io.freshet.server.backup.take;

import static java.util.Objects.requireNonNullElse;

import io.freshet.server.backup.folder.Hashes;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The cluster as a backup that begins now finds it.
 *
 * @param fence such a backup holds every write up to here
 * @param epoch the value under {@link #LAST_EPOCH}, in hex; empty if there is none
 * @param shards the hashes of each, by its number
 * @param format that of the rows which it gives; null up to 0.3.0
 */
public record Start(
    String cluster,
    long configuration,
    String yaml,
    String fence,
    String epoch,
    List<Hashes> shards,
    @Nullable Integer format) {
  /**
   * PostgreSQL connectors sweep only the rows of earlier epochs, so a restored cluster has to count
   * on from here.
   */
  public static final String LAST_EPOCH = "sources/last-epoch";

  public int formatOfRows() {
    return requireNonNullElse(format, 3);
  }

  boolean givesRowsAs(Start other) {
    return configuration == other.configuration && formatOfRows() == other.formatOfRows();
  }

  @Override
  public String toString() {
    return "a start at " + fence;
  }
}
