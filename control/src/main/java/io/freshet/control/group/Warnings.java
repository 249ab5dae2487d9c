package io.freshet.control.group;

import io.freshet.control.layout.Layout;
import io.freshet.control.layout.Speeds;
import io.freshet.control.wire.Heartbeat;
import io.freshet.control.wire.Member;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Names the nodes, disks and links that work, but badly. */
final class Warnings {
  private static final int MOST_OF_A_KIND = 10;
  private static final int MOST_PEERS_NAMED = 3;

  private Warnings() {}

  /**
   * @param beats the last one of each live node
   */
  static List<String> of(Layout layout, Map<String, Heartbeat> beats) {
    SortedMap<String, Heartbeat> sorted = new TreeMap<>(beats);
    return Stream.of(
            limited(slowNodes(layout, sorted), "nodes are slow"),
            limited(slowDisks(layout, sorted), "disks are slow"),
            limited(lossyLinks(sorted), "nodes have links that lose packets"))
        .flatMap(List::stream)
        .toList();
  }

  private static List<String> limited(List<String> lines, String rest) {
    if (lines.size() <= MOST_OF_A_KIND + 1) {
      return lines;
    }
    List<String> first = new ArrayList<>(lines.subList(0, MOST_OF_A_KIND));
    first.add((lines.size() - MOST_OF_A_KIND) + " more " + rest);
    return first;
  }

  private static List<String> slowNodes(Layout layout, Map<String, Heartbeat> beats) {
    Speeds speeds = new Speeds(layout.members().values());
    double usual = SlowNodes.usualShare(beats.values());
    return beats.values().stream()
        .filter(beat -> isSlow(layout, beat))
        .sorted(Comparator.comparingDouble(SlowNodes::share))
        .map(beat ->
            "node %s is slow, so it is spared the lead: %s"
                .formatted(beat.getSelf().getAddress(), whySlow(beat, speeds, usual)))
        .toList();
  }

  private static String whySlow(Heartbeat beat, Speeds speeds, double usual) {
    boolean isStarved = SlowNodes.share(beat) < SlowNodes.STARVED_UNTIL * usual;
    if (speeds.hasSlowCores(beat.getSelf(), !isStarved)) {
      return "its cores have %d%% of the usual speed"
          .formatted(Math.round(100 * speeds.relative(beat.getSelf())));
    }
    if (!isStarved) {
      return "its cores were lately taken from it. It has them again, and the mark will end";
    }
    return "its host or other programs have lately taken its cores. It is now left %d%% of them, and the usual node %d%%"
        .formatted(Math.round(100 * SlowNodes.share(beat)), Math.round(100 * usual));
  }

  private static boolean isSlow(Layout layout, Heartbeat beat) {
    Member member = layout.members().get(beat.getSelf().getAddress());
    return member != null && member.getSlow();
  }

  /** A write also waits for a core, so a slow node cannot judge its disk. */
  private static List<String> slowDisks(Layout layout, Map<String, Heartbeat> beats) {
    return beats.values().stream()
        .filter(beat -> beat.getCondition().getSlowWriteMillis() > 0 && !isSlow(layout, beat))
        .map(beat ->
            "the disk of %s is slow: writes to its log have lately taken %d ms or more"
                .formatted(beat.getSelf().getAddress(), beat.getCondition().getSlowWriteMillis()))
        .toList();
  }

  /** Each link is named once, under that end of it which has the most such links. */
  private static List<String> lossyLinks(Map<String, Heartbeat> beats) {
    SortedMap<String, SortedMap<String, Integer>> links = new TreeMap<>();
    beats.forEach((node, beat) ->
        beat.getCondition()
            .getLostPacketsPercentMap()
            .forEach((peer, percent) -> {
              if (beats.containsKey(peer)) {
                links.computeIfAbsent(node, _ -> new TreeMap<>()).merge(peer, percent, Math::max);
                links.computeIfAbsent(peer, _ -> new TreeMap<>()).merge(node, percent, Math::max);
              }
            }));
    List<String> lines = new ArrayList<>();
    while (!links.isEmpty()) {
      var worst =
          Collections.max(links.entrySet(), Comparator.comparingInt(e -> e.getValue().size()));
      String node = worst.getKey();
      SortedMap<String, Integer> peers = worst.getValue();
      lines.add(describe(node, peers));
      links.remove(node);
      links.values().forEach(others -> others.remove(node));
      links.values().removeIf(Map::isEmpty);
    }
    return lines;
  }

  private static String describe(String node, SortedMap<String, Integer> peers) {
    String named = String.join(", ", peers.keySet().stream().limit(MOST_PEERS_NAMED).toList());
    int more = peers.size() - MOST_PEERS_NAMED;
    return "the network loses up to %d%% of the packets between %s and %s%s"
        .formatted(
            Collections.max(peers.values()), node, named, more > 0 ? " and " + more + " more" : "");
  }
}
