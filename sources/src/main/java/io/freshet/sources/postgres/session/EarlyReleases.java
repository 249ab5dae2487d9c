package io.freshet.sources.postgres.session;

import static java.util.Objects.requireNonNull;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.ItemId;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.WriteResult;
import io.freshet.model.config.GroupSpec;
import io.freshet.sources.postgres.catalog.Table;
import io.freshet.sources.postgres.slot.Epoch;
import io.freshet.sources.reload.Sweep;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Target;
import io.freshet.sources.support.Task;
import io.freshet.sources.support.WriteStep;
import io.freshet.staging.Origin;
import io.freshet.staging.rules.FieldEdits;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a release from showing what an earlier epoch left in its item's other groups. The edit that
 * earned the release may be in no log, and the snapshot or the sweep may bring it much later. So
 * those groups are announced first, and {@code RowFetcher} reads them. A release that follows a
 * table's replacement is left to the next epoch, so that this holds for it too.
 *
 * @param session null for a snapshot's rows, which may be copied on any node
 * @param all the source's tables
 * @param tables those of items
 * @param deciding the groups among them that can hide an item, also through a link or a derivation
 */
public record EarlyReleases(
    Context context,
    Epoch epoch,
    @Nullable Session session,
    List<Table> all,
    List<Table> tables,
    Set<Integer> deciding)
    implements WriteStep {
  /** The context whose writes do so. */
  public static Context watch(Context context, Session session) {
    return watch(context, session.epoch, session, session.tables);
  }

  public static Context ofSnapshot(Context context, Epoch epoch, List<Table> tables) {
    return watch(context, epoch, null, tables);
  }

  private static Context watch(
      Context context, Epoch epoch, @Nullable Session session, List<Table> all) {
    List<Table> tables = all.stream().filter(table -> table.group().link() == null).toList();
    Set<Integer> deciding = new HashSet<>();
    for (GroupSpec hiding : context.configuration().groups()) {
      for (Table table : tables) {
        int group = table.group().id();
        if (context.configuration().isJudged(hiding)
            && (hiding.id() == group || context.configuration().follows(hiding, group))) {
          deciding.add(group);
        }
      }
    }
    return tables.size() < 2 || deciding.isEmpty()
        ? context
        : new EarlyReleases(context, epoch, session, all, tables, deciding).before(context);
  }

  @Override
  public List<WriteResult> write(Origin origin, List<? extends Change> changes)
      throws InterruptedException {
    boolean isUnchecked =
        session != null
            && !origin.bulk()
            && changes.stream().anyMatch(this::mayRelease)
            && !session.requireSameTables();
    boolean isCurrent =
        epoch.number() == 1
            || (session != null
                && session.hasSwept()
                && tables.stream().allMatch(Table::isFollowed));
    if (isCurrent && !isUnchecked) {
      return Task.await(WriteStep.send(context, origin, changes));
    }
    List<Change.Versioned> releases =
        changes.stream().filter(this::mayRelease).map(Change.Versioned.class::cast).toList();
    Set<ItemId> ids = new HashSet<>(releases.stream().map(Change::id).toList());
    // The others may be takedowns, and must not wait for the read.
    CompletableFuture<List<WriteResult>> others =
        WriteStep.send(
            context, origin, changes.stream().filter(one -> !ids.contains(one.id())).toList());
    Map<ItemId, WriteResult> refusals = announce(origin, releases, changes, isUnchecked);
    List<? extends Change> cleared =
        changes.stream()
            .filter(one -> ids.contains(one.id()) && !refusals.containsKey(one.id()))
            .toList();
    Iterator<WriteResult> ofCleared =
        Task.await(WriteStep.send(context, origin, cleared)).iterator();
    Iterator<WriteResult> ofOthers = Task.await(others).iterator();
    List<WriteResult> results = new ArrayList<>();
    for (Change change : changes) {
      WriteResult refusal = refusals.get(change.id());
      results.add(
          refusal != null ? refusal : (ids.contains(change.id()) ? ofCleared : ofOthers).next());
    }
    return results;
  }

  private boolean mayRelease(Change change) {
    return deciding.contains(change.group())
        && !change.deletes()
        && change instanceof Change.Versioned
        && !isTakedown(change);
  }

  private boolean isTakedown(Change change) {
    return deciding.contains(change.group())
        && change instanceof Change.Valued value
        && Table.feeding(change.group(), all).mapping().hides(value.fields());
  }

  private boolean isInherited(Change.Versioned change) {
    return epoch.snapshotVersion().isAfter(change.version());
  }

  /** Above what came before the release, and below the inherited changes that follow it. */
  private Version askingFor(Change.Versioned release, boolean isUnchecked) {
    return ReusedIds.askingAfter(
        (isUnchecked || isInherited(release)) ? release.version() : epoch.snapshotVersion());
  }

  /**
   * Gives the items whose changes must come again, since an announcement must.
   *
   * @param isUnchecked whether a table may have been replaced, so that any value may be outdated
   */
  private Map<ItemId, WriteResult> announce(
      Origin origin,
      List<Change.Versioned> releases,
      List<? extends Change> changes,
      boolean isUnchecked)
      throws InterruptedException {
    Map<Target, Row> rows =
        Target.read(context, releases.stream().map(Target::of).toList(), this::onlyItsVerdict);
    Set<Target> takedowns = new HashSet<>();
    Set<Target> oldValues = new HashSet<>();
    Set<Target> coming = new HashSet<>();
    for (Change change : changes) {
      if (isTakedown(change)) {
        takedowns.add(Target.of(change));
      }
      // An inherited value may be as outdated as the one that it replaces.
      boolean isOld =
          (change instanceof Change.Put || change instanceof Change.Amend)
              && isInherited((Change.Versioned) change)
              && !isTakedown(change);
      (isOld ? oldValues : coming).add(Target.of(change));
    }
    List<Change> announcements = new ArrayList<>();
    for (Change.Versioned release : releases.reversed()) {
      Row row = requireNonNull(rows.get(Target.of(release)));
      boolean wasHidden =
          takedowns.contains(Target.of(release)) || hides(Table.feeding(release.group(), all), row);
      if (!row.isDeleted() && wasHidden) {
        for (Table table : tables) {
          Target other = new Target(release.id(), table.group().id());
          // Any child may be missing, and a reading of them all lifts no takedown.
          if (table.group().many()
              || (other.group() != release.group()
                  && mayBeOutdated(table, row, oldValues.contains(other))
                  && (isUnchecked
                      || epoch.snapshotVersion().isAfter(row.cell(other.group()).latest()))
                  && coming.add(other))) {
            announcements.add(
                new Change.Announce(other.id(), other.group(), askingFor(release, isUnchecked)));
          }
        }
      }
    }
    List<WriteResult> answers =
        Task.await(WriteStep.send(context, Origin.live(origin.source()), announcements));
    Map<ItemId, WriteResult> refusals = new HashMap<>();
    for (int i = 0; i < answers.size(); i++) {
      if (answers.get(i).outcome().asksForResend()) {
        refusals.put(announcements.get(i).id(), answers.get(i));
      }
    }
    return refusals;
  }

  private boolean hides(Table table, Row row) {
    return Sweep.keepsHidden(context, table.group(), row)
        || (table.mapping().isJudged() && row.cell(table.group().id()).owed() != null);
  }

  /** A group that hides the item is left as it is, since no missing row may end a takedown. */
  private boolean mayBeOutdated(Table table, Row row, boolean getsOldValue) {
    Cell cell = row.cell(table.group().id());
    boolean mayHaveRow = cell.hasRow() || (table.mapping().isJudged() && !table.mapping().owns());
    return (getsOldValue || (mayHaveRow && cell.owed() == null)) && !hides(table, row);
  }

  private Cell onlyItsVerdict(Cell cell) {
    GroupSpec group = context.configuration().group(cell.group());
    if (group == null || !context.configuration().isJudged(group)) {
      return cell.withFields(null);
    }
    return cell.withFields(
        FieldEdits.only(
            requireNonNull(cell.fields()), context.configuration().judgedFields(group)));
  }
}
