package io.freshet.testbed.load;

import static java.util.Objects.requireNonNull;

import io.freshet.cli.CommandException;
import io.freshet.testbed.load.Findings.Check;
import io.freshet.testbed.load.ProbeItems.Source;
import io.freshet.testbed.load.Target.Served;
import io.freshet.testbed.workload.Group;
import io.freshet.testbed.workload.Items;
import io.freshet.testbed.workload.Write;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Measures freshness: from when a probe was due until a search matches its value.
 *
 * <p>Searching for each probe's value over and over would be a load of its own. So one search by id
 * watches all acknowledged probes, and only a probe that it shows is searched for by value. The
 * clock stops at that second reply, so every error is against the cluster: the time of two
 * searches, and the gap between polls, which is a tenth of the recent freshness or of the probe's
 * age, and at least 5 ms.
 */
final class Probes {
  private static final Duration SHORTEST_GAP = Duration.ofMillis(5);
  private static final Duration LONGEST_GAP = Duration.ofMillis(50);

  /** A search that takes longer may have gone to a frozen node, so another is made beside it. */
  private static final Duration OVERDUE = Duration.ofMillis(150);

  /** So much of a probe's age before its acknowledgement counts towards the gap between polls. */
  private static final Duration MOST_AGE_BEFORE_ANSWER = Duration.ofSeconds(1);

  private static final int RECENT_PROBES = 16;
  private static final int AGE_PER_POLL = 10;
  private static final int POLLS_AT_ONCE = 16;
  private static final int IDS_IN_A_POLL = 1000;

  private static final int NODES_AT_ONCE = 32;

  /**
   * @param isDirect whether {@link DirectProbes} times it too
   */
  record Probe(Source source, Write write, long due, boolean isDirect) {}

  private final Plan plan;
  private final Target target;
  private final ReadChecker reads;
  private final Findings findings;
  private final ProbeItems items;
  private final boolean announced;

  /**
   * @param announced whether moderation goes as events that are looked up
   */
  Probes(Plan plan, Target target, ReadChecker reads, Findings findings, boolean announced) {
    this.plan = plan;
    this.target = target;
    this.reads = reads;
    this.findings = findings;
    this.announced = announced;
    items = new ProbeItems(plan);
  }

  /** Makes the probes' items, and returns when searches show them. */
  void prepare(Sender sender, Duration patience) {
    List<Write> creations = items.creations();
    sender.send(creations, Target.Lane.LIVE);
    long version = creations.getFirst().version();
    long deadline = System.nanoTime() + patience.toNanos();
    // A takedown would look instant on a node that does not show its item yet.
    awaitItems(Http.ANY, version, deadline, patience);
    try (Tasks nodes = new Tasks(NODES_AT_ONCE)) {
      IntStream.range(0, target.http().nodes())
          .forEach(node -> nodes.start(() -> awaitItems(node, version, deadline, patience)));
    }
  }

  private void awaitItems(int node, long version, long deadline, Duration patience) {
    List<Integer> visible = items.toTakeDown();
    Http.Reply reply = target.search(node, visible, Set.of(Group.MODERATION));
    boolean away = Set.of(0, 429, 503, 504).contains(reply.status());
    if (node != Http.ANY && away && target.promisesMonotonicReads()) {
      // It is away, and when it is back it must show what another has shown.
      return;
    }
    while (!reply.isOk()
        || target.hits(reply).stream().filter(hit -> shows(hit, Group.MODERATION, version)).count()
            < visible.size()) {
      if (System.nanoTime() > deadline) {
        throw new CommandException(
            "the probes' items are not searchable after " + patience.toSeconds() + " s: " + reply);
      }
      Tasks.sleep(Duration.ofMillis(100));
      reply = target.search(node, visible, Set.of(Group.MODERATION));
    }
  }

  private static boolean shows(Map<Integer, Served> hits, Probe probe) {
    Served hit = hits.get(probe.write().item());
    return probe.source().equals(Source.TAKEDOWN)
        ? hit == null
        : shows(hit, probe.write().group(), probe.write().version());
  }

  private static boolean shows(@Nullable Served hit, Group group, long version) {
    Target.Shown shown = hit == null ? null : hit.groups().get(group);
    return shown != null && shown.fields() != null && shown.version() >= version;
  }

  /** The probes of one phase. */
  final class Watch {
    private final Window window;
    private final int directEvery;
    private final DirectProbes direct;
    private final double probeGapNanos;
    private final Random random = new Random(plan.seed() + plan.part());
    private final List<Source> round = new ArrayList<>(Source.ALL);

    /** Each acknowledged probe that no search has matched yet, with when to look for it next. */
    private final Map<Probe, Long> waiting = new ConcurrentHashMap<>();

    private final Map<Probe, Long> acknowledgedAt = new ConcurrentHashMap<>();

    private long issued;
    private volatile boolean allSent;
    private final AtomicLong recentNanos = new AtomicLong();

    /**
     * @param directEvery one round of probes in so many is also timed directly; 0 for none
     */
    Watch(Phase phase, Window window, int directEvery) {
      this.window = window;
      this.directEvery = directEvery;
      direct = new DirectProbes(window, this::isMatched);
      probeGapNanos = 1e9 * plan.parts() / phase.probes() / round.size();
    }

    /** The probes that have fallen due since the last call. For the writer's thread. */
    List<Probe> dueBy(long time) {
      List<Probe> due = new ArrayList<>();
      while (isDueBy(time)) {
        long at = nextDue();
        boolean isDirect = directEvery > 0 && issued / round.size() % directEvery == 0;
        Source source = nextSource();
        Write write = items.take(source);
        if (write == null) {
          window.measurement().count("probes_skipped", 1);
        } else {
          due.add(
              new Probe(
                  source,
                  announced && source.group() == Group.MODERATION ? write.announced() : write,
                  at,
                  isDirect));
        }
      }
      return due;
    }

    void sent(List<Probe> probes) {
      probes.stream().filter(Probe::isDirect).forEach(direct::sent);
    }

    void acknowledged(List<Probe> probes) {
      probes.forEach(probe -> acknowledgedAt.put(probe, System.nanoTime()));
      probes.forEach(probe -> waiting.put(probe, 0L));
    }

    /** Counts the probes that the writer never got to at their age now, which is a lower bound. */
    void writerEnded() {
      while (window.isClosed() && isDueBy(window.closed())) {
        long at = nextDue();
        window.timeSince(Measurement.FRESHNESS + nextSource().name(), at);
      }
      allSent = true;
    }

    /** Polls until every probe has been seen, or for so long after the last was sent. */
    void poll(Duration patience) {
      long deadline = Long.MAX_VALUE;
      try (direct;
          Tasks searches = new Tasks(POLLS_AT_ONCE)) {
        while (!(allSent && waiting.isEmpty()) && System.nanoTime() < deadline) {
          searches.awaitRoom();
          long now = System.nanoTime();
          deadline = allSent ? Math.min(deadline, now + patience.toNanos()) : deadline;
          List<Probe> ripe =
              waiting.entrySet().stream()
                  .filter(next -> next.getValue() <= now)
                  .limit(IDS_IN_A_POLL)
                  .map(Map.Entry::getKey)
                  .toList();
          if (!ripe.isEmpty()) {
            ripe.forEach(probe -> waiting.replace(probe, now + OVERDUE.toNanos()));
            searches.start(() -> {
              look(ripe);
              ripe.forEach(probe ->
                  waiting.replace(probe, now + ageOf(probe, now) / AGE_PER_POLL - pollGapNanos()));
            });
          }
          Tasks.sleepUntil(now + pollGapNanos());
        }
      }
      for (Probe lost : waiting.keySet()) {
        window.timeSince(Measurement.FRESHNESS + lost.source().name(), lost.due());
        timeSinceAcknowledged(lost);
        findings.fail(
            Check.PROBES_BECOME_SEARCHABLE,
            "no search matched %s of %s at version %d within %d s"
                .formatted(
                    lost.source().name(),
                    Items.id(lost.write().item()),
                    lost.write().version(),
                    patience.toSeconds()));
      }
    }

    /** In a flood a probe is sent long after it was due, and must still be looked for soon. */
    private long ageOf(Probe probe, long now) {
      long sinceAcknowledged = now - acknowledgedAt.getOrDefault(probe, now);
      return Math.min(now - probe.due(), sinceAcknowledged + MOST_AGE_BEFORE_ANSWER.toNanos());
    }

    private long pollGapNanos() {
      return Math.clamp(
          recentNanos.get() / AGE_PER_POLL, SHORTEST_GAP.toNanos(), LONGEST_GAP.toNanos());
    }

    private void look(List<Probe> probes) {
      // Where reads may go backwards, only the node that has shown a probe can confirm it.
      int node = target.promisesMonotonicReads() ? Http.ANY : target.http().pick();
      long began = System.nanoTime();
      Set<Group> groups =
          probes.stream().map(probe -> probe.source().group()).collect(Collectors.toSet());
      Http.Reply reply =
          target.search(node, probes.stream().map(probe -> probe.write().item()).toList(), groups);
      window.count(Measurement.PROBE_SEARCHES, 1);
      if (!reply.isOk()) {
        return;
      }
      Map<Integer, Served> hits = reads.check(target.hits(reply), began);
      try (Tasks confirmations = new Tasks(POLLS_AT_ONCE)) {
        for (Probe probe : probes) {
          if (shows(hits, probe) && waiting.containsKey(probe)) {
            confirmations.start(() -> confirm(node, probe));
          }
        }
      }
    }

    private boolean isMatched(Probe probe) {
      Write write = probe.write();
      if (!target.findsByValue(write)) {
        long began = System.nanoTime();
        Http.Reply reply = target.search(Http.ANY, List.of(write.item()), Set.of(write.group()));
        if (!reply.isOk() || !shows(reads.check(target.hits(reply), began), probe)) {
          return false;
        }
      }
      return target.confirms(Http.ANY, write);
    }

    private void confirm(int node, Probe probe) {
      window.count(Measurement.PROBE_SEARCHES, 1);
      if (target.confirms(node, probe.write()) && waiting.remove(probe) != null) {
        window.timeSince(Measurement.FRESHNESS + probe.source().name(), probe.due());
        timeSinceAcknowledged(probe);
        direct.ended(probe);
        long age = System.nanoTime() - probe.due();
        recentNanos.updateAndGet(recent -> recent + (age - recent) / RECENT_PROBES);
        findings.pass(Check.PROBES_BECOME_SEARCHABLE, 1);
        items.giveBack(probe.source(), probe.write().item());
      }
    }

    private void timeSinceAcknowledged(Probe probe) {
      long at = requireNonNull(acknowledgedAt.remove(probe));
      window.timeSince(Measurement.AFTER_ACKNOWLEDGEMENT, at);
    }

    private boolean isDueBy(long time) {
      return Double.isFinite(probeGapNanos) && nextDue() <= time;
    }

    private long nextDue() {
      return window.start() + (long) ((issued + 1) * probeGapNanos);
    }

    /** Each source once a round, shuffled so that none keeps step with a timer in the cluster. */
    private Source nextSource() {
      if (issued % round.size() == 0) {
        Collections.shuffle(round, random);
      }
      return round.get((int) (issued++ % round.size()));
    }
  }
}
