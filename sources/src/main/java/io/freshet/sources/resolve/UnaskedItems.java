package io.freshet.sources.resolve;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.freshet.control.ClusterMap;
import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Doubt;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Outcome;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.WriteResult;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.FieldRef;
import io.freshet.model.config.GroupSpec;
import io.freshet.runtime.UnavailableException;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Target;
import io.freshet.sources.support.Task;
import io.freshet.sources.support.WriteStep;
import io.freshet.staging.Origin;
import io.freshet.staging.rules.Parents;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * While a group has {@link LaterItems}, a lost event may have taken down an item that is new to
 * staging. So its write waits a moment for the lookup. Without an answer the group is withheld
 * first, until its resolver has one.
 *
 * @param context its writer stages changes as they are
 */
public record UnaskedItems(Context context, List<GroupSpec> groups, Map<Integer, Lookup> lookups) {
  /** The stamp of such a hold. */
  public static final long STAMP = Cell.UNASKED;

  /**
   * None until the upgrade is finished, since a resolver of release 0.5.0 would end no such hold.
   */
  public static List<GroupSpec> groupsIn(ClusterMap map, Configuration configuration) {
    if (map.gaps().isEmpty() || !map.isSince06()) {
      return List.of();
    }
    return configuration.groups().stream()
        .filter(group ->
            group.lookup() != null
                && map.gaps().stream()
                    .anyMatch(gap -> gap.group() == group.id() && gap.kind() == Doubt.LATER_ITEMS))
        .toList();
  }

  /** Only the ids that may be new wait, with all their changes. An atomic write stays whole. */
  public CompletableFuture<List<WriteResult>> write(Origin origin, List<? extends Change> changes) {
    Set<ItemId> waiting =
        changes.stream()
            .filter(change -> groups.stream().anyMatch(group -> broughtBy(change, group) != null))
            .map(Change::id)
            .collect(Collectors.toCollection(HashSet::new));
    if (waiting.isEmpty()) {
      return WriteStep.send(context, origin, changes);
    }
    if (origin.isAtomic()) {
      changes.forEach(change -> waiting.add(change.id()));
    }
    Map<Boolean, List<Change>> parts =
        changes.stream()
            .collect(Collectors.partitioningBy(change -> waiting.contains(change.id())));
    return WriteStep.send(context, origin, requireNonNull(parts.get(false)))
        .thenCombine(
            Task.inBackground(() -> askAndWrite(origin, requireNonNull(parts.get(true)))),
            (prompt, late) -> {
              Iterator<WriteResult> nextPrompt = prompt.iterator();
              Iterator<WriteResult> nextLate = late.iterator();
              return changes.stream()
                  .map(change -> (waiting.contains(change.id()) ? nextLate : nextPrompt).next())
                  .toList();
            });
  }

  private List<WriteResult> askAndWrite(Origin origin, List<Change> changes)
      throws InterruptedException {
    try {
      Map<Target, CompletableFuture<Boolean>> answers = new HashMap<>();
      for (Target row : unaskedAmong(changes)) {
        Lookup lookup = lookups.get(row.group());
        answers.put(
            row,
            lookup == null ? completedFuture(false) : lookup.askAboutNew(row.id(), origin.bulk()));
      }
      List<Change> holds = new ArrayList<>();
      for (Map.Entry<Target, CompletableFuture<Boolean>> answer : answers.entrySet()) {
        if (!Task.await(answer.getValue())) {
          holds.add(
              new Change.Withhold(
                  answer.getKey().id(), answer.getKey().group(), Version.of(0), STAMP));
        }
      }
      for (WriteResult held :
          Task.await(WriteStep.send(context, new Origin(origin.source(), origin.bulk()), holds))) {
        if (held.outcome().asksForResend()) {
          return Collections.nCopies(changes.size(), held);
        }
      }
    } catch (UnavailableException e) {
      return Collections.nCopies(
          changes.size(), WriteResult.refused(Outcome.UNAVAILABLE, Activity.describe(e)));
    }
    return Task.await(WriteStep.send(context, origin, changes));
  }

  /**
   * The rows without a value, of the items that are new and the parents that are newly linked to.
   */
  private List<Target> unaskedAmong(List<Change> changes) throws InterruptedException {
    Map<Target, Row> written = Target.read(context, changes.stream().map(Target::of).toList());
    Set<Target> brought = new HashSet<>();
    for (Change change : changes) {
      var cell = requireNonNull(written.get(Target.of(change))).cell(change.group());
      for (GroupSpec group : groups) {
        Target row = broughtBy(change, group);
        if (row != null
            && (group.link() == null
                ? !cell.hasRow()
                : !row.equals(parentIn(cell.valueOrEmpty(_ -> Fields.EMPTY), group)))) {
          brought.add(row);
        }
      }
    }
    return Target.read(context, brought).entrySet().stream()
        .filter(row -> row.getValue().cell(row.getKey().group()).latest() == null)
        .map(Map.Entry::getKey)
        .toList();
  }

  /** The group's row that the change may bring into use. */
  private @Nullable Target broughtBy(Change change, GroupSpec group) {
    FieldRef link = group.link();
    if (change.group() != (link == null ? context.configuration().owner() : link.group())) {
      return null;
    }
    Fields value =
        switch (change.stated()) {
          case Change.Valued valued -> valued.fields();
          case Change.Expect expect -> expect.fields();
          case Change.Patch patch -> patch.fields();
          case Change.AsOf row -> row.fields();
          case Change.Add _ -> Fields.EMPTY;
          default -> null;
        };
    if (value == null) {
      return null;
    }
    return link == null ? new Target(change.id(), group.id()) : parentIn(value, group);
  }

  private static @Nullable Target parentIn(Fields value, GroupSpec linked) {
    Object named = value.get(requireNonNull(linked.link()).field());
    ItemId parent = named instanceof Fields.Marker ? null : Parents.namedBy(named, linked);
    return parent == null ? null : new Target(Parents.nameOf(parent), linked.id());
  }
}
