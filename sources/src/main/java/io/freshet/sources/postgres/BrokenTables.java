package io.freshet.sources.postgres;

import io.freshet.model.CaseFolding;
import io.freshet.model.Doubt;
import io.freshet.sources.support.Context;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a source must settle before it goes on without its {@linkplain Table#isBroken broken}
 * tables.
 */
record BrokenTables(Context context, String source) {
  private static final String CAUSE = "broken-table";

  /**
   * A table that the last epoch did not read has its gap already, or is new and has lost nothing.
   */
  void openGaps(Catalog catalog, @Nullable Epoch last) throws InterruptedException {
    for (Table table : catalog.tables()) {
      int group = table.group().id();
      if (table.isBroken() && last != null && (last.reads(group) || last.storage().isEmpty())) {
        String reason =
            table.name()
                + " is broken, and is read again once it is mended: "
                + catalog.complaint();
        context.gaps().open(Doubt.LOSS, source, group, CAUSE, reason);
      }
    }
  }

  /** The {@link Spelling} of an id or a link that ignores case depends on the other tables' ids. */
  boolean leaveSpellingInDoubt(Catalog catalog) throws InterruptedException {
    if (catalog.tables().stream().allMatch(Table::isFollowed)) {
      return false;
    }
    FoldedFields.Recorded folded = FoldedFields.of(context.metadata(), source).get();
    IdSpelling.Choice ids = IdSpelling.of(context, source).get();
    return catalog.tables().stream()
            .anyMatch(table -> table.columns().getFirst().equality() != CaseFolding.NONE)
        || (folded != null
            && !FoldedFields.in(catalog.tables(), folded)
                .fields()
                .keySet()
                .containsAll(folded.fields().keySet()))
        || (ids != null && foldsAny(ids.inUse()));
  }

  private static boolean foldsAny(IdSpelling.Foldings ids) {
    return Stream.concat(Stream.ofNullable(ids.items()), ids.parents().values().stream())
        .anyMatch(folding -> folding != CaseFolding.NONE);
  }
}
