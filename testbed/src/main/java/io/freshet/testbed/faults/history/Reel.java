package io.freshet.testbed.faults.history;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * An item that goes in and out of each {@link Reader}'s sight, as its one writer's numbered step
 * leaves it. Each reel has a channel of its own, which has a network of its own.
 *
 * @param networkRank the last step that wrote the network
 */
public record Reel(String id, long step, long networkRank) {
  public static final List<String> IDS = IntStream.range(0, 12).mapToObj(n -> "reel-" + n).toList();

  public static final String GROUPS =
      """
        reel:
          fields:
            {rank: long, mark: keyword, line: text, look: vector, studio: keyword, channel: keyword}
        deal: {fields: {rank: long, tier: keyword, terms: text}}
        verdict: {fields: {state: keyword}, hide_when: {state: [hidden]}}
        channel: {link: reel.channel, fields: {network: keyword}}
        network: {link: channel.network, fields: {rank: long, banned: boolean}, hide_when: {banned: true}}
        digest: {derive: {from: [reel.line, deal.terms], builtin: tokens}, fields: {words: keyword}}
      """;

  /** The steps, in the order in which they repeat. */
  private enum Turn {
    DELETE,
    /** It is taken down as well, since it is hidden anyway until its parents have been read. */
    CREATE,
    RELEASE,
    EDIT,
    BAN,
    EDIT_UNDER_BAN,
    PARDON,
    POSTPONE,
    PUBLISH,
    TAKE_DOWN,
    EXPIRE,
    RENEW
  }

  public Reel(String id, long step) {
    this(id, step, networkRankAt(step));
  }

  private static Turn turnAt(long step) {
    return Turn.values()[(int) (step % Turn.values().length)];
  }

  private Turn turn() {
    return turnAt(step);
  }

  private boolean writesNetwork() {
    return turn() == Turn.BAN || turn() == Turn.PARDON;
  }

  /** The last step that wrote the item's own groups. */
  public long edition() {
    return writesNetwork() ? step - 1 : step;
  }

  private static long networkRankAt(long step) {
    boolean writesIt = step == 0 || turnAt(step) == Turn.BAN || turnAt(step) == Turn.PARDON;
    return writesIt ? step : networkRankAt(step - 1);
  }

  private boolean isBanned() {
    return turnAt(networkRank) == Turn.BAN;
  }

  /** Such a step involves another shard, so only its token keeps it ahead of the next. */
  public boolean isAwaited() {
    return writesNetwork() || readsParents();
  }

  public boolean readsParents() {
    return turn() == Turn.CREATE;
  }

  public boolean exists() {
    return turn() != Turn.DELETE;
  }

  public boolean isHidden() {
    return switch (turn()) {
      case CREATE, POSTPONE, TAKE_DOWN, EXPIRE -> true;
      case DELETE, RELEASE, EDIT, BAN, EDIT_UNDER_BAN, PARDON, PUBLISH, RENEW -> isBanned();
    };
  }

  boolean isOfStudio() {
    return edition() % 5 < 3;
  }

  boolean isLicensed() {
    return edition() % 7 < 5;
  }

  /** A word that only this reel has, and that is near no other. */
  public static String word(String id) {
    return new SplittableRandom(id.hashCode())
        .ints(12, 'a', 'z')
        .mapToObj(Character::toString)
        .collect(Collectors.joining());
  }

  /** The fields of each group. */
  public ObjectNode groups() {
    return JsonMapper.shared()
        .readTree(
            """
            {"catalog": {"rank": %1$d},
             "reel": {"rank": %1$d, "mark": "%2$s@%1$d", "line": "footage %3$s e%1$d", "look": [0.5, 0.25],
                      "studio": "%4$s", "channel": "channel-%2$s"},
             "deal": {"rank": %1$d, "tier": "%5$s", "terms": "confidential d%1$d"},
             "slot": {"opens": "%6$d-01-01T00:00:00Z", "closes": "%7$d-01-01T00:00:00Z"},
             "verdict": {"state": "%8$s"},
             "channel": {"network": "network-%2$s"},
             "network": {"rank": %9$d, "banned": %10$b},
             "digest": {"words": ["footage", "%3$s", "e%1$d", "confidential", "d%1$d"]}}
            """
                .formatted(
                    edition(),
                    id,
                    word(id),
                    isOfStudio() ? "ours" : "theirs",
                    isLicensed() ? "licensed" : "withheld",
                    turn() == Turn.POSTPONE ? 2200 : 2000,
                    turn() == Turn.EXPIRE ? 2001 : 2201,
                    turn() == Turn.CREATE || turn() == Turn.TAKE_DOWN ? "hidden" : "ok",
                    networkRank(),
                    isBanned()))
        .asObject();
  }

  /** One atomic write. What hides goes last, so that a write in parts would show too much. */
  public List<ObjectNode> lines() {
    if (step == 0) {
      return List.of(put("channel-" + id, "channel"), put("network-" + id, "network"));
    }
    if (writesNetwork()) {
      return List.of(put("network-" + id, "network"));
    }
    if (!exists()) {
      return List.of(Line.about(id).put("delete", true).put("version", step + 1));
    }
    List<ObjectNode> lines = new ArrayList<>();
    List.of("catalog", "reel", "deal", "slot", "verdict").forEach(it -> lines.add(put(id, it)));
    if (turn() == Turn.CREATE) {
      lines.getFirst().put("create", true);
    }
    return lines;
  }

  private ObjectNode put(String row, String group) {
    return Line.about(row)
        .put("group", group)
        .put("version", step + 1)
        .set("fields", groups().get(group));
  }
}
