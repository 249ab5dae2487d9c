package io.freshet.testbed.faults.check;

import com.google.common.collect.Comparators;
import io.freshet.testbed.faults.check.Findings.Promise;
import io.freshet.testbed.faults.history.Change;
import io.freshet.testbed.faults.history.Event;
import io.freshet.testbed.faults.history.Group;
import io.freshet.testbed.faults.history.Lane;
import io.freshet.testbed.faults.history.Shown;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Judges the groups that staging numbers. Versions give their writes one order, so no search for a
 * linearization is needed: it is enough that each version has one write, that the write could make
 * it, and (in {@link StagingCheck}) that versions follow real time.
 */
final class NumberingCheck {
  private record Sent(Change change, long start) {}

  private final Map<Long, Sent> sent = new HashMap<>();
  private final Map<Lane, NavigableMap<Long, Sent>> makers = new LinkedHashMap<>();
  private final Map<Long, Long> versionOfAdd = new HashMap<>();
  private final Map<Long, Long> answeredAt = new HashMap<>();
  private final Findings findings;

  /**
   * @param writes in the order of their starts
   */
  NumberingCheck(List<Event.Write> writes, Findings findings) {
    this.findings = findings;
    for (Event.Write write : writes) {
      write.changes().stream()
          .filter(change -> !change.hasVersion())
          .forEach(change -> sent.putIfAbsent(change.serial(), new Sent(change, write.start())));
    }
    writes.forEach(write ->
        write.forEach((change, answer) -> {
          if (change.kind() == Change.Kind.AS_OF && answer.isAcknowledgement()) {
            answeredAt.merge(change.serial(), write.end(), Math::min);
          }
        }));
    writes.forEach(write -> write.forEach((change, answer) -> check(change, answer, write.end())));
  }

  private void check(Change change, Event.Answer answer, long end) {
    if (change.hasVersion()) {
      return;
    }
    if (answer.isApplied()) {
      made(change.lane(), answer.version(), change.serial(), end);
    } else if (change.kind() == Change.Kind.EXPECT && answer.outcome().equals("duplicate")) {
      made(change.lane(), change.version() + 1, change.serial(), end);
    } else if (answer.outcome().equals("conflict")) {
      if (answer.version() == change.version()) {
        findings.add(Promise.LINEARIZABLE, change + " conflicts with the version that it expected");
      }
      if (change.kind() == Change.Kind.AS_OF && !sharesFence(change, answer)) {
        findings.add(Promise.TRUE_ANSWERS, change + " conflicts, but with no row of its own fence");
      }
      made(change.lane(), answer.version(), answer.value(), end);
    }
  }

  /**
   * Whether the stored row has the same fence on the shard that answered. A fence that was asked
   * for after that row had been answered is a later one, also across a split.
   */
  private boolean sharesFence(Change row, Event.Answer conflict) {
    long rivalSerial = conflict.value();
    Sent rival = sent.get(rivalSerial);
    return rival != null
        && rival.change().kind() == Change.Kind.AS_OF
        && rivalSerial != row.serial()
        && answeredAt.getOrDefault(rivalSerial, Long.MAX_VALUE) >= row.fenceAskedAt()
        && agreeOn(conflict.shard(), row.fence(), rival.change().fence());
  }

  /** A fence from before a split does not name the new shard, and so says nothing. */
  private static boolean agreeOn(String shard, String fence, String other) {
    return Stream.of(fence, other)
            .flatMap(pairs -> Arrays.stream(pairs.split("_")))
            .filter(pair -> pair.startsWith(shard + "."))
            .distinct()
            .count()
        <= 1;
  }

  void check(Event.Read read, Shown shown) {
    long value = shown.fields(Group.REGISTER).path("value").asLong(0);
    made(shown.lane(Group.REGISTER), shown.version(Group.REGISTER), value, read.end());
  }

  /** Notes that, by the given time, this write had made this version. */
  private void made(Lane lane, long version, long serial, long time) {
    if (version == 0) {
      return;
    }
    boolean counter = lane.group() == Group.COUNTER;
    Sent write = sent.get(serial);
    String flaw = null;
    if (write == null || write.start() > time || !write.change().lane().equals(lane)) {
      flaw = "which nobody had sent";
    } else if (write.change().kind() == Change.Kind.EXPECT
        && write.change().version() != version - 1) {
      flaw = "which expected " + write.change().version();
    } else if (counter && versionOfAdd.computeIfAbsent(serial, _ -> version) != version) {
      flaw = "which also made " + versionOfAdd.get(serial);
    } else {
      Sent other = makers.computeIfAbsent(lane, _ -> new TreeMap<>()).putIfAbsent(version, write);
      flaw = other == null || other.equals(write) ? null : "and also by " + other.change();
    }
    if (flaw != null) {
      findings.add(
          counter ? Promise.EXACT_COUNTERS : Promise.LINEARIZABLE,
          "%s: version %d was made by #%d (seen at %s), %s"
              .formatted(lane, version, serial, Event.seconds(time), flaw));
    }
  }

  /** The Java client's serials rise with its calls. */
  void checkOrder() {
    makers.forEach((lane, versions) -> {
      List<Long> serials = versions.values().stream().map(it -> it.change().serial()).toList();
      if (lane.item().isCountedInOrder() && !Comparators.isInOrder(serials, Long::compare)) {
        findings.add(Promise.CLIENT_ORDER, lane + " took its adds in the order " + serials);
      }
    });
  }

  /** No as-of row may follow a live write that was first sent after the row's fence was taken. */
  void checkFences() {
    for (NavigableMap<Long, Sent> versions : makers.values()) {
      Sent latestLive = null;
      for (Sent write : versions.values()) {
        Change change = write.change();
        if (change.kind() != Change.Kind.AS_OF) {
          latestLive =
              latestLive == null || write.start() > latestLive.start() ? write : latestLive;
        } else if (latestLive != null && latestLive.start() > change.fenceAt()) {
          findings.add(
              Promise.BULK_LOSES,
              "%s, fenced at %s, replaced %s, sent at %s"
                  .formatted(
                      change,
                      Event.seconds(change.fenceAt()),
                      latestLive.change(),
                      Event.seconds(latestLive.start())));
        }
      }
    }
  }
}
