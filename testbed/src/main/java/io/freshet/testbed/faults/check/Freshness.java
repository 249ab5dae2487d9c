package io.freshet.testbed.faults.check;

import io.freshet.testbed.faults.history.Change;
import io.freshet.testbed.faults.history.Event;
import io.freshet.testbed.faults.history.Group;
import io.freshet.testbed.faults.history.Item;
import io.freshet.testbed.faults.history.Lane;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The time from each acknowledgement to the end of the first query that reflects it. That is an
 * upper bound: it includes the gap between two queries, and any time in which queries fail.
 */
final class Freshness {
  record Delay(long nanos, Lane lane, long position, long acknowledgedAt) {
    @Override
    public String toString() {
      return "%s, %s, acknowledged at %s, took %s"
          .formatted(
              lane, lane.describe(position), Event.seconds(acknowledgedAt), Event.seconds(nanos));
    }
  }

  /** For each lane, when a position or a higher one was first reflected. Both rise together. */
  private final Map<Lane, NavigableMap<Long, Long>> firstSeen = new HashMap<>();

  void reflected(Lane lane, long position, long time) {
    if (position == 0 || !lane.item().isWatched()) {
      return;
    }
    NavigableMap<Long, Long> seen = firstSeen.computeIfAbsent(lane, _ -> new TreeMap<>());
    Map.Entry<Long, Long> higher = seen.ceilingEntry(position);
    if (higher == null || higher.getValue() > time) {
      seen.put(position, time);
      for (var lower = seen.lowerEntry(position);
          lower != null && lower.getValue() >= time;
          lower = seen.lowerEntry(position)) {
        seen.remove(lower.getKey());
      }
    }
  }

  /**
   * The delays of the watched changes acknowledged in a span, the shortest first. One that was
   * never reflected counts until the span's end.
   */
  List<Delay> delays(List<Event.Write> writes, long from, long until) {
    List<Delay> delays = new ArrayList<>();
    for (Event.Write write : writes) {
      write.forEach((change, answer) -> {
        if (!answer.isApplied()
            && !answer.outcome().equals("duplicate")
            && !answer.equals(Event.Answer.COMMITTED)) {
          return;
        }
        long position = change.hasVersion() ? change.goal() : change.staged(answer);
        for (Lane lane : write.end() < from ? List.<Lane>of() : watchedLanes(change)) {
          Map.Entry<Long, Long> seen =
              firstSeen.getOrDefault(lane, Collections.emptyNavigableMap()).ceilingEntry(position);
          long nanos = Math.max(0, (seen == null ? until : seen.getValue()) - write.end());
          delays.add(new Delay(nanos, lane, position, write.end()));
        }
      });
    }
    delays.sort(Comparator.comparingLong(Delay::nanos));
    return delays;
  }

  private static List<Lane> watchedLanes(Change change) {
    Item item = change.item();
    return switch (item.pool()) {
      case PLAIN, DOOMED, MODERATED -> List.of(change.lane());
      case STITCHED ->
          change.group() == Group.STORY
              ? List.of(
                  change.lane(), new Lane(item, Group.TOKENS), new Lane(item, Group.EMBEDDING))
              : List.of(change.lane());
      case CREATOR ->
          Item.Pool.FOLLOWING.items(item.run()).stream()
              .filter(follower -> item.equals(follower.creator(0)))
              .map(follower -> new Lane(follower, Group.CREATOR, item))
              .toList();
      default -> List.of();
    };
  }
}
