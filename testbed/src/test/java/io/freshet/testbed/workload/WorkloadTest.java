package io.freshet.testbed.workload;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.google.common.base.Utf8;
import io.freshet.cli.cluster.Quillmarket;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.FieldSpec;
import io.freshet.model.config.GroupSpec;
import java.io.StringWriter;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class WorkloadTest {
  private static final int ITEMS = 100_000;
  private static final int CHANGES = 300_000;

  private final ChangeStream stream = new ChangeStream(7, ITEMS, Mix.QUILLMARKET);
  private final List<Write> writes = LongStream.range(0, CHANGES).mapToObj(stream::at).toList();
  private final Catalogue catalogue = new Catalogue(7);

  @Test
  void sourcesHaveTheirShares() {
    Map<Group, Long> counts = writes.stream().collect(groupingBy(Write::group, counting()));
    Map.of(
            Group.ENGAGEMENT, 50.0,
            Group.CATALOG, 10.0,
            Group.TOKENS, 8.0,
            Group.QUALITY, 8.0,
            Group.MODERATION, 4.0,
            Group.EMBEDDING, 4.0,
            Group.TAGS, 16.0 / 6)
        .forEach((group, percent) ->
            assertThat(100.0 * counts.get(group) / CHANGES).isCloseTo(percent, within(0.3)));
  }

  @Test
  void twoInAHundredComeTwiceAndTwoComeLate() {
    Set<Write> seen = new HashSet<>();
    int twice = 0;
    int late = 0;
    for (int number = 0; number < CHANGES; number++) {
      if (!seen.add(writes.get(number))) {
        twice++;
      } else if (writes.get(number).version() < ChangeStream.version(number)) {
        late++;
      }
    }
    assertThat(100.0 * twice / CHANGES).isCloseTo(2, within(0.2));
    assertThat(100.0 * late / CHANGES).isCloseTo(2, within(0.2));
  }

  @Test
  void aDeletionOutranksEveryWriteToItsItemEvenThoseThatFollowIt() {
    Map<Integer, Long> deletions = new HashMap<>();
    int afterDeletion = 0;
    for (Write write : writes) {
      if (write.kind() == Write.Kind.DELETE) {
        deletions.put(write.item(), write.version());
      } else if (deletions.containsKey(write.item())) {
        assertThat(write.version()).isLessThan(deletions.get(write.item()));
        afterDeletion++;
      }
    }
    assertThat(deletions).hasSize(CHANGES / 500);
    assertThat(afterDeletion).isPositive();
  }

  @Test
  void theHotSetMoves() {
    int hottest = stream.hotItem(1000, 0);
    assertThat(writes.subList(0, 20_000).stream().filter(write -> write.item() == hottest).count())
        .isBetween(600L, 1000L);
    assertThat(stream.hotItem(CHANGES, 0)).isNotEqualTo(hottest);
  }

  @Test
  void contentMatchesItsOwnVersionAndNoOther() {
    for (Group group : Group.ALL) {
      StringWriter json = new StringWriter();
      try (JsonGenerator out = JsonMapper.shared().createGenerator(json)) {
        out.writeStartObject();
        catalogue.writeFields(out, -3, group, 8);
        out.writeEndObject();
      }
      JsonNode served = JsonMapper.shared().readTree(json.toString());
      assertThat(catalogue.matches(served, -3, group, 8)).as(group.label()).isTrue();
      assertThat(catalogue.matches(served, -3, group, 9)).as(group.label()).isFalse();
    }
  }

  @Test
  void longTranscriptsSpanOneToSixtyKilobytes() {
    Catalogue wordy = new Catalogue(7, Content.of(Mix.LONG, false));
    IntSummaryStatistics bytes =
        IntStream.range(0, 300)
            .mapToObj(item -> (String) wordy.values(item, Group.TRANSCRIPT, 1).getFirst())
            .mapToInt(Utf8::encodedLength)
            .summaryStatistics();
    assertThat(bytes.getMin()).isBetween(800, 1300);
    assertThat(bytes.getMax()).isBetween(52_000, 68_000);
  }

  @Test
  void groupsAndFieldsAreThoseOfTheConfiguration() {
    Configuration configuration = Configuration.parse(Quillmarket.yaml());
    assertThat(configuration.groups()).hasSameSizeAs(Group.ALL);
    for (Group group : Group.ALL) {
      GroupSpec spec = configuration.group(group.id());
      assertThat(spec.name()).isEqualTo(group.label());
      assertThat(spec.fields().stream().map(FieldSpec::name)).isEqualTo(group.fields());
    }
  }
}
