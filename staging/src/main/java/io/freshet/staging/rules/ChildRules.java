package io.freshet.staging.rules;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElseGet;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Change.Children.Extent;
import io.freshet.model.Child;
import io.freshet.model.ChildList;
import io.freshet.model.ChildOrder;
import io.freshet.model.Fields;
import io.freshet.model.Marks;
import io.freshet.model.Outcome;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.config.FieldSpec;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.config.Names;
import io.freshet.model.json.FieldsReader;
import io.freshet.staging.rules.WriteRules.Decision;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.IntPredicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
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

  /** A serial number, a uuid, or the values of a row that has no key. */
  private static final Pattern MEANINGLESS_KEY =
      Pattern.compile("\\d+|\\p{XDigit}{8}-[\\p{XDigit}-]{27}|\\[\"[=\"].*");

  private final Step step;
  private final GroupSpec group;
  private final Cell cell;

  /** Whether two writes at one version are judged as those of a plain group are. */
  private final boolean judgesTies;

  // What the pass over the children has found so far.
  private @Nullable Version floor;
  private @Nullable Version owed;
  private @Nullable Version oldest;
  private boolean hasChildren;
  private boolean hasChanged;
  private boolean hasGrown;
  private boolean hasLost;
  private @Nullable String contested;

  public ChildRules(Step step, GroupSpec group) {
    this(step, group, step.row().cell(group.id()));
  }

  /**
   * @param cell what the change starts from, in place of the row's
   */
  public ChildRules(Step step, GroupSpec group, Cell cell) {
    this.step = step;
    this.group = group;
    this.cell = cell;
    judgesTies = step.edition().isSince06() && step.configuration().connectorOf(group) == null;
  }

  /**
   * The lowest version among a cell's children and debts, tombstones aside; null if it has none.
   */
  public static @Nullable Version oldestIn(Cell cell) {
    return cell.marks().streamed();
  }

  /** A connector's children have no lives, but belong to whichever item has their id. */
  static boolean areOfConnector(Step step, GroupSpec group, Change change) {
    return group.many()
        && step.configuration().connectorOf(group) != null
        && !(change instanceof Change.RestoreCell);
  }

  static boolean mayHide(GroupSpec group, Child child) {
    return child.state() == Child.State.OWED ? group.hasHideWhen() : group.hides(child.fields());
  }

  public Decision decide(Change change) {
    Version deletedAt = step.row().deletedAt();
    if (deletedAt != null
        && !new Tombstones(step).takesWrites(group)
        && !new Lives(step).isOfNextItem(cell)) {
      return Decision.unchanged(Outcome.DELETED, deletedAt);
    }
    Decision decision =
        switch (change.unplaced()) {
          case Change.Children children ->
              requireNonNullElseGet(
                  new ChildCorrections(step, group, cell).refusal(children), () -> write(children));
          case Change.Correct correct when judgesTies ->
              new ChildCorrections(step, group, cell).correct(correct);
          case Change.Correct _ ->
              Decision.invalid(
                  "children can be corrected only in a group that no source fills, and after `freshet upgrade finish`");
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

  Decision write(Change.Children change) {
    return write(change, null);
  }

  /** As {@link #write}, but it stores the cell even if the change adds nothing. */
  Decision rewrite(Change.Children change) {
    hasChanged = true;
    return write(change);
  }

  /**
   * @param announced the version at which all the children must be read again
   */
  private Decision write(Change.Children change, @Nullable Version announced) {
    Fields stored = step.valueOf(cell);
    if (step.edition().isSince06()) {
      hasChanged |= !ChildList.isInOrder(stored);
      stored = ChildList.inOrder(group, stored);
    }
    ChildList.Cursor old = new ChildList.Cursor(stored);
    ChildList.Builder out = new ChildList.Builder(group, old);
    Version bar = cell.version() == null ? cell.statedVersion() : old.header().floor();
    floor = bar;
    Pass pass = new Pass(change, old, out, bar, copiesToForget(stored));
    sortedByKey(change.children(), old.header().order()).forEach(pass::write);
    pass.keepUpTo(null);
    if (contested != null) {
      return new Decision(Outcome.CONFLICT, cell.sourceVersion(), null, List.of(), null, contested);
    }

    Version debt = old.header().debt();
    if (announced != null && announced.isAfter(Version.max(debt, bar)) && !announced.equals(owed)) {
      debt = announced;
    }
    ChildList.Ties ties = old.header().ties();
    if (judgesTies && change.extent() == Extent.ALL && pass.passesFloor(change.version())) {
      ties = ChildList.Ties.after(step.bulk());
      hasChanged |= ties != old.header().ties();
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
    Fields value =
        out.build(
            new ChildList.Header(
                floor, debt, old.header().order(), judgesTies ? ties : ChildList.Ties.NONE));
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

  private static Map<byte[], List<Child>> sortedByKey(List<Child> children, ChildOrder order) {
    Map<byte[], List<Child>> byKey = new TreeMap<>(order);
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
    private final Map<Integer, Map<Fields, Integer>> surplusByWidth = new HashMap<>();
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
      boolean isPassed =
          change.extent() != Extent.SOME
              && (change.version().isAfter(version)
                  || (change.version().equals(version) && takesOver()));
      if (old.state() != Child.State.REMOVED) {
        boolean goes =
            isPassed
                && !(change.extent() == Extent.ALL_FOUND
                    && (feedsATakedown
                        || namesBoundingParent()
                        || (group.hasHideWhen() && mayHide(group, old.child()) && !isReloaded())));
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

    /** The stream wins a tie with a bulk row. */
    private boolean takesOver() {
      return old.isBulk() && !step.bulk();
    }

    /**
     * Whether its key says nothing, and as many children with all its values have rows as have lost
     * theirs.
     */
    private boolean isReloaded() {
      Child child = old.child();
      int width = old.knownWidth();
      return step.edition().isSince06()
          && child.state() == Child.State.LIVE
          && MEANINGLESS_KEY.matcher(child.key()).matches()
          && surplusByWidth
                  .computeIfAbsent(width, this::surplus)
                  .getOrDefault(valuesOf(child, width), -1)
              >= 0;
    }

    /** By their values, the children that have rows, less those that have none. */
    private Map<Fields, Integer> surplus(int width) {
      Map<String, Child> newest = new HashMap<>();
      Stream.concat(ChildList.read(step.valueOf(cell)).stream(), change.children().stream())
          .forEach(child ->
              newest.merge(
                  child.key(), child, BinaryOperator.maxBy(Comparator.comparing(Child::version))));
      Map<Fields, Integer> surplus = new HashMap<>();
      for (Child child : newest.values()) {
        if (child.state() == Child.State.LIVE) {
          surplus.merge(
              valuesOf(child, width),
              change.version().isAfter(child.version()) ? -1 : 1,
              Integer::sum);
        }
      }
      return surplus;
    }

    private Fields valuesOf(Child child, int width) {
      return FieldEdits.only(
          child.fields(),
          group.fields().stream()
              .map(FieldSpec::id)
              .filter(id -> id < width)
              .collect(Collectors.toSet()));
    }

    /** Whether a child that has no entry applies at this version. */
    boolean passesFloor(Version version) {
      return version.isAfter(bar)
          || (version.equals(bar) && old.header().ties().admit(step.bulk()));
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
        add(child, isStored && child.version().equals(old.version()));
        hasMore = isStored ? old.next() : hasMore;
      }
    }

    /**
     * One that fills a field keeps its width, so that a resend of its first write is no conflict.
     */
    private void add(Child child, boolean isTie) {
      if (!judgesTies) {
        out.add(child);
      } else if (isTie && !takesOver()) {
        out.add(child, old.isBulk(), old.knownWidth());
      } else {
        out.add(child, step.bulk(), step.knownToSender(cell).width());
      }
    }

    private boolean replaces(Child next, @Nullable Child stored) {
      if (stored == null || !next.version().equals(stored.version())) {
        boolean isNewer =
            stored == null ? passesFloor(next.version()) : next.version().isAfter(stored.version());
        hasLost |= !isNewer;
        return isNewer;
      }
      if (stored.state() == Child.State.OWED) {
        return next.state() != Child.State.OWED && !next.isPartial();
      }
      // A connector may read a row twice at one version. Its log then has a higher one.
      return step.configuration().connectorOf(group) == null && winsTie(next, stored);
    }

    /** Two at one version may differ only in fields that the sender of one did not know. */
    private boolean winsTie(Child next, Child stored) {
      if (judgesTies && takesOver()) {
        return true;
      }
      boolean losesToStream = judgesTies && step.bulk() && !old.isBulk();
      hasLost |= losesToStream;
      if (onlyAdds(
          next,
          stored,
          id -> judgesTies && (id >= old.knownWidth() || step.knownToSender(cell).lacks(id)))) {
        return false;
      }
      if (judgesTies && onlyAdds(stored, next, id -> id >= old.knownWidth())) {
        return true;
      }
      if (!losesToStream) {
        contested =
            "child %s is stored at version %s with other content"
                .formatted(Names.quote(next.key()), next.version());
      }
      return false;
    }

    private boolean onlyAdds(Child lesser, Child greater, IntPredicate isOpen) {
      return lesser.state() == greater.state()
          && group.fields().stream()
              .map(FieldSpec::id)
              .allMatch(id ->
                  Objects.equals(lesser.fields().get(id), greater.fields().get(id))
                      || (lesser.fields().get(id) == null && isOpen.test(id)));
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
