package io.freshet.sources.postgres.slot;

import static java.util.Objects.requireNonNull;

import io.freshet.model.CaseFolding;
import io.freshet.model.Doubt;
import io.freshet.model.Gap;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import io.freshet.sources.postgres.catalog.Catalog;
import io.freshet.sources.postgres.catalog.Table;
import io.freshet.sources.postgres.spelling.FoldedFields;
import io.freshet.sources.postgres.spelling.IdSpelling;
import io.freshet.sources.support.Context;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a source must settle before it goes on without its {@linkplain Table#isBroken broken}
 * tables.
 */
public record BrokenTables(Context context, String source) {
  private static final String CAUSE = "broken-table";

  /**
   * A table that the last epoch did not read has its gap already, or is new and has lost nothing. A
   * gap that lacks only values becomes a loss as soon as more may be missing.
   */
  public void openGaps(Catalog catalog, @Nullable Epoch last) throws InterruptedException {
    for (Table table : catalog.tables()) {
      if (!table.isBroken() || last == null) {
        continue;
      }
      int group = table.group().id();
      List<Gap> ofValues =
          context.gaps().of(source, Doubt.UNFILLED).stream()
              .filter(gap -> gap.group() == group)
              .toList();
      Catalog.Followed followed = catalog.followed(table);
      boolean lacksOnlyValues = followed != null && missesNoTakedown(table.group(), followed);
      String detail = followed == null ? CAUSE : CAUSE + " " + followed.spell();
      String reason =
          table.name() + " is broken, and is read again once it is mended: " + catalog.complaint();
      if (last.reads(group) && lacksOnlyValues && isAsIn(last, table, requireNonNull(followed))) {
        context.gaps().open(Doubt.UNFILLED, source, group, detail, reason);
      } else if (last.reads(group)
          || last.storage().isEmpty()
          || (!ofValues.isEmpty()
              && !(lacksOnlyValues && ofValues.getLast().cause().endsWith(detail)))) {
        context.gaps().open(Doubt.LOSS, source, group, CAUSE, reason);
      }
    }
  }

  /**
   * Each delete counts, and each changed row is pending. That hides its item if the group itself
   * can, but not if it only links to a group that can, or feeds one.
   */
  private boolean missesNoTakedown(GroupSpec group, Catalog.Followed followed) {
    Configuration configuration = context.configuration();
    return context.isSince07()
        && Collections.disjoint(followed.missing(), configuration.hidingFields(group))
        && (!configuration.valueCanHide(group)
            || (configuration.isJudged(group) && !group.serveStale()));
  }

  /** Whether the table was neither replaced nor truncated nor rewritten as it broke. */
  private static boolean isAsIn(Epoch last, Table table, Catalog.Followed followed) {
    return last.storage().stream()
        .anyMatch(then ->
            then.group() == table.group().id()
                && Objects.equals(then.table(), table.oid())
                && then.file() == followed.file());
  }

  /** The {@code Spelling} of an id or a link that ignores case depends on the other tables' ids. */
  public boolean leaveSpellingInDoubt(Catalog catalog) throws InterruptedException {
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
