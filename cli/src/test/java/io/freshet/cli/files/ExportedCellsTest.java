package io.freshet.cli.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.model.config.FieldType;
import io.freshet.storage.Location;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

/** What databases, data frames and spreadsheets do to the cells of a CSV file. */
class ExportedCellsTest {
  @TempDir Path folder;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          101.0       | 101
          101,00      | 101
          ="00123"    | 00123
          '00124      | 00124
          1,234       | 1234
          1.234.567   | 1234567
          1 234       | 1234
          1.001E+03   | 1001
          1e+05       | 100000
          1.2345678E7 | 12345678
          """)
  void respelledIdStopsTheImportUntilAFlagSaysWhatItIs(String cell, String id) throws IOException {
    String text = "id;title\n7;a\n" + cell + ";b\n";
    assertThatThrownBy(() -> read(text))
        .hasMessageContainingAll("line 3", cell, "--ids plain", "--ids text");
    assertThat(read(text, "--ids", "plain")).containsExactly("7|a", id + "|b");
    assertThat(read(text, "--ids", "text")).containsExactly("7|a", cell + "|b");
  }

  @ParameterizedTest
  @ValueSource(strings = {"1.23E+11", "1,23451E+17", "9007199254740992.0", "1.2e+16"})
  void roundedIdIsNeverGuessed(String cell) throws IOException {
    String text = "id;title\n" + cell + ";b\n";
    assertThatThrownBy(() -> read(text)).hasMessageContainingAll("rounded", "--ids text");
    assertThat(read(text, "--ids", "plain")).singleElement().asString().contains("rounded");
    assertThat(read(text, "--ids", "text")).containsExactly(cell + "|b");
  }

  @ParameterizedTest
  @ValueSource(strings = {"1.0 1.1 2.3", "192.168.100.200 10.0.0.1", "12e45 1E5 '90s' v1.0 007 -5"})
  void idsThatOnlyResembleNumbersNeedNoFlag(String ids) throws IOException {
    List<String> rows = Arrays.stream(ids.split(" ")).map(id -> id + "|a").toList();
    assertThat(read("id|title\n" + String.join("\n", rows))).isEqualTo(rows);
  }

  @Test
  void respelledIdAfterTheSampleStopsTheImportToo() {
    assertThatThrownBy(() -> read("id,title\n" + "7,a\n".repeat(1500) + "8.0,b\n"))
        .hasMessageContainingAll("line 1502", "--ids plain");
  }

  @ParameterizedTest
  @ValueSource(strings = {"creator", "code"})
  void linksAndNumberedTakedownsAreReadLikeIds(String column) throws IOException {
    String text = "id," + column + ",label\na,2.0,2.0\nb,,\n";
    assertThatThrownBy(() -> read(text)).hasMessageContainingAll(column, "--ids plain");
    assertThat(read(text, "--ids", "plain")).containsExactly("a|2|2.0", "b|-|-");
  }

  @Test
  void escapedNullIsNoValueUnlessOnlyEmptyCellsAre() throws IOException {
    String text = "id\ttitle\tlabel\tcount\na\t\\N\t\\N\t\\N\n";
    assertThat(read(text)).containsExactly("a|-|-|-");
    assertThat(read(text, "--null", "")).containsExactly("a|\\N|\\N|-");
  }

  @ParameterizedTest
  @CsvSource({"NULL,1", "null,1", "NULL,NULL", "NA,NA", "None,None"})
  void markAmongWordsStopsTheImportUntilAFlagSaysWhatItIs(String mark, String count)
      throws IOException {
    String text = "id,label,count\na," + mark + ",1\nb,x," + count + "\n";
    assertThatThrownBy(() -> read(text))
        .hasMessageContainingAll("line 2", "--null '" + mark + "'", "--null ''");
    assertThat(read(text, "--null", mark)).startsWith("a|-|1");
    assertThat(read(text, "--null", "")).startsWith("a|" + mark + "|1");
  }

  @Test
  void markIsAWordInAFileThatLeavesItsMissingNumbersEmpty() throws IOException {
    assertThat(read("id,label,count\na,NULL,1\nb,NA,\n")).containsExactly("a|NULL|1", "b|NA|-");
    assertThat(read("id,label\na,NA\nb,None\n")).containsExactly("a|NA", "b|None");
  }

  @Test
  void marksOfPandasAreNoValue() throws IOException {
    assertThat(read("id,count,at\na,<NA>,NaT\n")).containsExactly("a|-|-");
  }

  @Test
  void escapesOfADatabaseStopTheImportUntilAFlagSaysWhatTheyAre() throws IOException {
    String text = "id\ttitle\na\tone\\ttwo\\\\three\n";
    assertThatThrownBy(() -> read(text)).hasMessageContainingAll("--escapes all", "--escapes none");
    assertThat(read(text, "--escapes", "all")).containsExactly("a|one\ttwo\\three");
    assertThat(read(text, "--escapes", "none")).containsExactly("a|one\\ttwo\\\\three");
    assertThatThrownBy(() -> read("id|title\na|x\\ny\nb|\\N\n")).hasMessageContaining("--escapes");
  }

  @Test
  void backslashesOfOtherFilesAreText() throws IOException {
    assertThat(read("id,title\na,C:\\new\n")).containsExactly("a|C:\\new");
    assertThat(read("id\ttitle\na\tC:\\new\nb\tC:\\Users\n")).startsWith("a|C:\\new");
  }

  @ParameterizedTest
  @ValueSource(strings = {",", "\t"})
  void quotesEscapedByBackslashesAreNamed(String delimiter) throws IOException {
    String text = "id" + delimiter + "title\na" + delimiter + "\"say \\\"hi\\\" now\"\n";
    assertThatThrownBy(() -> read(text)).hasMessageContaining("--escapes quotes");
    assertThat(read(text, "--escapes", "quotes")).containsExactly("a|say \"hi\" now");
  }

  @Test
  void twoObjectsOnOneLineAreRefusedInPlainWords() {
    assertThatThrownBy(() -> JsonLinesTable.parseJson("{} {}"))
        .hasMessageContaining("a line of its own");
  }

  /** Writers as the manuals of PostgreSQL's COPY, MySQL's OUTFILE and Spark describe them. */
  @Test
  void anyTextSurvivesEachProgramsEscapes() throws IOException {
    UnaryOperator<String> doubled = text -> text.replace("\\", "\\\\");
    roundTrip('\t', "all", text -> doubled.apply(text).replace("\t", "\\t").replace("\n", "\\n"));
    roundTrip('\t', "all", text -> doubled.apply(text).replace("\t", "\\\t").replace("\n", "\\\n"));
    roundTrip(',', "all", text -> '"' + doubled.apply(text).replace("\"", "\\\"") + '"');
    roundTrip(
        ',',
        "quotes",
        text ->
            text.matches("[^,\"\n]*")
                ? text
                : '"' + doubled.apply(text).replace("\"", "\\\"") + '"');
  }

  private void roundTrip(char delimiter, String escapes, UnaryOperator<String> writer)
      throws IOException {
    Random random = new Random(26);
    String letters = "\\\\\",\t\n Nntx41é";
    StringBuilder file = new StringBuilder("id" + delimiter + "title" + delimiter + "count\n");
    List<String> expected = new ArrayList<>();
    for (int row = 0; row < 3000; row++) {
      StringBuilder text = new StringBuilder();
      random
          .ints(1 + random.nextInt(6), 0, letters.length())
          .forEach(at -> text.append(letters.charAt(at)));
      String title = text.toString();
      if (title.equals(title.strip()) && !title.equals("\\N")) {
        file.append("r" + row + delimiter + writer.apply(title) + delimiter + "\\N\n");
        expected.add("r" + row + "|" + title + "|-");
      }
    }
    assertThat(read(file.toString(), "--escapes", escapes)).isEqualTo(expected);
  }

  /** Each row's cells, with a dash for no value, or its problem. */
  private List<String> read(String text, String... flags) throws IOException {
    FileOptions options = new FileOptions();
    new CommandLine(options).setCaseInsensitiveEnumValuesAllowed(true).parseArgs(flags);
    List<Column> columns = new ArrayList<>(List.of(Column.id(options)));
    for (String name : text.lines().findFirst().orElseThrow().substring(3).split("\\W")) {
      columns.add(
          switch (name) {
            case "title" -> Column.field(name, FieldType.TEXT, options);
            case "count" -> Column.field(name, FieldType.LONG, options);
            case "at" -> Column.field(name, FieldType.TIMESTAMP, options);
            case "creator" -> Column.field(name, FieldType.KEYWORD, options).asLink();
            case "code" -> Column.field(name, FieldType.KEYWORD, options).hidingAt(List.of("2"));
            default -> Column.field(name, FieldType.KEYWORD, options);
          });
    }
    List<String> rows = new ArrayList<>();
    Path file = Files.writeString(folder.resolve("a.csv"), text);
    try (TypedRows in = TypedRows.open(Location.of(file), columns, options)) {
      for (Row row = in.next(); row != null; row = in.next()) {
        rows.add(
            row.problem() != null
                ? row.problem()
                : String.join(
                    "|",
                    Arrays.stream(row.cells())
                        .map(cell -> cell == null ? "-" : cell.asString())
                        .toList()));
      }
    }
    return rows;
  }
}
