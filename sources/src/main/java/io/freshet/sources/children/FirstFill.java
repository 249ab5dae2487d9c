package io.freshet.sources.children;

import io.freshet.model.Gap;
import io.freshet.model.config.GroupSpec;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Stored;
import java.util.List;

/**
 * The first reading of a child table that can hide items. Until it has ended, any item may have a
 * child that hides it, whatever children it has so far.
 */
public record FirstFill(Context context, String source, GroupSpec group) {
  private static final String CAUSE = "first-fill";

  /** Whether the group can hide, and has never been read to its end. */
  public boolean isDue() throws InterruptedException {
    return group.many() && group.canHide() && done().get() == null;
  }

  /** Keeps viewers out, where the items cannot be hidden one by one. */
  public void openGap() throws InterruptedException {
    String reason =
        "the children of %s can hide items, and are being read for the first time"
            .formatted(group.name());
    context.gaps().open(source, group.id(), CAUSE, reason);
  }

  /** Call it once staging has every child. */
  public void end() throws InterruptedException {
    List<Gap> open =
        context.gaps().ofGroup(group.id()).stream()
            .filter(gap -> gap.source().equals(source) && gap.cause().equals(CAUSE))
            .toList();
    if (!open.isEmpty()) {
      context.awaitSearchable(group.id());
      context.gaps().end(open);
    }
    done().update(_ -> true);
  }

  private Stored<Boolean> done() {
    return new Stored<>(context.metadata(), "sources/filled/" + group.id(), Boolean.class);
  }
}
