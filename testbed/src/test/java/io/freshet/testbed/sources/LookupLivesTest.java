package io.freshet.testbed.sources;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Life;
import io.freshet.model.Version;
import io.freshet.testbed.sources.JsonServer.Reply;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A lookup's replica that still holds an id's earlier life. */
class LookupLivesTest {
  private final Map<String, Reply> replies = new ConcurrentHashMap<>();
  private final JsonServer service =
      new JsonServer(request -> replies.getOrDefault(request.uri(), new Reply(404, "")));
  private Rig rig;

  @BeforeEach
  void start(@TempDir Path folder) {
    String lookup =
        "{url: '%s/replica/%2$s/{id}', primary_url: '%1$s/primary/%2$s/{id}', paths: {life: life}, audit_per_second: 0}";
    String yaml =
        """
        owner: catalog
        groups:
          catalog: {fields: {state: keyword}, lookup: %s}
          verdict: {fields: {state: keyword}, hide_when: {state: [down]}, lookup: %s}
        """
            .formatted(
                lookup.formatted(service.url(), "catalog"),
                lookup.formatted(service.url(), "verdict"));
    rig = new Rig(yaml, folder).start();
  }

  @AfterEach
  void stop() {
    rig.close();
    service.close();
  }

  private static Life life(long start) {
    return new Life(Version.of(start));
  }

  private static Reply row(long life, long version, String state) {
    return new Reply(
        200, Map.of("life", life, "version", version, "fields", Map.of("state", state)));
  }

  private void put(String id, String group, long life, long version, String state) {
    rig.write(
        new Change.Put(ItemId.of(id), rig.group(group), Version.of(version), Fields.of(state))
            .in(life(life)));
  }

  private void announce(String id, String group, Life life, long version) {
    rig.write(new Change.Announce(ItemId.of(id), rig.group(group), Version.of(version)).in(life));
  }

  private void expectOncePaid(String id, String group, String shown) {
    Rig.eventually(() -> assertThat(rig.cell(id, group).owed()).isNull());
    assertThat(rig.shown(id, group)).as(id).isEqualTo(shown);
  }

  @Test
  void noReplyAboutAnEarlierLifePassesForTheAnnouncedValue() {
    for (String group : List.of("catalog", "verdict")) {
      for (int kind = 0; kind < 5; kind++) {
        String id = group + kind;
        Reply lagging =
            switch (kind) {
              case 0 -> row(1, 8, "old");
              case 1 -> new Reply(404, Map.of("id", id, "life", 1, "version", 9));
              case 2 -> new Reply(200, Map.of("life", 1, "version", 9, "deleted", true));
              case 3 -> new Reply(404, Map.of("id", id, "version", 9));
              default -> new Reply(200, Map.of("version", 8, "fields", Map.of("state", "old")));
            };
        replies.put("/replica/" + group + "/" + id, lagging);
        replies.put("/primary/" + group + "/" + id, row(2, 1, "down"));
        put(id, "catalog", 1, 8, "old");
        put(id, "verdict", 1, 8, "old");
        if (group.equals("verdict")) {
          put(id, "catalog", 2, 1, "new");
        }
        announce(id, group, life(2), 1);
        expectOncePaid(id, group, "{'state':'down'}");
      }
    }
  }

  @Test
  void quickLookupLeavesAnAnnouncementThatADeleteHasOvertaken() {
    for (int item = 0; item < 20; item++) {
      String id = "item" + item;
      replies.put("/replica/verdict/" + id, new Reply(200, Map.of("version", 3, "deleted", true)));
      announce(id, "verdict", null, 2);
      expectOncePaid(id, "verdict", "{}");
      assertThat(rig.appliedTo(id)).hasAtLeastOneElementOfType(Change.Announce.class);
    }
  }

  @Test
  void announcementThatNamesNoLifeIsOfItsItems() {
    replies.put("/replica/verdict/a", row(1, 8, "down"));
    replies.put("/primary/verdict/a", row(2, 1, "new"));
    put("a", "catalog", 2, 1, "new");
    announce("a", "verdict", null, 1);
    expectOncePaid("a", "verdict", "{'state':'new'}");
  }

  @Test
  void replyOfALaterLifePaysADebtAtAnyVersion() {
    replies.put("/replica/verdict/a", row(2, 1, "new"));
    replies.put("/replica/verdict/b", new Reply(404, Map.of("id", "b", "life", 2, "version", 1)));
    for (String id : List.of("a", "b")) {
      put(id, "catalog", 2, 1, "new");
      announce(id, "verdict", life(1), 9);
    }
    expectOncePaid("a", "verdict", "{'state':'new'}");
    expectOncePaid("b", "verdict", "{}");
  }

  @Test
  void announcementsInAnyOrderEndAtThePrimarysRowHoweverFarTheReplicaLags() {
    Map<String, String> newest = new HashMap<>();
    for (int seed = 0; seed < 60; seed++) {
      Random random = new Random(seed);
      String id = "seed" + seed;
      List<Runnable> events = new ArrayList<>();
      for (String group : List.of("catalog", "verdict")) {
        List<Reply> history = new ArrayList<>();
        for (int number = 1; number <= 3; number++) {
          int life = number;
          int last = 1 + random.nextInt(3);
          for (int version : IntStream.rangeClosed(1, last).toArray()) {
            history.add(row(life, version, life + "." + version));
            events.addAll(
                Collections.nCopies(
                    1 + random.nextInt(2), () -> announce(id, group, life(life), version)));
          }
          newest.put(id + " " + group, "{'state':'" + life + "." + last + "'}");
          replies.put("/primary/" + group + "/" + id, history.getLast());
          history.add(new Reply(404, Map.of("id", id, "life", life, "version", last + 1)));
        }
        replies.put(
            "/replica/" + group + "/" + id, history.get(random.nextInt(history.size() - 1)));
      }
      Collections.shuffle(events, random);
      events.forEach(Runnable::run);
    }
    newest.forEach(
        (cell, shown) -> rig.expect(cell.split(" ", 2)[0], cell.split(" ", 2)[1], shown));
  }

  @Test
  void auditGoesByLivesAndThenByVersions() {
    replies.put("/replica/verdict/sound", row(1, 9, "old"));
    put("sound", "catalog", 2, 1, "new");
    put("sound", "verdict", 2, 1, "new");
    replies.put("/replica/catalog/missed", row(2, 1, "new"));
    put("missed", "catalog", 1, 9, "old");

    String cursor = null;
    do {
      cursor = rig.sources.audit(cursor).join().cursor();
    } while (cursor != null);

    assertThat(rig.shown("sound", "verdict")).isEqualTo("{'state':'new'}");
    expectOncePaid("missed", "catalog", "{'state':'new'}");
  }
}
