package io.freshet.sources.values;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.freshet.model.InvalidInputException;
import io.freshet.model.config.FieldSpec;
import io.freshet.model.config.FieldType;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConversionTableTest {
  private final Random random = new Random(1);

  @Test
  void numbersAndIntervalsSurviveTheirText() {
    for (int i = 0; i < 2000; i++) {
      long whole = random.nextLong() >> random.nextInt(64);
      double real = random.nextGaussian() * Math.pow(10, random.nextInt(-300, 300));
      long seconds = random.nextInt();
      assertThat(read(ColumnType.INTEGER, whole, FieldType.LONG)).isEqualTo(whole);
      assertThat(read(ColumnType.JSON, whole, FieldType.KEYWORD)).isEqualTo(Long.toString(whole));
      assertThat(read(ColumnType.FRACTION, real, FieldType.DOUBLE)).isEqualTo(real);
      assertThat(read(ColumnType.INTERVAL, Duration.ofSeconds(seconds), FieldType.LONG))
          .isEqualTo(seconds);
    }
  }

  @Test
  void anyTextIsConvertedOrRefused() {
    List<String> pieces =
        List.of(
            "",
            " ",
            "-",
            "+",
            "0",
            "1",
            "99999999999",
            ".",
            ",",
            ":",
            "e",
            "[",
            "]",
            "{",
            "}",
            "\"",
            "null",
            "P",
            " days");
    for (int i = 0; i < 30_000; i++) {
      String text =
          random
              .ints(random.nextInt(6), 0, pieces.size())
              .mapToObj(pieces::get)
              .collect(Collectors.joining());
      ColumnType column = anyOf(ColumnType.values());
      FieldType field = anyOf(FieldType.values());
      Throwable refusal = catchThrowable(() -> read(column, text, field));
      if (refusal != null) {
        assertThat(refusal)
            .as("%s '%s' as %s", column, text, field)
            .isInstanceOf(InvalidInputException.class);
      }
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "-$1,234.50|-1234.5",
        "1.234,50 €|1234.5",
        "($0.05)|-0.05",
        "￥1,234|1234",
        "kr. 7,00|7"
      })
  void moneyIsReadInAnyLocale(String text, double amount) {
    assertThat(read(ColumnType.MONEY, text, FieldType.DOUBLE)).isEqualTo(amount);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          FRACTION  | 1.5                 | LONG
          INTEGER   | 9223372036854775808 | LONG
          INTEGER   | 2                   | BOOLEAN
          TEXT      | 1,234               | DOUBLE
          MONEY     | 1.234 KD            | DOUBLE
          TIMESTAMP | 2026-03-01          | LONG
          JSON      | {"state":"down"}    | KEYWORD
          JSON      | 1e999999999         | KEYWORD
          JSON      | [null,1]            | VECTOR
          """)
  void valueThatWouldChangeIsRefused(ColumnType column, String text, FieldType field) {
    assertThatThrownBy(() -> read(column, text, field)).isInstanceOf(InvalidInputException.class);
  }

  private <T> T anyOf(T[] choices) {
    return choices[random.nextInt(choices.length)];
  }

  private static Object read(ColumnType column, Object text, FieldType field) {
    return ConversionTable.read(
        new ColumnValue.Scalar(column, text.toString()),
        new FieldSpec(0, "f", field, true, 1, false, 0));
  }
}
