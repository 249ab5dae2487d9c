package io.freshet.model.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.freshet.model.Fields;
import io.freshet.model.InvalidInputException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ConfigurationTest {
  private static final String YAML =
      """
      owner: catalog
      groups:
        catalog:
          fields: {title: {type: text, weight: 3}, creator_id: keyword, look: vector}
        moderation:
          fields: {state: keyword, strikes: long}
          hide_when: {state: [taken_down], strikes: 3}
          lookup: {url: "http://replica/{id}"}
        engagement:
          versions: staging
          fields: {views: long, raw: json}
        tokens:
          derive: {from: [catalog.title], model: 2, url: "http://tokens"}
          fields: {tokens: keyword}
        creator:
          link: catalog.creator_id
          fields: {name: text}
      sources:
        db: {type: postgres, password: hunter2}
      """;
  private static final Configuration FIRST = Configuration.parse(YAML);

  private static String edited(String from, String to) {
    assertThat(YAML).contains(from);
    return YAML.replace(from, to);
  }

  @Test
  void secondChangeDoesNotHideAChangeOfWeights() {
    String yaml = "owner: c\ngroups:\n  c: {fields: {title: {type: text, weight: %d}}}\n";
    Configuration first = Configuration.parse(yaml.formatted(1));
    Configuration weighted = first.next(yaml.formatted(2)).next();
    Configuration last = weighted.next(weighted.yaml() + "  g: {fields: {x: long}}\n").next();

    assertThat(last.mayRankOtherThan(first.version())).isTrue();
    assertThat(last.ranksOtherThan(first)).isTrue();
    assertThat(last.mayRankOtherThan(weighted.version())).isFalse();
    assertThat(last.mayRankOtherThan(last.version())).isFalse();
  }

  @Test
  void readsEveryKindOfGroup() {
    assertThat(FIRST.group("catalog").fields())
        .containsExactly(
            new FieldSpec(0, "title", FieldType.TEXT, true, 3, true, 0),
            new FieldSpec(1, "creator_id", FieldType.KEYWORD, true, 1, true, 0),
            new FieldSpec(2, "look", FieldType.VECTOR, true, 1, true, 0));
    assertThat(FIRST.group("moderation").hides(Fields.of("fine", 3L))).isTrue();
    assertThat(FIRST.group("moderation").hides(Fields.of("fine", 2L))).isFalse();
    assertThat(FIRST.group("engagement").numberedByStaging()).isTrue();
    assertThat(FIRST.group("engagement").field("raw").indexed()).isFalse();
    assertThat(FIRST.group("tokens").derive().from()).containsExactly(new FieldRef(0, 0));
    assertThat(FIRST.group("creator").link()).isEqualTo(new FieldRef(0, 1));
    assertThat(FIRST.sources()).containsOnlyKeys("db");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          hide_when | hide_wen | line 7, groups.moderation.hide_wen: unknown key 'hide_wen'; did you mean 'hide_when'?
          views: long | views: int | line 11, groups.engagement.fields.views: unknown type 'int'; the choices are boolean,
          owner: catalog | owner: catalgo | line 1, owner: unknown group 'catalgo'; did you mean 'catalog'?
          owner: catalog | owner: tokens | derived or linked
          owner: catalog | `` | owner: missing
          strikes: 3 | strikes: many | expected a whole number
          [taken_down] | [] | the list is empty
          link: catalog.creator_id | link: tokens.tokens | derived or linked
          [catalog.title] | [tokens.tokens] | derived or linked
          catalog.creator_id | catalog.title | must be a keyword
          weight: 3 | weight: -1 | must be above 0
          weight: 3 | dimensions: 3 | applies to vector fields
          look: vector | look: {type: vector, dimensions: 5000} | from 1 to 4096
          raw: json | a.b: json | 'a.b' is not a valid name
          raw: json | views: json | line 11: bad YAML: Duplicate
          raw: json | raw: *other | aliases
          {name: text} | {} | 1 to 256 fields
          password: hunter2} | password: hunter2, ]} | line 19: bad YAML
          """)
  void namesTheCauseAndThePlace(String from, String to, String message) {
    assertThatThrownBy(() -> Configuration.parse(edited(from, to)))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContaining(message)
        .hasMessageNotContaining("hunter2");
  }

  @ParameterizedTest
  @CsvSource({
    "b.to, a.to, c.to, a cycle: b to b",
    "c.to, b.to, a.to, a cycle: b to c to b",
    "a.to, b.to, c.to, at most 2 hops"
  })
  void refusesLinksThatFormACycleOrHaveThreeHops(String b, String c, String d, String message) {
    String yaml =
        """
        owner: a
        groups:
          a: {fields: {to: keyword}}
          b: {link: %s, fields: {to: keyword}}
          c: {link: %s, fields: {to: keyword}}
          d: {link: %s, fields: {to: keyword}}
        """
            .formatted(b, c, d);
    assertThatThrownBy(() -> Configuration.parse(yaml))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContaining(message);
  }

  @Test
  void damagedTextIsOnlyEverInvalidInput() {
    Random random = new Random(1);
    List<String> texts =
        new ArrayList<>(List.of("", "[".repeat(100_000), "a: b\n---\nc: d", "\0", "? [a]\n: b"));
    String marks = "{}[]:,&*!|>'\"%@`#-? \n\t0.";
    for (int i = 0; i < 3000; i++) {
      StringBuilder text = new StringBuilder(YAML);
      for (int edits = 1 + random.nextInt(3); edits > 0; edits--) {
        text.setCharAt(random.nextInt(text.length()), marks.charAt(random.nextInt(marks.length())));
      }
      texts.add(text.toString());
    }
    int refused = 0;
    for (String text : texts) {
      try {
        Configuration.parse(text);
      } catch (InvalidInputException e) {
        refused++;
      }
    }
    assertThat(refused).isGreaterThan(texts.size() / 2);
  }

  @Test
  void idsSurviveReorderingAndEncoding() {
    Plan plan =
        FIRST.next(
            edited("groups:\n", "groups:\n  quality: {fields: {score: double}}\n")
                .replace("{views: long", "{likes: long, views: long"));
    Configuration next = plan.next();

    assertThat(plan.steps())
        .containsExactly(
            new Plan.Step("add field engagement.likes", false),
            new Plan.Step("add group quality", false));
    assertThat(next.version()).isEqualTo(2);
    assertThat(next.group("catalog")).isEqualTo(FIRST.group("catalog"));
    assertThat(next.group("quality").id()).isEqualTo(5);
    assertThat(next.group("engagement").field("views").id()).isZero();
    assertThat(next.group("engagement").field("likes").id()).isEqualTo(2);
    assertThat(Configuration.decode(next.encode())).isEqualTo(next);
  }

  @Test
  void aRemovedFieldsIdIsNeverGivenAgain() {
    Configuration without =
        Configuration.decode(FIRST.next(edited(", raw: json", "")).target().encode());
    assertThat(without.next(YAML).next().group("engagement").field("raw").id()).isEqualTo(2);
  }

  @Test
  void theSameTextChangesNothing() {
    assertThat(FIRST.next(YAML)).isEqualTo(new Plan(FIRST, List.of()));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          weight: 3 | weight: 2 | change weight of catalog.title to 2.0 | false
          model: 2 | model: 3 | derive every item with model 3 of tokens, while the present model serves | false
          //replica | //other | change lookup of moderation | false
          hunter2 | other | change source db | false
          views: long | views: double | change type of engagement.views to double | true
          strikes: 3 | strikes: 4 | change hide_when of moderation | true
          , raw: json | '' | remove field engagement.raw | true
          """)
  void classesEachChange(String from, String to, String description, boolean rebuild) {
    Plan plan = FIRST.next(edited(from, to));
    assertThat(plan.steps()).containsExactly(new Plan.Step(description, rebuild));
    assertThat(plan.next().building() != null).isEqualTo(rebuild);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          versions: staging | versions: source | change versions of engagement
          owner: catalog | owner: moderation | change the owner
          raw: json | raw: text | convert the stored values of engagement.raw
          """)
  void refusesWhatNoRebuildCanDo(String from, String to, String description) {
    assertThatThrownBy(() -> FIRST.next(edited(from, to))).hasMessageContaining(description);
  }

  @Test
  void aRebuildIsBuiltThenSwitchedToThenRetired() {
    Configuration building = FIRST.next(edited("views: long", "views: double")).next();
    Configuration switched = Transition.switchOver(building);
    Configuration retired = Transition.retire(switched);

    assertThat(building.yaml()).isEqualTo(YAML);
    assertThat(building.indexes()).extracting(Configuration::index).containsExactly(0L, 2L);
    assertThat(switched.indexes()).extracting(Configuration::index).containsExactly(2L, 0L);
    assertThat(switched.indexes()).allMatch(index -> index.isRetyped(index.group("engagement")));
    assertThat(retired.indexes()).containsExactly(retired);
    assertThat(List.of(building, switched, retired))
        .allSatisfy(step -> assertThat(Configuration.decode(step.encode())).isEqualTo(step));
    assertThat(building.next(retired.yaml()).next()).isEqualTo(building);
    assertThatThrownBy(() -> building.next(edited("weight: 3", "weight: 2")))
        .hasMessageContaining("under way");
  }

  @Test
  void aRollbackBringsARemovedFieldsValuesBack() {
    Configuration building = FIRST.next(edited(", raw: json", "")).next();
    Plan back = Transition.retire(Transition.switchOver(building)).rollback();

    assertThat(back.steps()).containsExactly(new Plan.Step("restore field engagement.raw", true));
    assertThat(back.target().groups()).isEqualTo(FIRST.groups());
    assertThatThrownBy(FIRST::rollback).hasMessageContaining("no earlier configuration");
  }

  @Test
  void applyingTheEarlierFileAgainBringsARemovedGroupBack() {
    Configuration wide =
        FIRST.next(edited("groups:\n", "groups:\n  more: {fields: {n: long}}\n")).next();
    Configuration narrow = Transition.retire(Transition.switchOver(wide.next(YAML).next()));
    Plan back = narrow.next(wide.yaml());

    assertThat(back.steps()).containsExactly(new Plan.Step("restore group more", true));
    assertThat(back.target().groups()).isEqualTo(wide.groups());
  }

  @Test
  void anEpochOutlastsChangesAndEncoding() {
    Configuration building = FIRST.inEpoch(77).next(edited(", raw: json", "")).next();
    Configuration switched = Transition.switchOver(building);

    assertThat(Configuration.decode(switched.encode())).isEqualTo(switched);
    assertThat(switched.indexes()).extracting(Configuration::epoch).containsExactly(77L, 77L);
  }

  @Test
  void aNextModelKeepsItsIdThroughOtherChangesAndNeverSharesIt() {
    String third = edited("model: 2", "model: 3");
    Configuration preparing = FIRST.next(third).next();
    int id = preparing.group("tokens@next").id();
    Configuration later = preparing.next(third.replace("hunter2", "other")).next();
    Configuration switched = Transition.retire(Transition.switchOver(later.switchModels().next()));
    Configuration back = switched.rollback().next();

    assertThat(later.group("tokens")).isEqualTo(FIRST.group("tokens"));
    assertThat(switched.group("tokens").id()).isEqualTo(id);
    assertThat(switched.discardedGroups()).containsExactly(FIRST.group("tokens"));
    assertThat(back.group("tokens@next").derive()).isEqualTo(FIRST.group("tokens").derive());
    assertThat(back.group("tokens@next").id()).isGreaterThan(id);
    assertThat(preparing.rollback().next().groups()).isEqualTo(FIRST.groups());
    assertThat(preparing.next(edited("model: 2", "model: 4")).next().group("tokens@next").id())
        .isGreaterThan(id);
    assertThat(List.of(preparing, later, switched, back))
        .allSatisfy(each -> assertThat(Configuration.decode(each.encode())).isEqualTo(each));
  }

  @Test
  void aModelMustChangeWhenInputsDo() {
    assertThatThrownBy(() -> FIRST.next(edited("[catalog.title]", "[catalog.creator_id]")))
        .hasMessageContaining("raise it");
  }

  @Test
  void anUnknownEncodingIsRefused() {
    assertThatThrownBy(() -> Configuration.decode(ByteString.copyFrom(new byte[] {9})))
        .hasMessageContaining("format 9");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "# \uD83D\uDE00\nsources:\n  s: {type: kafka}\nowner: g\ngroups: {g: {fields: {f: text}}}",
        "owner: g\ngroups:\n  g: {fields: {f: text}}\nsources:\n  s:\n    type: kafka # last\n",
        "owner: g\n? sources\n: {s: {type: kafka}}\n? groups\n: {g: {fields: {f: text}}}\n",
        "  owner: g\n  groups: {g: {fields: {f: text}}}\n  sources:\n    s: {type: kafka}\n...\n",
        "{owner: g, groups: {g: {fields: {f: text}}}, sources: {s: {type: kafka}} # last\n,}",
        "{owner: g, sources: {s: {type: kafka}}, groups: {g: {fields: {f: text}}}}",
        "{\"owner\":\"g\",\"groups\":{\"g\":{\"fields\":{\"f\":\"text\"}}},\"sources\":{\"s\":{\"type\":\"kafka\"}}}",
        "\uFEFF---\r\n  owner: g\r\n  sources:\r\n    s: {type: kafka}\r\n  groups: {g: {fields: {f: text}}}\r\n"
      })
  void textWithoutItsSourcesIsNoLongerAndHasTheSameGroups(String yaml) {
    String rest = Setting.without(yaml, "sources");
    assertThat(rest).hasSizeLessThan(yaml.length()).doesNotContain("kafka");
    assertThat(Configuration.parse(rest).groups()).isEqualTo(Configuration.parse(yaml).groups());
  }

  @Test
  void anEmojiMayStandAnywhere() {
    for (int at = 1015; at < 1030; at++) {
      String yaml =
          "#" + "x".repeat(at) + "\uD83D\uDE00\nowner: g\ngroups: {g: {fields: {f: text}}}";
      assertThat(Configuration.parse(Setting.without(yaml, "sources")).groups()).hasSize(1);
    }
  }

  @Test
  void restoredClusterStaysClosedThroughChangesUntilItIsOpened() {
    Configuration building = FIRST.inEpoch(77).next(edited(", raw: json", "")).next();
    Configuration changed =
        Transition.retire(Transition.switchOver(Configuration.decode(building.encode())));
    assertThat(changed.restoring()).isEqualTo(Restoring.LOADING);
    assertThat(Configuration.decode(changed.restoring(Restoring.NO).encode()).restoring())
        .isEqualTo(Restoring.NO);
  }
}
