package io.freshet.model.saved;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Child;
import io.freshet.model.ChildList;
import io.freshet.model.Fields;
import io.freshet.model.InvalidInputException;
import io.freshet.model.ItemId;
import io.freshet.model.KnownFields;
import io.freshet.model.Marks;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.json.ChangeReader;
import io.freshet.model.json.Json;
import io.freshet.model.json.RecordWriter;
import io.freshet.model.json.ValueReader;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Whatever staging can hold goes through a backup and back. */
class BlockTest {
  private static final Configuration CONFIGURATION =
      Configuration.parse(
          """
          owner: g
          groups:
            g:
              fields: {a: text, b: text, c: text, j: json, k: keyword, n: long, d: double, t: timestamp, v: vector}
            rounded:
              fields: {float: vector, half: {type: vector, precision: half}, byte: {type: vector, precision: byte}}
          """);
  private static final List<String> TEXTS =
      List.of(
          "", "\u0001".repeat(ValueReader.MAX_TEXT_BYTES), "\uD83D\uDE00\"\\\n".repeat(149_000));
  private static final List<List<?>> EXTREMES =
      List.of(
          TEXTS,
          TEXTS,
          TEXTS,
          // Release 0.3.0 stored a Kafka event's 1e999 as Infinity.
          List.of(
              "[".repeat(Json.MAX_NESTING) + "]".repeat(Json.MAX_NESTING),
              "[Infinity,-Infinity]",
              "1e-999"),
          List.of(
              List.of(),
              "k".repeat(ValueReader.MAX_KEYWORD_BYTES),
              Collections.nCopies(ValueReader.MAX_KEYWORDS, "k")),
          List.of(Long.MIN_VALUE, Long.MAX_VALUE),
          List.of(Double.MIN_VALUE, -Double.MAX_VALUE),
          List.of(
              Instant.parse("0000-01-01T00:00:00Z"), Instant.parse("9999-12-31T23:59:59.999999Z")),
          List.of(new float[] {Float.MIN_VALUE, 1e19f}, new float[4096]));

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
  void valuesAtEveryLimitComeBack(long seed) {
    Random random = new Random(seed * 7919);
    Fields value =
        Fields.of(EXTREMES.stream().map(all -> all.get(random.nextInt(all.size()))).toArray());
    assertComesBack(0, value);
  }

  @ParameterizedTest
  @CsvSource({
    "float, 0.5, -1e-60",
    "half, 0.5, -1e-9",
    "byte, 0.5, -1e-9",
    "half, 0.0001, -65504",
    "byte, 0.0001, -65504",
    "half, 0.0001, 0",
    "byte, 0.0001, 0"
  })
  void roundedVectorsComeBack(String field, String first, String second) {
    assertComesBack(1, vector(field, first, second));
  }

  @Test
  void vectorThatRoundingWouldTakeOutOfItsRangeIsRefused() {
    assertThatThrownBy(() -> vector("byte", "0.00006103515625", "0"))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContaining("from 0.0001");
  }

  private static Fields vector(String field, String first, String second) {
    byte[] line =
        "{'id':'a','group':'rounded','version':1,'fields':{'%s':[%s,%s]}}"
            .formatted(field, first, second)
            .replace('\'', '"')
            .getBytes(UTF_8);
    return ((Change.Valued) new ChangeReader(CONFIGURATION).read(line, 0, line.length)).fields();
  }

  private static void assertComesBack(int group, Fields value) {
    Change.RestoreCell saved =
        new Change.RestoreCell(
            ItemId.of("a"),
            new Cell(group, 0, Version.of(Long.MAX_VALUE), null, false, 0, value),
            null);
    byte[] block = new BlockWriter(CONFIGURATION).add(saved).finish();
    // A failure would print megabytes.
    assertThat(BlockReader.read(CONFIGURATION, block, Assertions::fail).equals(List.of(saved)))
        .isTrue();

    byte[] line =
        Json.render(out -> {
          out.writeStartObject().writeStringProperty("cell", CONFIGURATION.group(group).name());
          out.writeStringProperty("id", "a").writeNumberProperty("version", Long.MAX_VALUE);
          RecordWriter.writeFields(out.writeName("fields"), CONFIGURATION.group(group), value);
          out.writeEndObject();
        });
    assertThat(ChangeReader.forBackup(CONFIGURATION).read(line, 0, line.length).equals(saved))
        .as("as an earlier release's line")
        .isTrue();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
  void cellsComeBackUnderAnyOtherIds(long seed) {
    Random random = new Random(seed * 7919);
    Configuration from = shuffled(random);
    Configuration to = shuffled(random);
    assertThat(BlockReader.read(to, blockOf(from), Assertions::fail)).isEqualTo(cellsOf(to, 0));
  }

  @Test
  void cellWithoutAPlaceIsRefusedAlone() {
    Configuration from = shuffled(new Random(1));
    Configuration to = Configuration.parse(from.yaml().replace("n: long", "n: double"));
    List<String> refusals = new ArrayList<>();
    assertThat(BlockReader.read(to, blockOf(from), refusals::add))
        .containsExactly(cellsOf(to, 0).getLast());
    assertThat(refusals).hasSize(3).allMatch(reason -> reason.contains("of the saved type"));
  }

  @Test
  void damagedBlockIsReadOrRefused() {
    Random random = new Random(1);
    Configuration configuration = shuffled(random);
    int refused = 0;
    for (int round = 0; round < 20_000; round++) {
      byte[] block = blockOf(configuration);
      int at = random.nextInt(block.length - 5);
      byte[] noise =
          round % 2 == 0 ? new byte[] {(byte) random.nextInt()} : new byte[] {-1, -1, -1, -1, 7};
      System.arraycopy(noise, 0, block, at, noise.length);
      try {
        BlockReader.read(configuration, block, _ -> {});
      } catch (InvalidInputException e) {
        refused++;
      }
    }
    assertThat(refused).isPositive();
  }

  private static Configuration shuffled(Random random) {
    List<String> groups = new ArrayList<>();
    for (String start : List.of("own: {", "other: {", "parts: {many: true, ")) {
      List<String> fields =
          new ArrayList<>(List.of("t: text", "n: long", "k: keyword", "late: text"));
      Collections.shuffle(fields, random);
      groups.add(start + "fields: {" + String.join(", ", fields) + "}}");
    }
    Collections.shuffle(groups, random);
    return Configuration.parse("{owner: own, groups: {" + String.join(", ", groups) + "}}");
  }

  private static byte[] blockOf(Configuration configuration) {
    BlockWriter block = new BlockWriter(configuration);
    cellsOf(configuration, 77).forEach(block::add);
    return block.finish();
  }

  /** A value with marks, a list of children, a child's own row, and a tombstone's debt. */
  private static List<Change.RestoreCell> cellsOf(Configuration configuration, long sequence) {
    GroupSpec own = configuration.group("own");
    GroupSpec parts = configuration.group("parts");
    GroupSpec childRows = configuration.childRowsOf(parts);
    int other = configuration.group("other").id();
    Version version = Version.of(3, 4);
    ItemId id = ItemId.of("a");
    Marks marks =
        knowing(own)
            .withInherited(List.of(new Marks.Inherited(other, version, version)))
            .withSeenAt(sequence)
            .withUnsettledAt(sequence)
            .withFetched(true);
    Fields children =
        ChildList.write(
            parts,
            new ChildList.Header(version, null),
            List.of(Child.live("1", version, valueOf(parts)), Child.removed("2", version)));
    return List.of(
        new Change.RestoreCell(
            id, new Cell(own.id(), sequence, version, null, true, 0, valueOf(own), marks), null),
        new Change.RestoreCell(
            id, new Cell(parts.id(), sequence, version, null, false, 0, children), null),
        new Change.RestoreCell(
            ItemId.apart(parts.id(), id.utf8()),
            new Cell(
                parts.id(),
                sequence,
                version,
                null,
                false,
                0,
                valueOf(childRows),
                knowing(childRows)),
            null),
        new Change.RestoreCell(
            id, new Cell(other, sequence, null, version, false, 0, null), version));
  }

  private static Marks knowing(GroupSpec group) {
    return Marks.NONE.withKnown(
        KnownFields.of(group.fieldSlots(), id -> id != group.field("late").id())
            .asMarkOf(valueOf(group)));
  }

  private static Fields valueOf(GroupSpec group) {
    Object[] values = new Object[group.fieldSlots()];
    values[group.field("t").id()] = "Rye";
    values[group.field("n").id()] = 7L;
    return Fields.of(values);
  }
}
