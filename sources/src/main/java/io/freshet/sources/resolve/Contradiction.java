package io.freshet.sources.resolve;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.Version;
import io.freshet.model.config.GroupSpec;
import io.freshet.sources.support.Context;
import java.util.Optional;

/**
 * A lookup's reply with the stored version and other content. Nothing says which of the two is the
 * later, so the one that hides the item wins, and otherwise the stored one stays.
 */
final class Contradiction {
  private Contradiction() {}

  /** The change that hides the item, if only the reply does. */
  static Optional<Change.Versioned> takedown(
      Context context, GroupSpec group, Cell cell, Change.Valued reply) {
    Fields stored = cell.fields();
    Version version = cell.sourceVersion();
    boolean missed =
        version != null
            && reply.version().equals(group.counted(version))
            && context.hides(group, reply.fields())
            && (stored == null || !context.hides(group, stored));
    return missed
        ? Optional.of(
            new Change.Correct(
                reply.id(),
                group.id(),
                reply.version(),
                reply.fields(),
                cell.changedAt(),
                reply.version()))
        : Optional.empty();
  }
}
