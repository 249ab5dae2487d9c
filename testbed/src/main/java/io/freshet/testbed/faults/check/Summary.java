package io.freshet.testbed.faults.check;

import io.freshet.testbed.faults.history.Event;
import io.freshet.testbed.faults.history.Group;
import io.freshet.testbed.faults.history.Question;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What a history held, in figures: a check that saw little has shown little. */
public final class Summary {
  /** So many lines nearly always go to several shards. */
  private static final int BATCH_LINES = 9;

  private Summary() {}

  public static String of(List<Event> history, List<Freshness.Delay> delays) {
    List<Event.Write> writes = Event.only(Event.Write.class, history);
    List<Event.Read> reads =
        Event.only(Event.Read.class, history).stream()
            .filter(read -> !read.question().last())
            .toList();
    Set<Integer> struck =
        Event.only(Event.Act.class, history).stream()
            .flatMap(act -> act.nodes().stream())
            .collect(Collectors.toSet());
    Map<String, Long> outcomes =
        writes.stream()
            .flatMap(write -> write.answers().stream())
            .collect(
                Collectors.groupingBy(Event.Answer::outcome, TreeMap::new, Collectors.counting()));
    long answered = reads.stream().filter(Event.Read::isAnswered).count();
    Map<Integer, List<Long>> queried = new TreeMap<>();
    reads.stream()
        .filter(read -> read.isAnswered() && read.question().kind() == Question.Kind.POOL)
        .forEach(
            read -> queried.computeIfAbsent(read.node(), _ -> new ArrayList<>()).add(read.end()));
    long began = reads.stream().mapToLong(Event::start).min().orElse(0);
    Map<Integer, List<Long>> written = new TreeMap<>();
    List<Event.Write> batches =
        writes.stream()
            .filter(write ->
                write.start() > began
                    && write.node() != Event.Write.ANY_NODE
                    && write.changes().size() >= BATCH_LINES)
            .toList();
    batches.stream()
        .filter(write -> write.answers().stream().noneMatch(Event.Answer::needsResend))
        .forEach(write ->
            written.computeIfAbsent(write.node(), _ -> new ArrayList<>()).add(write.start()));
    return """
      lines      %s
      reads      %d answered, %d not
      features   %s
      freshness  %s
      longest gap between answered queries, by node (* was struck): %s
      longest gap between whole batches acknowledged, by node: %s
    """
        .formatted(
            outcomes,
            answered,
            reads.size() - answered,
            features(history) + sight(history),
            describe(delays),
            gaps(queried, lastStart(reads), struck),
            gaps(written, lastStart(batches), struck));
  }

  private static String features(List<Event> history) {
    List<Event.Backup> backups = Event.only(Event.Backup.class, history);
    return "%d searches paged, %d pages of the feed, %d of %d backups whole, %d restored, %d uses of keys,\n             %d scripted steps and %d queries of them, %d rankings compared, %d provisional"
        .formatted(
            Event.only(Event.Walk.class, history).size(),
            Event.only(Event.Fed.class, history).size(),
            backups.stream().filter(Event.Backup::whole).count(),
            backups.size(),
            Event.only(Event.Restored.class, history).size(),
            Event.only(Event.KeyUse.class, history).size(),
            Event.only(Event.Step.class, history).size(),
            Event.only(Event.Glimpse.class, history).size(),
            RankingCheck.comparable(history).size(),
            Event.only(Event.Ranking.class, history).stream()
                .filter(Event.Ranking::provisional)
                .count());
  }

  private static String sight(List<Event> history) {
    List<Event.Look> looks = Event.only(Event.Look.class, history);
    List<Event.Erased> erasures = Event.only(Event.Erased.class, history);
    return looks.isEmpty()
        ? ""
        : ",\n             %d steps of reels, %d looks at them and %d forbidden, %d reads of the time, %d erased, in up to %s"
            .formatted(
                Event.only(Event.ReelStep.class, history).size(),
                looks.stream().filter(Event.Look::isAnswered).count(),
                looks.stream().filter(look -> look.status() == 403).count(),
                Event.only(Event.WhatIsOn.class, history).size(),
                erasures.stream().flatMap(erased -> erased.ids().stream()).distinct().count(),
                Event.seconds(
                    erasures.stream().mapToLong(it -> it.end() - it.start()).max().orElse(0)));
  }

  private static String describe(List<Freshness.Delay> delays) {
    if (delays.isEmpty()) {
      return "not measured";
    }
    Map<Group, String> worst = new EnumMap<>(Group.class);
    for (Freshness.Delay delay : delays.reversed()) {
      worst.computeIfAbsent(
          delay.lane().group(),
          group ->
              "%s %s (at %d s)"
                  .formatted(
                      group.key(),
                      Event.seconds(delay.nanos()),
                      Duration.ofNanos(delay.acknowledgedAt()).toSeconds()));
    }
    return "median %s, p99 %s, of %d watched changes\n  worst      %s"
        .formatted(
            Event.seconds(delays.get(delays.size() / 2).nanos()),
            Event.seconds(delays.get(delays.size() * 99 / 100).nanos()),
            delays.size(),
            String.join(", ", worst.values()));
  }

  private static long lastStart(List<? extends Event> events) {
    return events.stream().mapToLong(Event::start).max().orElse(0);
  }

  /** A silence that lasts until the end counts too. */
  private static String gaps(Map<Integer, List<Long>> timesByNode, long end, Set<Integer> struck) {
    List<String> gaps = new ArrayList<>();
    timesByNode.forEach((node, times) -> {
      long[] sorted =
          Stream.concat(times.stream(), Stream.of(end)).mapToLong(time -> time).sorted().toArray();
      long longest =
          IntStream.range(1, sorted.length)
              .mapToLong(i -> sorted[i] - sorted[i - 1])
              .max()
              .orElse(0);
      gaps.add(Event.seconds(longest) + (struck.contains(node) ? "*" : ""));
    });
    return String.join(", ", gaps);
  }
}
