package io.freshet.assembly;

import static io.freshet.assembly.JudgedItem.ID;
import static io.freshet.assembly.JudgedItem.NOW;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Change.Children.Extent;
import io.freshet.model.Child;
import io.freshet.model.ChildList;
import io.freshet.model.Fields;
import io.freshet.model.InvalidInputException;
import io.freshet.model.Life;
import io.freshet.model.Version;
import io.freshet.model.config.FieldSpec;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.config.Plan;
import io.freshet.model.config.Setting;
import io.freshet.model.json.Json;
import io.freshet.sources.support.JsonMapping;
import io.freshet.sources.support.Statements;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tools.jackson.databind.node.ObjectNode;

/**
 * Only a value that a source states, the clock, or an operator's yes makes a hidden item visible.
 * Each way to hide meets random runs of every other kind of change, with the clock stopped.
 */
class StaysHiddenTest {
  private static final int SEEDS = 150;
  private static final int STEPS = 25;
  private static final Setting PATHS = Setting.root("{id: id}");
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
        cast: {many: true, fields: {actor: keyword, part: text}}
        actor: {link: cast.actor, fields: {barred: boolean}, hide_when: {barred: [true]}}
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
    BAN_OF_A_CHILDS_PARENT("actor", true),
    VERDICT("captions", "pills"),
    VERDICT_ON_THE_OWNER("catalog", "pills");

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
    RENAMED_KEY,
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
        Kind kind = oneOf(List.of(Kind.values()));
        GroupSpec group =
            oneOf(
                item.configuration.groups().stream()
                    .filter(
                        each -> each.derive() == null && each.id() != item.configuration.owner())
                    .toList());
        history.add(kind + " " + group.name());
        apply(kind, group, way);
        assertThat(item.isVisible()).as("seed %d after %s", seed, history).isFalse();
        if (way == Way.VERDICT && (kind == Kind.DELETE_AND_CREATION || kind == Kind.NEW_LIFE)) {
          judgeTheSameCaptionsAgain();
        }
      }
      stateAllHarmlessBut(way);
      assertThat(item.isVisible()).as("seed %d, all else mended after %s", seed, history).isFalse();
      stateHarmless(way.group);
      item.settle();
      assertThat(item.isVisible()).as("seed %d, lifted after %s", seed, history).isTrue();
    }
  }

  /** A new item has none of the content that was judged, and is hidden again as soon as it has. */
  private void judgeTheSameCaptionsAgain() {
    item.settle();
    assertThat(item.isVisible() && item.served("captions") != null).isFalse();
    item.put("captions", "pills");
    assertThat(item.isVisible()).isFalse();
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
      case "cast" ->
          item.write(
              Change.Children.some(
                  ID,
                  item.id(group),
                  List.of(Child.live("1", item.nextVersion(), Fields.of(null, "it", "lead")))));
      case "credits" -> item.put(group, "it", "director");
      case "creator" -> item.put(group, false, null, "it");
      case "network", "actor" -> item.put(group, false);
      default -> {}
    }
  }

  private void apply(Kind kind, GroupSpec group, Way way) {
    Fields title =
        way == Way.VERDICT_ON_THE_OWNER ? way.value : Fields.of("title " + random.nextInt());
    Cell cell = item.stated(group.name());
    switch (kind) {
      case WITHDRAWAL -> item.withdraw(group.name());
      case TRUNCATION ->
          item.write(
              group.many()
                  ? new Change.Children(
                      ID, group.id(), item.nextVersion(), List.of(), Extent.ALL_FOUND, null)
                  : new Change.Withdraw(ID, group.id(), cell.version(), item.nextVersion()));
      case DELETE_OF_PARENT ->
          item.write(
              new Change.Remove(
                  ID, item.id(oneOf(List.of("creator", "network", "actor"))), item.nextVersion()));
      case DELETE_AND_CREATION -> {
        item.write(new Change.Delete(ID, 0, item.nextVersion()));
        if (random.nextBoolean()) {
          item.erase();
        }
        item.write(new Change.Create(ID, 0, item.nextVersion(), title));
      }
      case NEW_LIFE -> {
        Version version = item.nextVersion();
        item.write(new Change.OfLife(new Change.Put(ID, 0, version, title), new Life(version)));
      }
      case ERASURE -> item.erase();
      case DEAD_LETTER -> {
        if (cell.sourceVersion() != null) {
          item.write(new Change.Withhold(ID, group.id(), cell.sourceVersion(), STAMP));
        }
      }
      case RENAMED_KEY ->
          item.configuration.groups().stream()
              .filter(each -> each.derive() == null)
              .forEach(this::sendWithARenamedKey);
      case EDIT -> item.write(new Change.Put(ID, 0, item.nextVersion(), title));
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

  /** The source sends what it has again, with one column under another name. */
  private void sendWithARenamedKey(GroupSpec group) {
    Cell cell = item.stated(group.name());
    if (!cell.hasRow() || cell.owed() != null) {
      return;
    }
    Version version = item.nextVersion();
    if (group.many()) {
      for (Child child : ChildList.read(cell.fields())) {
        readWithARenamedKey(group, child.fields())
            .map(read -> List.of(Child.live(child.key(), version, read)))
            .ifPresent(read -> item.write(Change.Children.some(ID, group.id(), read)));
      }
    } else {
      readWithARenamedKey(group, cell.fields())
          .ifPresent(read -> item.write(new Change.Put(ID, group.id(), version, read)));
    }
  }

  private Optional<Fields> readWithARenamedKey(GroupSpec group, Fields value) {
    FieldSpec renamed = oneOf(group.fields());
    ObjectNode event = Json.MAPPER.createObjectNode();
    ObjectNode fields = event.putObject("fields");
    for (FieldSpec field : group.fields()) {
      Object held =
          value.get(field.id()) instanceof List<?> list ? list.getFirst() : value.get(field.id());
      fields.put(field.equals(renamed) ? "renamed" : field.name(), Objects.toString(held, null));
    }
    try {
      return Optional.of(
          JsonMapping.read(
                  PATHS, group, Statements.read(PATHS, item.configuration, group, () -> true))
              .fieldsOf(event));
    } catch (InvalidInputException refusal) {
      assertThat(refusal).hasMessageContaining("may be its new name");
      return Optional.empty();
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
