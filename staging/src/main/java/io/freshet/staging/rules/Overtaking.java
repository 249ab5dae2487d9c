package io.freshet.staging.rules;

import static java.util.Objects.requireNonNullElse;

import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Life;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.config.Schedule;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Which changes of a request may pass their item's earlier ones, when those are throttled. Only a
 * takedown or a delete may, and only where the resend of what it passed cannot undo it, or land on
 * another item than was meant. A change that names no life is for whichever item it meets, so it
 * keeps its order with one that may begin a life.
 *
 * @param <R> why a change waits
 */
public final class Overtaking<R> {
  private static final long SOON_MILLIS = 5000;

  private record Target(ItemId id, int group) {}

  /** The changes of a group that wait. */
  private record Waiting<R>(R why, boolean creates, boolean beginsLife, boolean namesNoLife) {
    Waiting<R> and(Waiting<R> next) {
      return new Waiting<>(
          why,
          creates || next.creates,
          beginsLife || next.beginsLife,
          namesNoLife || next.namesNoLife);
    }
  }

  private final Configuration configuration;
  private final long millis;
  private final Map<ItemId, Map<Integer, Waiting<R>>> waiting = new HashMap<>();

  private final List<? extends Change> changes;
  private final BitSet beginsLife = new BitSet();
  private final Map<Integer, R> refused = new HashMap<>();

  /** The changes that pass only for the sake of a later takedown, and why they would wait. */
  private final Map<Integer, R> takenAlong = new HashMap<>();

  private @Nullable BitSet urgent;

  /**
   * @param changes they are noted, and asked about, in this order
   * @param lives gives one that an id's row has reached; null if the row has yet to learn its life
   */
  public Overtaking(
      Configuration configuration,
      List<? extends Change> changes,
      Function<ItemId, @Nullable Life> lives,
      long millis) {
    this.configuration = configuration;
    this.millis = millis;
    this.changes = changes;
    Map<ItemId, Life> first = new HashMap<>();
    for (int place = 0; place < changes.size(); place++) {
      Change change = changes.get(place);
      Life named = lifeNamedBy(change, configuration.owner());
      if (named != null) {
        Life reached =
            first.computeIfAbsent(change.id(), id -> requireNonNullElse(lives.apply(id), named));
        beginsLife.set(place, named.isAfter(reached));
      }
    }
  }

  /**
   * Whether the change is a delete, or may hide its item within the time that a change has to be
   * served. A link or an input does not say by itself that it will, and nearly every write has one.
   */
  public static boolean isUrgent(Configuration configuration, Change change, long millis) {
    Schedule schedule = configuration.schedule();
    return isUrgent(configuration, change)
        || (schedule.reads(change.group())
            && mayState(
                change,
                value ->
                    schedule.excludes(change.group(), value, millis)
                        || schedule.excludes(change.group(), value, millis + SOON_MILLIS)));
  }

  /** Whether the change is a delete, or may state a value that {@code hide_when} lists. */
  static boolean isUrgent(Configuration configuration, Change change) {
    GroupSpec group = configuration.group(change.group());
    return change.deletes()
        || (group != null
            && group.hasHideWhen()
            && (change.unplaced() instanceof Change.Children some
                ? some.children().stream().anyMatch(child -> ChildRules.mayHide(group, child))
                : mayState(change, group::hides)));
  }

  private static boolean mayState(Change change, Predicate<Fields> hides) {
    return switch (change.unplaced()) {
      case Change.Announce _, Change.Withhold _ -> true;
      case Change.Valued valued -> hides.test(valued.fields());
      case Change.Expect expect -> hides.test(expect.fields());
      case Change.Patch patch -> hides.test(patch.fields());
      default -> false;
    };
  }

  public static boolean creates(Change change) {
    return switch (change.unplaced()) {
      case Change.Create _, Change.AnnounceCreation _ -> true;
      case Change.Replay replay -> creates(replay.change());
      default -> false;
    };
  }

  /** The life that the change begins, if its id has had only older ones; else null. */
  public static @Nullable Life lifeNamedBy(Change change, int owner) {
    return change.group() == owner ? change.life() : null;
  }

  /** Whether the change is a creation, or names a life above the one that its row has. */
  public boolean startsAnItem(int place) {
    return creates(changes.get(place)) || beginsLife.get(place);
  }

  /**
   * The places of the urgent changes, and of those that they must take along. A takedown takes the
   * earlier changes of its group, and a creation among these takes all earlier ones of its item. A
   * change that may begin a life takes those that name none, and the other way round.
   */
  public static BitSet urgentPlaces(
      Configuration configuration, List<? extends Change> changes, long millis) {
    BitSet places = new BitSet();
    Set<Target> takenDown = new HashSet<>();
    Set<ItemId> created = new HashSet<>();
    Set<ItemId> begun = new HashSet<>();
    Set<ItemId> unnamed = new HashSet<>();
    for (int place = changes.size() - 1; place >= 0; place--) {
      Change change = changes.get(place);
      Target target = new Target(change.id(), change.group());
      boolean mayBeginLife = lifeNamedBy(change, configuration.owner()) != null;
      if ((isUrgent(configuration, change, millis) && !isVersionedDelete(change))
          || (mayBeginLife && unnamed.contains(change.id()))
          || (change.life() == null && begun.contains(change.id()))) {
        takenDown.add(target);
      }
      if (isVersionedDelete(change)
          || takenDown.contains(target)
          || created.contains(change.id())) {
        places.set(place);
        if (creates(change)) {
          created.add(change.id());
        }
        if (change.life() == null) {
          unnamed.add(change.id());
        } else if (mayBeginLife && !change.deletes()) {
          begun.add(change.id());
        }
      }
    }
    return places;
  }

  /** The same for an atomic write, in which an urgent change takes along all of its item's. */
  public static BitSet urgentItems(
      Configuration configuration, List<? extends Change> changes, long millis) {
    Set<ItemId> items = new HashSet<>();
    changes.stream()
        .filter(change -> isUrgent(configuration, change, millis))
        .forEach(change -> items.add(change.id()));
    BitSet places = new BitSet();
    for (int place = 0; place < changes.size(); place++) {
      places.set(place, items.contains(changes.get(place).id()));
    }
    return places;
  }

  /** Notes that a change was refused. */
  public void waits(int place, R why) {
    Change change = changes.get(place);
    refused.put(place, why);
    waiting
        .computeIfAbsent(change.id(), _ -> new LinkedHashMap<>())
        .merge(
            change.group(),
            new Waiting<>(why, creates(change), beginsLife.get(place), change.life() == null),
            Waiting::and);
  }

  /** Why the change must wait for one that was refused; or null. */
  public @Nullable R heldBack(int place) {
    Change change = changes.get(place);
    Map<Integer, Waiting<R>> earlier = waiting.get(change.id());
    if (earlier == null) {
      return null;
    }
    R first = earlier.values().iterator().next().why();
    if (earlier.values().stream().anyMatch(passed -> mixesUpLives(place, passed))) {
      return first;
    }
    if (isVersionedDelete(change)) {
      return null;
    }
    if (!urgent().get(place) || creates(change)) {
      return first;
    }
    // Ahead of its creation, a takedown would meet the tombstone.
    Waiting<R> own = earlier.get(change.group());
    if (own != null && (own.creates() || !isOrderedByVersion(change.lifeless()))) {
      return own.why();
    }
    if (!isUrgent(configuration, change, millis)) {
      takenAlong.put(place, first);
    }
    return null;
  }

  /** Another group's {@code hide_when} may pass a life's start: its value stays for that life. */
  private boolean mixesUpLives(int place, Waiting<R> passed) {
    Change change = changes.get(place);
    return change.life() != null
        ? beginsLife.get(place) && !change.deletes() && passed.namesNoLife()
        : passed.beginsLife()
            && (change.group() == configuration.owner() || !isUrgent(configuration, change));
  }

  /** By place, at the end. A change whose takedown was refused is not taken along after all. */
  public Map<Integer, R> refusals() {
    if (!takenAlong.isEmpty()) {
      int[] going =
          IntStream.range(0, changes.size()).filter(place -> !refused.containsKey(place)).toArray();
      urgentPlaces(configuration, Arrays.stream(going).mapToObj(changes::get).toList(), millis)
          .stream()
          .forEach(at -> takenAlong.remove(going[at]));
      takenAlong.forEach(refused::putIfAbsent);
    }
    return refused;
  }

  private BitSet urgent() {
    urgent = urgent != null ? urgent : urgentPlaces(configuration, changes, millis);
    return urgent;
  }

  /** Any other delete must keep its place: a creation that it overtook might outlive it. */
  private static boolean isVersionedDelete(Change change) {
    return change.lifeless() instanceof Change.Delete;
  }

  private static boolean isOrderedByVersion(Change change) {
    return change instanceof Change.Put
        || change instanceof Change.Found
        || change instanceof Change.Announce;
  }
}
