package io.freshet.testbed.faults.check;

import io.freshet.testbed.faults.history.Change;
import io.freshet.testbed.faults.history.Event;
import io.freshet.testbed.faults.history.Group;
import io.freshet.testbed.faults.history.Item;
import io.freshet.testbed.faults.history.Lane;
import io.freshet.testbed.faults.history.Shown;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What was sent by when, and what was acknowledged in the end. */
public final class Ledger {
  private final Map<Lane, NavigableMap<Long, Long>> sent = new HashMap<>();
  private final Map<Lane, Long> acknowledged = new LinkedHashMap<>();

  /** How many of a counter's adds the Java client gave up on. Each may have landed, once. */
  private final Map<Lane, Integer> addsInDoubt = new HashMap<>();

  private record Rival(Change.Kind kind, Lane lane, long version) {}

  private final Map<Rival, Long> firstSent = new HashMap<>();

  /**
   * @param writes in the order of their starts
   */
  public Ledger(List<Event.Write> writes) {
    Set<Long> addsSent = new HashSet<>();
    Set<Long> addsAcknowledged = new HashSet<>();
    for (Event.Write write : writes) {
      write.forEach((change, answer) -> {
        Lane lane = change.lane();
        if (change.kind() == Change.Kind.PUT || change.kind() == Change.Kind.BULK) {
          firstSent.putIfAbsent(new Rival(change.kind(), lane, change.version()), write.start());
        }
        long before = ceiling(lane, write.start());
        long goal = change.hasVersion() ? change.goal() : before;
        if (change.kind() == Change.Kind.ADD && addsSent.add(change.serial())) {
          goal = Lane.settled(Lane.version(before) + 1);
        }
        if (goal > before) {
          sent.computeIfAbsent(lane, _ -> new TreeMap<>()).put(write.start(), goal);
        }
        if (!answer.isAcknowledgement()) {
          boolean neverResent = write.node() == Event.Write.ANY_NODE;
          if (change.kind() == Change.Kind.ADD && neverResent && answer.needsResend()) {
            addsInDoubt.merge(lane, 1, Integer::sum);
          }
          return;
        }
        // Counters are counted here, and not taken from the versions that the cluster names.
        if (change.kind() != Change.Kind.ADD) {
          acknowledged.merge(lane, change.hasVersion() ? goal : change.staged(answer), Math::max);
        } else if (addsAcknowledged.add(change.serial())) {
          acknowledged.put(lane, Lane.settled(Lane.version(acknowledged(lane)) + 1));
        }
      });
    }
  }

  /** The highest position that anyone had asked for by then. Registers have no such bound. */
  long ceiling(Lane lane, long time) {
    if (lane.group() == Group.REGISTER) {
      return Long.MAX_VALUE;
    }
    Map.Entry<Long, Long> latest =
        sent.getOrDefault(lane.source(), Collections.emptyNavigableMap()).floorEntry(time);
    return latest == null ? 0 : latest.getValue();
  }

  /** Whether both a stream and a bulk job had sent this version by then. */
  boolean hasTie(Lane lane, long version, long time) {
    return Stream.of(Change.Kind.PUT, Change.Kind.BULK)
        .map(kind -> firstSent.getOrDefault(new Rival(kind, lane, version), Long.MAX_VALUE))
        .allMatch(sentAt -> sentAt <= time);
  }

  /** Whether a group is shown as after a tie that there cannot have been. */
  boolean lacksTie(Shown shown, Group group, long time) {
    long tied = shown.cell(group).path("version").path(0).asLong(0);
    return shown.followsATie(group) && !hasTie(shown.lane(Group.CATALOG), tied, time);
  }

  public long acknowledged(Lane lane) {
    return acknowledged.getOrDefault(lane.source(), 0L);
  }

  /** A row that was inserted and deleted while nobody read the log leaves no trace. */
  public boolean isFinal(Lane lane, long position) {
    boolean emptied =
        lane.group() == Group.TABLE && acknowledged(lane) == Lane.settled(Group.EMPTIED);
    return position == acknowledged(lane)
        || (emptied && position == 0)
        || isReachedInDoubt(lane, position);
  }

  /** Whether a counter is here if some of the adds that were given up have landed. */
  boolean isReachedInDoubt(Lane lane, long position) {
    long certain = Lane.version(acknowledged(lane));
    return IntStream.rangeClosed(1, addsInDoubt.getOrDefault(lane, 0))
        .anyMatch(landed -> position == Lane.settled(certain + landed));
  }

  /** Whether queries must show the item in the end. */
  boolean isVisible(Item item) {
    long catalog = acknowledged(new Lane(item, Group.CATALOG));
    if (catalog == 0 || catalog == Lane.DELETED) {
      return false;
    }
    Lane creator = new Lane(item, Group.CREATOR, item.creator(Lane.version(catalog)));
    return Stream.of(creator, new Lane(item, Group.MODERATION))
        .map(this::acknowledged)
        .noneMatch(position -> position > 0 && Group.hides(Lane.version(position)));
  }

  Set<Lane> lanes() {
    return acknowledged.keySet();
  }

  public List<Item> items() {
    return acknowledged.keySet().stream().map(Lane::item).distinct().toList();
  }
}
