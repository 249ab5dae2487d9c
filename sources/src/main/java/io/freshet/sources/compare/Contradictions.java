package io.freshet.sources.compare;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Maps;
import com.google.common.hash.Hashing;
import io.freshet.model.Doubt;
import io.freshet.model.Gap;
import io.freshet.model.ItemId;
import io.freshet.model.Proof;
import io.freshet.model.Row;
import io.freshet.model.config.Names;
import io.freshet.model.json.Json;
import io.freshet.sources.stream.DeadLetters;
import io.freshet.sources.stream.Event;
import io.freshet.sources.stream.Letter;
import io.freshet.sources.stream.Rejection;
import io.freshet.sources.stream.Sink;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.SourceGaps;
import io.freshet.sources.support.Stored;
import io.freshet.staging.Origin;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;

/**
 * The takedowns and deletes that only a comparison contradicts. They stand, and each is a dead
 * letter, until an event lifts them or an operator says yes. One pass over all ids uses it.
 */
final class Contradictions {
  private static final String PREFIX = "contradicted:";

  /** Any others are asked about once these are settled. */
  private static final int MOST = 10_000;

  private static final int PAGE = 1000;

  /** Its position changes with the stored value, so a yes holds for no later takedown. */
  private record Contradiction(ItemId id, String position) implements Event {
    static Contradiction of(ItemId id, Row stored, int group) {
      String state = id + " " + stored.deletedAt() + " " + stored.cell(group).highestShown();
      return new Contradiction(
          id, PREFIX + Hashing.farmHashFingerprint64().hashUnencodedChars(state));
    }

    @Override
    public JsonNode content() {
      return Json.MAPPER.createObjectNode().put("id", id.toString());
    }

    @Override
    public boolean canBeReadAgain() {
      return false;
    }
  }

  private final Subject subject;
  private final DeadLetters letters;
  private final Map<String, Letter> earlier;
  private final long approvedUpTo;
  private final Map<Contradiction, Boolean> standing = new LinkedHashMap<>();

  Contradictions(Subject subject) throws InterruptedException {
    this.subject = subject;
    letters = new DeadLetters(subject.context(), subject.activity());
    earlier = Maps.uniqueIndex(all(letters), Letter::position);
    approvedUpTo = requireNonNullElse(approval(subject.context(), subject.source()).get(), 0L);
  }

  /** Takes a yes to the letters that are there now, and says whether there are any. */
  static boolean approve(Context context, Activity source) throws InterruptedException {
    long newest =
        all(new DeadLetters(context, source)).stream().mapToLong(Letter::atMillis).max().orElse(0);
    if (newest != 0) {
      approval(context, source.name()).update(_ -> newest);
    }
    return newest != 0;
  }

  static void forget(Context context, Activity source) throws InterruptedException {
    DeadLetters letters = new DeadLetters(context, source);
    letters.remove(all(letters));
  }

  private static Stored<Long> approval(Context context, String source) {
    return new Stored<>(context.metadata(), "sources/comparison-approved/" + source, Long.class);
  }

  private static List<Letter> all(DeadLetters letters) throws InterruptedException {
    List<Letter> all = new ArrayList<>();
    for (List<Letter> page = letters.startingWith(PREFIX, PAGE);
        !page.isEmpty() && page.getFirst().position().startsWith(PREFIX);
        page = letters.list(page.getLast().position(), PAGE)) {
      page.stream().filter(letter -> letter.position().startsWith(PREFIX)).forEach(all::add);
    }
    return all;
  }

  boolean isApproved(ItemId id, Row stored) {
    Letter letter = earlier.get(Contradiction.of(id, stored, subject.group().id()).position());
    return letter != null && letter.atMillis() <= approvedUpTo;
  }

  void note(ItemId id, Row stored) {
    if (standing.size() < MOST) {
      standing.put(Contradiction.of(id, stored, subject.group().id()), stored.isDeleted());
    }
  }

  /** Leaves a letter for just those that were noted, and names the source while there are any. */
  void publish() throws InterruptedException {
    SourceGaps gaps = subject.context().gaps();
    int group = subject.group().id();
    String resume = "`freshet sources resume %s`".formatted(subject.source());
    Map<String, Letter> outdated = new HashMap<>(earlier);
    try (Sink sink =
        new Sink(subject.context(), Origin.live(subject.source()), subject.activity())) {
      for (Map.Entry<Contradiction, Boolean> each : standing.entrySet()) {
        if (outdated.remove(each.getKey().position()) == null) {
          String reason =
              "%s stays %s, though its table no longer says so. To follow the table, run %s"
                  .formatted(
                      Names.quote(each.getKey().id().toString()),
                      each.getValue() ? "deleted" : "hidden",
                      resume);
          sink.reject(each.getKey(), new Rejection(null, group, null, reason));
        }
      }
      sink.flush();
    }
    letters.remove(List.copyOf(outdated.values()));
    List<Gap> open = gaps.of(subject.source(), Doubt.CONTRADICTED);
    if (!standing.isEmpty()) {
      gaps.open(
          Doubt.CONTRADICTED,
          subject.source(),
          group,
          "",
          "some items stay hidden or deleted, though their table no longer says so, since no event has lifted that. See `freshet dead-letters list %s`. To follow the table, run %s"
              .formatted(subject.source(), resume));
    } else if (!open.isEmpty()) {
      subject.cluster().awaitSearchable(group);
      gaps.end(Proof.CLEAN_SCAN, group, open);
    }
  }
}
