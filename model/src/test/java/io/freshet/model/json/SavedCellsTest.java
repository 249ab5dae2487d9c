package io.freshet.model.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.InvalidInputException;
import io.freshet.model.ItemId;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Whatever staging can hold goes through a backup and back. */
class SavedCellsTest {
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
    byte[] line = SavedCells.write(CONFIGURATION, CONFIGURATION.group(group), saved);
    Change read = ChangeReader.forBackup(CONFIGURATION).read(line, 0, line.length);
    // A failure would print megabytes.
    assertThat(read.equals(saved)).isTrue();
  }
}
