package io.freshet.staging.rules;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Change.Children.Extent;
import io.freshet.model.Child;
import io.freshet.model.ChildList;
import io.freshet.model.Fields;
import io.freshet.model.Marks;
import io.freshet.model.Outcome;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.config.Names;
import io.freshet.model.json.FieldsReader;
import io.freshet.staging.rules.WriteRules.Decision;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One change of a group that holds an item's children. Each child is ordered by its own version, so
 * whole values and removals commute. The group is at the highest version that it has heard of, and
 * is served at a further part if a lower one changes it.
 *
 * <p>The group is owed while a child is, or while all must be read again. Unlike any other debt,
 * that may be below the group's version.
 */
public final class ChildRules {
  /** Only a connector's late copy could need an older one, where each child has its own row. */
  private static final int MOST_COPIED_TOMBSTONES = 4096;

  private final Step step;
  private final GroupSpec group;
  private final Cell cell;

  // What the pass over the children has found so far.
  private @Nullable Version floor;
  private @Nullable Version owed;
  private @Nullable Version oldest;
  private boolean hasChildren;
  private boolean hasChanged;
  private boolean hasGrown;
  private boolean hasLost;
  private @Nullable String contested;

  ChildRules(Step step, GroupSpec group) {
    this.step = step;
    this.group = group;
    this.cell = step.row().cell(group.id());
  }

  /**
   * The lowest version among a cell's children and debts, tombstones aside; null if it has none.
   */
  public static @Nullable Version oldestIn(Cell cell) {
    return cell.marks().streamed();
  }

  static boolean mayHide(GroupSpec group, Child child) {
    return child.state() == Child.State.OWED ? group.hasHideWhen() : group.hides(child.fields());
  }

  Decision decide(Change change) {
    Version deletedAt = step.row().deletedAt();
    if (deletedAt != null
        && !new Tombstones(step).takesWrites(group)
        && !new Lives(step).isOfNextItem(cell)) {
      return Decision.unchanged(Outcome.DELETED, deletedAt);
    }
    Decision decision =
        switch (change.unplaced()) {
          case Change.Children children -> write(children, null);
          case Change.Announce(var id, _, Version version) ->
              write(
                  new Change.Children(id, group.id(), version, List.of(), Extent.SOME, null),
                  version);
          default ->
              Decision.invalid("group '" + group.name() + "' holds children, so write those");
        };
    Row row = decision.row();
    if (deletedAt == null || decision.outcome().isFailure()) {
      return decision;
    }
    return row == null
        ? Decision.unchanged(Outcome.DELETED, deletedAt)
        : step.changed(Outcome.DELETED, deletedAt, row);
  }

  /**
   * @param announced the version at which all the children must be read again
   */
  private Decision write(Change.Children change, @Nullable Version announced) {
    Fields stored = step.valueOf(cell);
    ChildList.Cursor old = new ChildList.Cursor(stored);
    ChildList.Builder out = new ChildList.Builder(group, old);
    Version bar = cell.version() == null ? cell.statedVersion() : old.header().floor();
    floor = bar;
    Pass pass = new Pass(change, old, out, bar, copiesToForget(stored));
    sortedByKey(change.children()).forEach(pass::write);
    pass.keepUpTo(null);
    if (contested != null) {
      return new Decision(Outcome.CONFLICT, cell.sourceVersion(), null, List.of(), null, contested);
    }

    Version debt = old.header().debt();
    if (announced != null && announced.isAfter(Version.max(debt, bar)) && !announced.equals(owed)) {
      debt = announced;
    }
    if (change.extent() != Extent.SOME) {
      debt = debt != null && debt.isAfter(change.version()) ? debt : null;
      hasChanged |= change.extent() == Extent.ALL && change.version().isAfter(bar);
      hasLost |= bar != null && bar.isAfter(change.version());
      floor = Version.max(floor, change.version());
    }
    if (!hasChanged && Objects.equals(debt, old.header().debt())) {
      Outcome outcome = hasLost || announced != null ? Outcome.SUPERSEDED : Outcome.DUPLICATE;
      return Decision.unchanged(outcome, cell.statedVersion());
    }
    if (debt != null) {
      note(debt, Child.State.OWED);
    }
    Fields value = out.build(new ChildList.Header(floor, debt));
    return store(change, hasGrown ? withinLimit(value, stored) : value);
  }

  private static Fields withinLimit(Fields value, Fields stored) {
    return value.bytes().length > stored.bytes().length ? FieldsReader.withinLimit(value) : value;
  }

  private Decision store(Change.Children change, Fields value) {
    Version highest = requireNonNull(Version.max(cell.statedVersion(), change.version()));
    Marks marks = cell.marks().lasting().withGone(!hasChildren).withStreamed(oldest, false);
    return step.store(new SourceRules(step, cell).valued(highest, value, owed, false, 0, marks));
  }

  private static Map<byte[], List<Child>> sortedByKey(List<Child> children) {
    Map<byte[], List<Child>> byKey = new TreeMap<>(ChildList::compareKeys);
    for (Child child : children) {
      byKey.computeIfAbsent(child.key().getBytes(UTF_8), _ -> new ArrayList<>(1)).add(child);
    }
    return byKey;
  }

  /** The version up to which tombstones go without raising the floor; null if none do. */
  private @Nullable Version copiesToForget(Fields stored) {
    if (stored.bytes().length < MOST_COPIED_TOMBSTONES
        || !"kafka".equals(step.configuration().connectorOf(group))) {
      return null;
    }
    List<Version> removals = new ArrayList<>();
    for (ChildList.Cursor child = new ChildList.Cursor(stored); child.next(); ) {
      if (child.state() == Child.State.REMOVED) {
        removals.add(child.version());
      }
    }
    if (removals.size() <= MOST_COPIED_TOMBSTONES) {
      return null;
    }
    Collections.sort(removals);
    return removals.get(removals.size() - MOST_COPIED_TOMBSTONES / 2);
  }

  private void note(Version version, Child.State state) {
    if (state != Child.State.REMOVED) {
      oldest = oldest == null || oldest.isAfter(version) ? version : oldest;
      owed = state == Child.State.OWED ? Version.max(owed, version) : owed;
      hasChildren |= state == Child.State.LIVE;
    }
  }

  /** Merges the change's children into the stored ones, in the order of their keys. */
  private final class Pass {
    private final Change.Children change;
    private final ChildList.Cursor old;
    private final ChildList.Builder out;
    private final @Nullable Version bar;
    private final @Nullable Version forgotten;
    private final boolean feedsATakedown;
    private final Set<Integer> linksToBounds;
    private boolean hasMore;

    Pass(
        Change.Children change,
        ChildList.Cursor old,
        ChildList.Builder out,
        @Nullable Version bar,
        @Nullable Version forgotten) {
      this.change = change;
      this.old = old;
      this.out = out;
      this.bar = bar;
      this.forgotten = forgotten;
      feedsATakedown =
          change.extent() == Extent.ALL_FOUND
              && !Hiding.inputs(step.configuration(), step.row(), group, step::valueOf).isEmpty();
      linksToBounds =
          change.extent() == Extent.ALL_FOUND ? Hiding.linksToBounds(step, group) : Set.of();
      hasMore = old.next();
    }

    /** Passes the stored children below a key, or with null all that are left. */
    void keepUpTo(byte @Nullable [] key) {
      for (; hasMore && (key == null || old.compareKey(key) < 0); hasMore = old.next()) {
        if (stays()) {
          note(old.version(), old.state());
          out.copy();
        }
      }
    }

    private boolean stays() {
      Version version = old.version();
      boolean isPassed = change.extent() != Extent.SOME && change.version().isAfter(version);
      if (old.state() != Child.State.REMOVED) {
        boolean goes =
            isPassed
                && !(change.extent() == Extent.ALL_FOUND
                    && (feedsATakedown
                        || namesBoundingParent()
                        || (group.hasHideWhen() && mayHide(group, old.child()))));
        hasChanged |= goes;
        return !goes;
      }
      // The answer to a debt is older than the tombstones that came while it was read.
      if (cell.owed() == null && change.settled() != null && !version.isAfter(change.settled())) {
        floor = Version.max(floor, version);
        return false;
      }
      return !isPassed && version.isAfter(forgotten);
    }

    private boolean namesBoundingParent() {
      return linksToBounds.stream()
          .anyMatch(link ->
              step.valueOf(cell).get(link) instanceof List<?> names
                  && !names.isEmpty()
                  && names.getFirst().equals(old.get(link)));
    }

    void write(byte[] key, List<Child> writes) {
      keepUpTo(key);
      boolean isStored = hasMore && old.compareKey(key) == 0;
      Child child = isStored ? old.child() : null;
      boolean isWritten = false;
      for (Child next : writes) {
        if (replaces(next, child)) {
          child = filled(next, child);
          isWritten = true;
        }
      }
      // One that nothing has replaced is passed with those before the next key.
      if (isWritten) {
        hasChanged = true;
        hasGrown |= requireNonNull(child).state() == Child.State.LIVE;
        note(child.version(), child.state());
        out.add(child);
        hasMore = isStored ? old.next() : hasMore;
      }
    }

    private boolean replaces(Child next, @Nullable Child stored) {
      if (stored == null || !next.version().equals(stored.version())) {
        boolean isNewer = next.version().isAfter(stored == null ? bar : stored.version());
        hasLost |= !isNewer;
        return isNewer;
      }
      if (stored.state() == Child.State.OWED) {
        return next.state() != Child.State.OWED && !next.isPartial();
      }
      // A connector may read a row twice at one version. Its log then has a higher one.
      if (step.configuration().connectorOf(group) == null && !isAlike(next, stored)) {
        contested =
            "child %s is stored at version %s with other content"
                .formatted(Names.quote(next.key()), next.version());
      }
      return false;
    }

    private boolean isAlike(Child one, Child other) {
      return one.state() == other.state()
          && group.fields().stream()
              .allMatch(field ->
                  Objects.equals(one.fields().get(field.id()), other.fields().get(field.id())));
    }

    private static Child filled(Child next, @Nullable Child stored) {
      if (!next.isPartial()) {
        return next;
      }
      return stored == null || stored.state() != Child.State.LIVE
          ? Child.owed(next.key(), next.version())
          : Child.live(
              next.key(), next.version(), FieldEdits.amend(stored.fields(), next.fields()));
    }
  }
}
