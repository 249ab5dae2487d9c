package io.freshet.model.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import io.freshet.model.ItemId;
import io.freshet.model.config.Configuration;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PlainLineTest {
  private static final Configuration CONFIGURATION =
      Configuration.parse(
          """
          owner: g
          groups:
            g:
              fields:
                {t: text, k: keyword, l: long, d: double, b: boolean, w: timestamp, j: json,
                 v: {type: vector, dimensions: 3}, any: vector}
          """);
  private static final byte[] NOISE = "\"\\{}[],:.-+eE0019 \t\r\0\u001fténul😀".getBytes(UTF_8);
  private static final int ROUNDS = 100_000;

  private final Random random = new Random(1);

  @Test
  void whatItReadsIsWhatTheParserWould() {
    int read = 0;
    for (int round = 0; round < ROUNDS; round++) {
      read += isReadAlike(line().getBytes(UTF_8)) ? 1 : 0;
    }
    assertThat(read).isBetween(ROUNDS / 5, ROUNDS * 4 / 5);
  }

  @Test
  void soIsWhatItReadsOfADamagedLine() {
    int read = 0;
    for (int round = 0; round < 2 * ROUNDS; round++) {
      List<Byte> line = new ArrayList<>(Bytes.asList(line().getBytes(UTF_8)));
      int at = random.nextInt(line.size());
      byte noise = NOISE[random.nextInt(NOISE.length)];
      switch (random.nextInt(7)) {
        case 0, 1 -> line.set(at, noise);
        case 2, 3 -> line.add(at + 1, noise);
        case 4, 5 -> line.remove(at);
        default -> line.subList(at, line.size()).clear();
      }
      read += isReadAlike(Bytes.toArray(line)) ? 1 : 0;
    }
    assertThat(read).isGreaterThan(ROUNDS / 50);
  }

  @Test
  void eachLimitIsTheParsers() {
    for (int over = 0; over < 2; over++) {
      String keyword = quoted("x".repeat(ValueReader.MAX_KEYWORD_BYTES + over));
      for (String line :
          List.of(
              line(quoted("x".repeat(ItemId.MAX_BYTES + over)), "1", "'l':1"),
              line("'a'", "1", "'t':" + quoted("x".repeat(ValueReader.MAX_TEXT_BYTES + over))),
              line("'a'", "1", "'k':" + keyword),
              line("'a'", "1", "'k':[" + keyword + "]"),
              line(
                  "'a'",
                  "1",
                  "'k':[" + "'x',".repeat(ValueReader.MAX_KEYWORDS - 1 + over) + "'x']"))) {
        assertThat(isReadAlike(line.getBytes(UTF_8))).isEqualTo(over == 0);
      }
    }
  }

  /** Says whether it was read at all. What lies around it would mend a line that is cut short. */
  private boolean isReadAlike(byte[] line) {
    byte[] margin = pick("\"}}", "1}}", "}}}", "]}}").getBytes(UTF_8);
    byte[] bytes = Bytes.concat(margin, line, random.nextBoolean() ? margin : new byte[0]);
    ChangeLine plain =
        PlainLine.read(CONFIGURATION, ItemId.of("a"), bytes, margin.length, line.length);
    if (plain != null) {
      assertThat(plain.toChange(CONFIGURATION, null))
          .as(() -> new String(line, UTF_8))
          .isEqualTo(new ChangeReader(CONFIGURATION).parse(bytes, margin.length, line.length));
    }
    return plain != null;
  }

  private String line() {
    List<Supplier<String>> fields =
        new ArrayList<>(
            List.of(
                () -> "'t'~:~" + string(),
                () -> "'k':" + pick(string(), list(random.nextInt(4), this::string)),
                () -> "'l':~" + pick(number(), "" + integer()),
                () -> "'d':~" + number(),
                () -> "'b':~" + pick("true", "false", "null"),
                () -> "'w':" + pick("'2026-03-01T09:30:00.5+01:00'", "'2026-02-30'", "17"),
                () -> "'v':~" + list(random.nextInt(8) == 0 ? random.nextInt(5) : 3, this::number),
                () -> pick("'j':1", "'any':[1]", "'any':]", "'l':1", "'x':1")));
    Collections.shuffle(fields, random);
    return line(
        pick("'a'", string()),
        "" + integer(),
        fields.stream()
            .limit(1 + random.nextInt(2))
            .map(Supplier::get)
            .collect(Collectors.joining("~,~")));
  }

  private String line(String id, String version, String fields) {
    return "~{~'id':~%s,~'group':'g','version'~:~%s~,'fields':~{~%s~}~}~"
        .formatted(id, version, fields)
        .replace('\'', '"')
        .replace("~", pick("", " "));
  }

  private String string() {
    return quoted(
        Stream.generate(() -> pick("a", "word ", "é", "日本", "😀", "]", "},", ":", "\u007f", " "))
                .limit(random.nextInt(9))
                .collect(Collectors.joining())
            + (random.nextInt(10) == 0 ? pick("\\n", "\\\"", "\\u00e9") : ""));
  }

  private long integer() {
    return random.nextLong() >> random.nextInt(Long.SIZE);
  }

  private String number() {
    return switch (random.nextInt(5)) {
      case 0 -> Double.toString(Double.longBitsToDouble(random.nextLong()));
      case 1 -> Float.toString(random.nextFloat() - 0.5f);
      case 2 -> pick("0", "-0", "-0.0", "-1e-60", "1E+2", "1e999", "9007199254740993", "3e38");
      default -> BigDecimal.valueOf(integer(), random.nextInt(20)).toPlainString();
    };
  }

  private static String list(int count, Supplier<String> element) {
    return Stream.generate(element).limit(count).collect(Collectors.joining("~,~", "[~", "~]"));
  }

  private static String quoted(String text) {
    return "'" + text + "'";
  }

  private String pick(String... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
