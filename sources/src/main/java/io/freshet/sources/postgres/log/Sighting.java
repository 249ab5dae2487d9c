package io.freshet.sources.postgres.log;

import io.freshet.sources.postgres.slot.Visibility;

/** What a table showed of an item, for the changes that the log gives only in part. */
sealed interface Sighting permits RowSighting, FamilySighting {
  Visibility visibility();

  /** About what it takes on the heap. */
  long weight();

  /** Whether it has all that a change which showed lacks, though later ones may have shown too. */
  boolean completes(LoggedRow logged);

  LoggedRow complete(LoggedRow logged);
}
