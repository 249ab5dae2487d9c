package io.freshet.sources.postgres;

import io.freshet.model.InvalidInputException;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import java.util.Comparator;
import java.util.List;

/**
 * Orders one transaction's changes of an item, so that a query which sees only the first few is
 * served nothing that the transaction keeps hidden. What hides goes first, and what may release the
 * item last. A new item is created after its other rows.
 *
 * @param mayBeServed whether an item that the log creates may be in staging, as after a truncation
 */
record ItemOrder(Configuration configuration, boolean mayBeServed) {
  private enum Turn {
    DELETES,
    HIDES,
    DECIDES_NOTHING,

    /** A parent or a derivation that goes by it may release the item, but only once it is asked. */
    FEEDS_A_VERDICT,
    MAY_RELEASE,
    CREATES,

    /** It could release an item that the creation replaces, and a new item can do without it. */
    FOLLOWS_THE_CREATION
  }

  /** Those of one turn keep their order. */
  void sort(List<LoggedRow> changes) {
    changes.sort(Comparator.comparing(this::turnOf));
  }

  /** False if the row does not fit, or leaves out the field that decides. */
  static boolean hides(Table.Tuple row) {
    try {
      return row.table().group().canHide() && row.table().group().hides(row.fields());
    } catch (InvalidInputException unfit) {
      return false;
    }
  }

  private Turn turnOf(LoggedRow change) {
    Table.Tuple row = change.row();
    GroupSpec group = row.table().group();
    boolean owns = row.table().mapping().owns();
    if (change.removal() != null && (owns || group.required())) {
      return owns ? Turn.DELETES : Turn.HIDES;
    }
    if (row.isCreation()) {
      return Turn.CREATES;
    }
    if (change.removal() == null && hides(row)) {
      return Turn.HIDES;
    }
    boolean isInput =
        configuration.groups().stream()
            .anyMatch(other -> other.canHide() && configuration.follows(other, group.id()));
    boolean decides = group.canHide() || (group.required() && !owns) || isInput;
    boolean onlyReleases = change.removal() != null ? decides : group.canHide() && !isInput;
    if (mayBeServed && !owns && onlyReleases) {
      return Turn.FOLLOWS_THE_CREATION;
    }
    if (isInput && change.removal() == null && !group.canHide() && (owns || !group.required())) {
      return Turn.FEEDS_A_VERDICT;
    }
    return decides ? Turn.MAY_RELEASE : Turn.DECIDES_NOTHING;
  }
}
