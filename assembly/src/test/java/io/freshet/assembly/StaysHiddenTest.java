package io.freshet.assembly;

import static io.freshet.assembly.JudgedItem.ID;
import static io.freshet.assembly.JudgedItem.NOW;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Change.Children.Extent;
import io.freshet.model.Child;
import io.freshet.model.Fields;
import io.freshet.model.Life;
import io.freshet.model.Version;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.config.Plan;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Only a value that a source states, the clock, or an operator's yes makes a hidden item visible.
 * Each way to hide meets random runs of every other kind of change, with the clock stopped.
 */
class StaysHiddenTest {
  private static final int SEEDS = 150;
  private static final int STEPS = 25;
  private static final long STAMP = 5000;
  private static final Instant PAST = NOW.minusSeconds(60);
  private static final Instant FUTURE = NOW.plusSeconds(60);
  private static final String YAML =
      """
      owner: catalog
      serve: {from: rights.publish_at, until: ENDING.ends_at}
      groups:
        catalog: {fields: {title: text}}
        moderation: {fields: {state: keyword, note: text}, hide_when: {state: [down]}}
        rights: {fields: {publish_at: timestamp, ends_at: timestamp, holder: text}}
        licence: {required: true, fields: {number: long}}
        blocks: {many: true, fields: {kind: keyword}, hide_when: {kind: [legal]}}
        credits: {fields: {creator: keyword, role: text}}
        creator: {link: credits.creator, fields: {banned: boolean, ends_at: timestamp, network: keyword}, hide_when: {banned: [true]}}
        network: {link: creator.network, fields: {closed: boolean, ends_at: timestamp}, hide_when: {closed: [true]}}
        captions: {fields: {text: text}}
        spam: {derive: {from: [catalog.title, captions.text], model: 1, timeout_ms: 1}, fields: {words: keyword}, hide_when: {words: [pills]}}
      """;

  /**
   * Each pair is a piece of the text and what replaces it. Some need a yes, and are not applied.
   */
  private static final List<List<String>> EDITS =
      List.of(
          List.of("timeout_ms: 1", "timeout_ms: 11"),
          List.of("model: 1", "model: 11"),
          List.of("title: text", "title: {type: text, analyzer: english}"),
          List.of(", holder: text", ""),
          List.of("rights: {f", "rights: {serve_stale: true, f"),
          List.of("credits: {f", "credits: {serve_stale: true, f"),
          List.of("moderation: {f", "moderation: {serve_stale: true, f"),
          List.of("from: rights.publish_at, ", ""),
          List.of("required: true, ", ""),
          List.of("[down]", "[gone]"),
          List.of("moderation", "review"),
          List.of(", hide_when: {closed: [true]}", ""));

  enum Way {
    HIDE_WHEN("moderation", "down", "a note"),
    EMBARGO("rights", FUTURE, null, "a studio"),
    EXPIRY("rights", null, PAST, "a studio"),
    UNREAD_BOUND("rights"),
    UNREAD_VERDICT("moderation"),
    REQUIRED("licence"),
    CHILD("blocks"),
    BAN("creator", true, null, "it"),
    EXPIRY_OF_PARENT("creator", false, PAST, "it"),
    BAN_OVER_TWO_HOPS("network", true),
    EXPIRY_OVER_TWO_HOPS("network", false, PAST),
    VERDICT("captions", "pills");

    final String group;

    @SuppressWarnings("ImmutableEnumChecker")
    final Fields value;

    Way(String group, Object... values) {
      this.group = group;
      value = Fields.of(values);
    }
  }

  enum Kind {
    WITHDRAWAL,
    TRUNCATION,
    DELETE_OF_PARENT,
    DELETE_AND_CREATION,
    NEW_LIFE,
    ERASURE,
    DEAD_LETTER,
    EDIT,
    CONFIGURATION,
    ROLLBACK,
    SWITCH_OF_MODEL,
    SOME_BACKGROUND_WORK,
    ALL_BACKGROUND_WORK
  }

  private JudgedItem item;
  private Random random;

  @ParameterizedTest
  @EnumSource
  void nothingButAStatedValueRevealsIt(Way way) {
    for (int seed = 0; seed < SEEDS; seed++) {
      random = new Random(seed);
      startVisible(way);
      hide(way);
      List<String> history = new ArrayList<>();
      for (int step = 0; step < STEPS; step++) {
        Kind kind = oneOf(kindsFor(way));
        GroupSpec group =
            oneOf(
                item.configuration.groups().stream()
                    .filter(
                        each -> each.derive() == null && each.id() != item.configuration.owner())
                    .toList());
        history.add(kind + " " + group.name());
        apply(kind, group);
        assertThat(item.isVisible()).as("seed %d after %s", seed, history).isFalse();
      }
      stateAllHarmlessBut(way);
      assertThat(item.isVisible()).as("seed %d, all else mended after %s", seed, history).isFalse();
      stateHarmless(way.group);
      item.settle();
      assertThat(item.isVisible()).as("seed %d, lifted after %s", seed, history).isTrue();
    }
  }

  /**
   * A new item states its own content, which is judged. A time that was never read ends with its
   * item.
   */
  private static List<Kind> kindsFor(Way way) {
    return Stream.of(Kind.values())
        .filter(kind ->
            (way != Way.VERDICT && way != Way.UNREAD_BOUND)
                || (kind != Kind.DELETE_AND_CREATION && kind != Kind.NEW_LIFE))
        .toList();
  }

  private void startVisible(Way way) {
    item =
        new JudgedItem(
            YAML.replace("ENDING", way.name().startsWith("EXPIRY") ? way.group : "rights"));
    item.write(
        new Change.OfLife(
            new Change.Put(ID, 0, item.nextVersion(), Fields.of("rye")), new Life(Version.of(1))));
    item.configuration.groups().forEach(group -> stateHarmless(group.name()));
    item.settle();
    assertThat(item.isVisible()).isTrue();
  }

  private void hide(Way way) {
    int group = item.id(way.group);
    Version version = item.nextVersion();
    item.write(
        switch (way) {
          case UNREAD_BOUND, UNREAD_VERDICT -> new Change.Withhold(ID, group, version, STAMP);
          case REQUIRED -> new Change.Remove(ID, group, version);
          case CHILD ->
              children(List.of(Child.live("1", version, Fields.of(null, "legal"))), Extent.SOME);
          default -> new Change.Put(ID, group, version, way.value);
        });
    item.settle();
  }

  /** So that no other reason to hide the item can cover for the loss of this one. */
  private void stateAllHarmlessBut(Way way) {
    GroupSpec hiding = item.configuration.group(way.group);
    for (GroupSpec group : item.configuration.groups()) {
      if (item.configuration.follows(hiding, group.id()) || group.equals(hiding)) {
        discardLetter(way, group);
      } else {
        stateHarmless(group.name());
      }
    }
    item.settle();
  }

  private void discardLetter(Way way, GroupSpec group) {
    if (way != Way.UNREAD_BOUND && way != Way.UNREAD_VERDICT) {
      item.write(new Change.Release(ID, group.id(), STAMP));
    }
  }

  private void stateHarmless(String group) {
    switch (group) {
      case "catalog", "captions", "moderation" -> item.put(group, "fine");
      case "rights" -> item.put(group, PAST, FUTURE, "a studio");
      case "licence" -> item.put(group, 1L);
      case "blocks" -> item.write(children(List.of(), Extent.ALL));
      case "credits" -> item.put(group, "it", "director");
      case "creator" -> item.put(group, false, null, "it");
      case "network" -> item.put(group, false);
      default -> {}
    }
  }

  private void apply(Kind kind, GroupSpec group) {
    Cell cell = item.stated(group.name());
    switch (kind) {
      case WITHDRAWAL -> item.withdraw(group.name());
      case TRUNCATION ->
          item.write(
              group.many()
                  ? children(List.of(), Extent.ALL_FOUND)
                  : new Change.Withdraw(ID, group.id(), cell.version(), item.nextVersion()));
      case DELETE_OF_PARENT ->
          item.write(
              new Change.Remove(
                  ID, item.id(oneOf(List.of("creator", "network"))), item.nextVersion()));
      case DELETE_AND_CREATION -> {
        item.write(new Change.Delete(ID, 0, item.nextVersion()));
        if (random.nextBoolean()) {
          item.erase();
        }
        item.write(new Change.Create(ID, 0, item.nextVersion(), Fields.of("again")));
      }
      case NEW_LIFE -> {
        Version version = item.nextVersion();
        item.write(
            new Change.OfLife(
                new Change.Put(ID, 0, version, Fields.of("anew")), new Life(version)));
      }
      case ERASURE -> item.erase();
      case DEAD_LETTER -> {
        if (cell.sourceVersion() != null) {
          item.write(new Change.Withhold(ID, group.id(), cell.sourceVersion(), STAMP));
        }
      }
      case EDIT -> item.put("catalog", "title " + random.nextInt());
      case CONFIGURATION -> {
        List<String> edit = oneOf(EDITS);
        installWithoutYes(
            item.configuration.next(
                item.configuration.yaml().replace(edit.getFirst(), edit.getLast())));
      }
      case ROLLBACK -> {
        if (item.configuration.transition().previous() != null) {
          installWithoutYes(item.configuration.rollback());
        }
      }
      case SWITCH_OF_MODEL -> {
        if (!item.configuration.nextModels().isEmpty()) {
          item.settle();
          installWithoutYes(item.configuration.switchModels());
        }
      }
      case SOME_BACKGROUND_WORK -> item.follow(oneOf(item.configuration.dependents()));
      case ALL_BACKGROUND_WORK -> item.settle();
    }
  }

  private void installWithoutYes(Plan plan) {
    if (!Reveals.needsYes(plan)) {
      item.install(plan);
    }
  }

  private Change children(List<Child> children, Extent extent) {
    return new Change.Children(ID, item.id("blocks"), item.nextVersion(), children, extent, null);
  }

  private <T> T oneOf(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
