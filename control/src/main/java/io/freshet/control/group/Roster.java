package io.freshet.control.group;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import io.freshet.control.layout.Layout;
import io.freshet.control.layout.Observations;
import io.freshet.control.layout.Speeds;
import io.freshet.control.wire.Delta;
import io.freshet.control.wire.GroupMembers;
import io.freshet.control.wire.Heartbeat;
import io.freshet.control.wire.Member;
import io.freshet.model.FirstReadGaps;
import io.freshet.model.Gap;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.ZonedBounds;
import io.freshet.runtime.level.Release;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What one leader has heard from the nodes, and so which are alive.
 *
 * <p>Time is counted in the leader's own ticks, not read from a clock. A leader that was paused or
 * starved has therefore seen no silence, and takes nobody for dead on waking.
 */
final class Roster {
  static final Duration TICK = Duration.ofMillis(100);
  private static final int MISSED_BEATS = 3;
  private static final long SLACK_TICKS = ticks(Duration.ofMillis(400));
  private static final long ELECTION_TICKS = ticks(Duration.ofMillis(500));
  private static final long STEADY_TICKS = ticks(Duration.ofSeconds(5));
  private static final long FALSE_ALARM_TICKS = ticks(Duration.ofSeconds(1));
  private static final long LENIENT_TICKS = ticks(Duration.ofSeconds(30));
  private static final long USAGE_TICKS = ticks(Duration.ofSeconds(10));
  private static final int GRACES_UNTIL_FORGOTTEN = 10;
  private static final int MOST_CALLS = 8;

  private static final class Contact {
    @Nullable Heartbeat last;

    /** The deputy that brought it, if any. */
    @Nullable Contact via;

    long heardAt;
    long aliveSince;
    long lenientUntil;
    boolean alive;
  }

  private final NavigableMap<String, Contact> contacts = new TreeMap<>();
  private final Growth growth = new Growth();
  private final SlowNodes slowNodes;
  private boolean usageChanged;
  private long now;
  private long patience;
  private String lastCalled = "";

  /** Every node starts as the layout has it, and with its full time to be heard. */
  Roster(Layout layout) {
    slowNodes = new SlowNodes(layout.members().values());
    layout.members().forEach((node, member) -> contact(node).alive = member.getAlive());
    layout.controllers().getWantedList().forEach(this::contact);
    setPatience(layout);
    if (!Deputies.of(layout).isEmpty()) {
      Contact unknownDeputy = new Contact();
      contacts.forEach((node, contact) ->
          contact.via = Deputies.goesDirect(layout, node) ? null : unknownDeputy);
    }
  }

  /**
   * Counts the time that nodes were absent under earlier leaders, or frequent elections would put
   * off their replacement for ever. Each is still given some time to be heard by this one.
   */
  void resumeWaits(Layout layout, Function<String, Duration> absence) {
    long longest = Math.max(0, grace(layout) - 2 * patience);
    contacts.forEach((node, contact) -> {
      if (!contact.alive) {
        contact.heardAt = now - Math.min(longest, ticks(absence.apply(node)));
      }
    });
  }

  /** The leader before this one was silent for an election's timeout already, or else it left. */
  void suspect(String formerLeader) {
    contact(formerLeader).heardAt = now - ELECTION_TICKS;
  }

  /**
   * Notes a heartbeat, and says whether it brings anything new.
   *
   * @param sender the node itself, or its deputy
   */
  boolean heard(String sender, Heartbeat beat) {
    String node = beat.getSelf().getAddress();
    Contact contact = contact(node);
    Heartbeat before = contact.last;
    if (before != null
        && before.getIncarnation() == beat.getIncarnation()
        && before.getNumber() > beat.getNumber()) {
      return false;
    }
    contact.via = sender.equals(node) ? null : contact(sender);
    boolean wasAlive = contact.alive;
    if (!wasAlive) {
      contact.aliveSince = now;
      long silence = now - contact.heardAt;
      if (before != null && silence >= patience && silence < patience + FALSE_ALARM_TICKS) {
        // It was only slow, and may be so again.
        contact.lenientUntil = now + LENIENT_TICKS;
      }
    }
    contact.last = beat;
    contact.heardAt = now;
    contact.alive = !beat.getLeaving();
    growth.heard(beat.getItemsByLedShardMap());
    usageChanged |= before == null || !beat.getUsage().equals(before.getUsage());
    return contact.alive != wasAlive || before == null || !newsIn(beat).equals(newsIn(before));
  }

  private static Heartbeat newsIn(Heartbeat beat) {
    Heartbeat.Builder news =
        beat.toBuilder().clearNumber().clearUsage().clearItemsByLedShard().clearCondition();
    beat.getCollectionsMap().forEach((number, own) -> news.putCollections(number, newsIn(own)));
    return news.build();
  }

  /**
   * Lets a tick pass, and says whether a plan is due: a node became dead, steady, lost or due to be
   * forgotten, a mark of slowness has changed, or the data has changed in size.
   */
  boolean tick(Layout layout) {
    now++;
    setPatience(layout);
    long grace = grace(layout);
    boolean changed = growth.tick();
    if (slowNodes.isDue(TICK.multipliedBy(now), contacts.size())) {
      changed |= judgeSpeeds();
    }
    if (now % USAGE_TICKS == 0) {
      changed |= usageChanged;
      usageChanged = false;
    }
    for (Contact contact : contacts.values()) {
      long limit = now < contact.lenientUntil || lostItsDeputy(contact) ? 2 * patience : patience;
      if (contact.alive && now - contact.heardAt > limit) {
        contact.alive = false;
        changed = true;
      }
      long silence = now - contact.heardAt;
      changed |=
          contact.alive
              ? now - contact.aliveSince == STEADY_TICKS
              : silence == grace || silence == GRACES_UNTIL_FORGOTTEN * grace + 1;
    }
    return changed;
  }

  private boolean judgeSpeeds() {
    return slowNodes.judge(TICK.multipliedBy(now), heartbeats().values());
  }

  /** Such a node needs time to find another. */
  private boolean lostItsDeputy(Contact contact) {
    return contact.via != null && (!contact.via.alive || hasMissedBeats(contact.via));
  }

  private boolean hasMissedBeats(Contact contact) {
    return contact.last == null || now - contact.heardAt > patience / 2;
  }

  /**
   * The nodes to call now, since they have missed beats and may not know who leads. Each call may
   * open a connection, so those of a large fleet take turns.
   *
   * @param seeds never wait for a turn: uncalled, a wiped one might found a cluster of its own
   */
  List<String> nextToCall(Layout layout, Collection<String> seeds) {
    List<String> called = new ArrayList<>();
    List<String> waiting = new ArrayList<>();
    Iterables.concat(
            contacts.tailMap(lastCalled, false).entrySet(),
            contacts.headMap(lastCalled, true).entrySet())
        .forEach(entry -> {
          String node = entry.getKey();
          Contact contact = entry.getValue();
          if (!hasMissedBeats(contact)) {
            return;
          }
          if (contacts.size() <= Protocol.MOST_DIRECT_NODES
              || seeds.contains(node)
              || Deputies.goesDirect(layout, node)) {
            called.add(node);
          } else if (contact.via == null || now - contact.heardAt > patience) {
            waiting.add(node);
          }
        });
    // Those that still count as alive go first, since a call may keep them so.
    waiting.sort(Comparator.comparing(node -> !contact(node).alive));
    for (String node : Iterables.limit(waiting, MOST_CALLS)) {
      called.add(node);
      lastCalled = node;
    }
    return called;
  }

  /** The live nodes that get their deltas from the leader, and not from a deputy. */
  List<String> direct() {
    return nodesWhere(contact -> contact.alive && contact.via == null);
  }

  /** The lowest layout version that a live node is known to hold. */
  long oldestVersion() {
    return contacts.values().stream()
        .filter(contact -> contact.alive)
        .mapToLong(contact -> contact.last == null ? 0 : contact.last.getVersion())
        .min()
        .orElse(0);
  }

  /** How the layout's members differ from what has been heard. */
  Delta news(Layout layout) {
    Delta.Builder news = layout.change();
    if (layout.shards().isEmpty()) {
      judgeSpeeds(); // The first placement cannot wait for the next period.
    }
    List<Member> members = new ArrayList<>();
    contacts.forEach((node, contact) -> {
      Member known = layout.members().get(node);
      Member described = contact.last == null ? known : contact.last.getSelf();
      if (described == null || (known == null && !contact.alive)) {
        return;
      }
      Member.Builder next =
          described.toBuilder().setAlive(contact.alive).setDraining(layout.isDrained(node));
      if (known != null) {
        next.setSpeed(Speeds.settle(known.getSpeed(), next.getSpeed()));
      }
      members.add(next.setSlow(slowNodes.isSlow(node)).build());
      if (layout.configuration().isEmpty()
          && contact.last != null
          && !contact.last.getFirstConfiguration().isEmpty()) {
        ByteString first = contact.last.getFirstConfiguration();
        Configuration decoded = Configuration.decode(first);
        // A new cluster gets its level only with its shards.
        boolean mayNote = layout.shards().isEmpty() || layout.level() >= Release.LEVEL_07;
        news.setConfiguration(mayNote ? ZonedBounds.notedIn(decoded, null).encode() : first)
            .setGaps(Gap.encode(FirstReadGaps.atFounding(decoded)));
      }
    });
    Set<String> deputies =
        Deputies.appoint(layout, members, node -> !hasMissedBeats(contact(node)));
    members.stream()
        .map(member -> member.toBuilder().setDeputy(deputies.contains(member.getAddress())).build())
        .filter(member -> !member.equals(layout.members().get(member.getAddress())))
        .forEach(news::addMembers);
    news.addAllForgotten(forgettable(layout));
    return layout
        .retire(news, news.getMembersList().stream().map(Member::getAddress).toList())
        .build();
  }

  /** Dead members that hold nothing, and were drained or have been away for very long. */
  private Set<String> forgettable(Layout layout) {
    long limit = GRACES_UNTIL_FORGOTTEN * grace(layout);
    Set<String> nodes = new TreeSet<>();
    layout
        .members()
        .forEach((node, member) -> {
          Contact contact = contact(node);
          boolean dead = !contact.alive && !member.getAlive();
          if (dead && (member.getDraining() || now - contact.heardAt > limit)) {
            nodes.add(node);
          }
        });
    if (!nodes.isEmpty()) {
      layout.allCopies().map(Layout::holders).flatMap(List::stream).forEach(nodes::remove);
      layout.allShards().forEach(shard -> shard.getAssemblersList().forEach(nodes::remove));
    }
    return nodes;
  }

  void forget(List<String> nodes) {
    nodes.stream().filter(node -> !contact(node).alive).forEach(contacts::remove);
  }

  /** The last one of each live node. */
  Map<String, Heartbeat> heartbeats() {
    Map<String, Heartbeat> beats = new HashMap<>();
    contacts.forEach((node, contact) -> {
      if (contact.alive && contact.last != null) {
        beats.put(node, contact.last);
      }
    });
    return beats;
  }

  Observations observations(Layout layout, GroupMembers controllers) {
    long grace = grace(layout);
    return new Observations(
        heartbeats(),
        controllers,
        Set.copyOf(
            nodesWhere(
                node -> node.alive && !isFailing(node) && now - node.aliveSince >= STEADY_TICKS)),
        Set.copyOf(nodesWhere(node -> node.alive ? isFailing(node) : now - node.heardAt >= grace)),
        List.of(),
        Map.of(),
        growth.isCalm());
  }

  private static boolean isFailing(Contact contact) {
    return contact.last != null && contact.last.getSelf().getFailing();
  }

  private List<String> nodesWhere(Predicate<Contact> test) {
    return contacts.entrySet().stream()
        .filter(entry -> test.test(entry.getValue()))
        .map(Map.Entry::getKey)
        .toList();
  }

  private Contact contact(String node) {
    return contacts.computeIfAbsent(node, _ -> new Contact());
  }

  private void setPatience(Layout layout) {
    Duration period = Protocol.heartbeatPeriod(layout.members().size());
    patience = ticks(period.multipliedBy(MISSED_BEATS)) + SLACK_TICKS;
  }

  private static long grace(Layout layout) {
    return ticks(Duration.ofMillis(layout.policy().getReplaceAfterMillis()));
  }

  private static long ticks(Duration duration) {
    return duration.dividedBy(TICK);
  }
}
