package io.freshet.cli.files;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.model.InvalidInputException;
import io.freshet.model.config.FieldType;
import io.freshet.storage.Location;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

class TypedRowsTest {
  @TempDir Path folder;
  private final FileOptions options = new FileOptions();

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id,view_count,score\né,1200,0.5\n",
        "\uFEFFid,view_count,score\r\né,1200,0.5\r\n",
        "id;view_count;score\né;1.200;0,5",
        "id\tview_count\tscore\né\t1 200\t.5\n",
        " ID , View Count ,Score\n é , 1200 , 5e-1\n",
        "Scores, \"March\n\nid,view_count,score\n\n,,\né,\"1,200\",0.5\n\n",
        "note,score,id,view_count,\n\"two\nlines\",0.5,é,1200,\n"
      })
  void readsEverySpellingOfOneTable(String text) throws IOException {
    assertThat(read(write("a.csv", text), "view_count:long", "score:double"))
        .containsExactly("[\"é\", 1200, 0.5]");
  }

  @Test
  void infinityOfADataframeIsTheLowestValue() throws IOException {
    assertThat(read(write("a.csv", "id,n\na,-inf"), "n:long"))
        .containsExactly("[\"a\", " + Long.MIN_VALUE + "]");
  }

  @Test
  void readsGzipAndMarkedUtf16() throws IOException {
    Path file = folder.resolve("a.jsonl.gz");
    try (OutputStream out = new GZIPOutputStream(Files.newOutputStream(file))) {
      out.write("{\"id\":7,\"Score\":0.5,\"other\":{}}\n".getBytes(StandardCharsets.UTF_16));
    }
    assertThat(read(file, "score:double")).containsExactly("[\"7\", 0.5]");
  }

  @Test
  void otherEncodingIsReportedUntilItIsNamed() throws IOException {
    Path file =
        Files.write(folder.resolve("a.csv"), "id,n\né,1\n".getBytes(StandardCharsets.ISO_8859_1));
    assertThat(read(file, "n:long").getFirst()).startsWith("line 2").contains("--encoding");
    options.encoding = Charset.forName("windows-1252");
    assertThat(read(file, "n:long")).containsExactly("[\"é\", 1]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          2026-03-15 18:05:09.5+01:00      | 2026-03-15T17:05:09.500Z
          2026/3/15                        | 2026-03-15T00:00:00Z
          15.03.2026 18:05                 | 2026-03-15T18:05:00Z
          3/15/2026 12:05 AM               | 2026-03-15T00:05:00Z
          15/03/2026                       | 2026-03-15T00:00:00Z
          15-Mar-26                        | 2026-03-15T00:00:00Z
          March 15th, 2026                 | 2026-03-15T00:00:00Z
          Sun, 15 Mar 2026 18:05:09 GMT    | 2026-03-15T18:05:09Z
          20260315                         | 2026-03-15T00:00:00Z
          1773597909                       | 2026-03-15T18:05:09Z
          1773597909000                    | 2026-03-15T18:05:09Z
          """)
  void readsTheUsualDates(String cell, String time) throws IOException {
    assertThat(read(write("a.csv", "id;at\na;" + cell), "at:timestamp"))
        .containsExactly("[\"a\", \"" + time + "\"]");
  }

  @Test
  void timeWithoutZoneIsInTheNamedOne() throws IOException {
    options.timeZone = ZoneId.of("Europe/Paris");
    assertThat(read(write("a.csv", "id,at\na,2026-07-01 12:00"), "at:timestamp"))
        .containsExactly("[\"a\", \"2026-07-01T10:00:00Z\"]");
  }

  @Test
  void soIsParquetsLocalTimeButNotItsMoment() throws Exception {
    options.timeZone = ZoneId.of("Asia/Tokyo");
    assertThat(
            read(resource("zones.parquet"), "local:timestamp", "moment:timestamp", "day:timestamp"))
        .containsExactly(
            "[\"a\", \"2026-07-01T00:30:00Z\", \"2026-07-01T09:30:00Z\", \"2026-06-30T15:00:00Z\"]");
  }

  @Test
  void laterRowSettlesAnEarlierDoubt() throws IOException {
    assertThat(
            read(
                    write("a.csv", "id;at;n\na;01/02/2026;1,234\nb;13/02/2026;0,5"),
                    "at:timestamp",
                    "n:double")
                .getFirst())
        .isEqualTo("[\"a\", \"2026-02-01T00:00:00Z\", 1.234]");
  }

  @Test
  void doubtStopsTheFileAndNamesItsFlag() throws IOException {
    Path file = write("a.csv", "id;at;n\na;01/02/2026;1,234");
    assertThatThrownBy(() -> read(file, "at:timestamp"))
        .hasMessageContainingAll("line 2", "01/02/2026", "--date-order");
    assertThatThrownBy(() -> read(file, "n:double"))
        .hasMessageContainingAll("line 2", "1,234", "--decimal");
    options.dateOrder = FileOptions.DateOrder.MDY;
    options.decimal = FileOptions.Decimal.POINT;
    assertThat(read(file, "at:timestamp", "n:double"))
        .containsExactly("[\"a\", \"2026-01-02T00:00:00Z\", 1234]");
  }

  @Test
  void badRowsHaveTheirLineAndTheOthersGoThrough() throws IOException {
    Path file =
        write("a.csv", "Title\nid,n,note\na,x,\"two\nlines\"\n\nb,0,5,y\n,1,\nc,2,\nTotal,3,\n");
    assertThat(read(file, "n:long"))
        .containsExactly(
            "line 3: n: expected a number, but found 'x'",
            "line 6: the row has 4 cells, but the header has 3",
            "line 7: the row has no id",
            "[\"c\", 2]",
            "line 9: the last row looks like a spreadsheet's totals; if it is an item, move it up");
  }

  @Test
  void unclosedQuoteDoesNotSwallowRowsSilently() throws IOException {
    Path file = write("a.csv", "id,t\na,x\nb,\"y\nc,z\n");
    assertThatThrownBy(() -> read(file, "t:text")).hasMessageContainingAll("line 3", "quotes");
  }

  @Test
  void misspeltColumnIsRefusedBecauseItsFieldWouldBeErased() throws IOException {
    Path file = write("a.csv", "key,titel,n\na,x,1");
    assertThatThrownBy(() -> read(file, "title:text", "n:long"))
        .hasMessageContaining("--column id=");
    options.columns.put("id", "key");
    assertThatThrownBy(() -> read(file, "title:text", "n:long"))
        .hasMessageContaining("--column title='titel'");
    options.columns.put("title", "titel");
    assertThat(read(file, "title:text", "n:long")).containsExactly("[\"a\", \"x\", 1]");
  }

  @Test
  void keyThatFirstAppearsLateInJsonLinesIsNotLost() throws IOException {
    Path file =
        write(
            "a.jsonl",
            "{\"id\":\"a\",\"n\":1}\n".repeat(Table.SAMPLE_ROWS + 5)
                + "{\"id\":\"b\",\"tags\":[\"x\"]}");
    assertThat(read(file, "n:long", "tags:keyword").getLast()).isEqualTo("[\"b\", null, [\"x\"]]");
  }

  @Test
  void readsParquetTypes() throws Exception {
    Path file = resource("types.parquet");
    String time = "\"2026-03-01T09:30:00Z\"";
    assertThat(
            read(file, "millis:timestamp", "micros:timestamp", "nanos:timestamp", "day:timestamp"))
        .containsExactly(
            "[\"1\", %1$s, %1$s, %1$s, \"2026-03-01T00:00:00Z\"]".formatted(time),
            "[\"2\", null, null, null, null]");
    assertThat(read(file, "price:double", "ratio:double", "count:long", "big:keyword"))
        .containsExactly(
            "[\"1\", 12.50, 0.1, 4000000000, \"9223372036854775813\"]",
            "[\"2\", null, null, null, null]");
    assertThat(read(file, "tags:keyword", "shape:vector", "extra:json", "kind:keyword"))
        .containsExactly(
            "[\"1\", [\"a\",\"b\"], [0.5,1.0], {\"n\":1,\"s\":\"é\"}, \"x\"]",
            "[\"2\", [], null, null, \"y\"]");
    assertThat(read(resource("int96.parquet"), "nanos:timestamp").getFirst())
        .isEqualTo("[\"1\", " + time + "]");
  }

  @Test
  void readsParquetColumnWithADotInItsName() throws Exception {
    options.columns.put("views", "stats.views");
    assertThat(read(resource("annotations.parquet"), "views:long")).containsExactly("[\"1\", 5]");
  }

  @Test
  void parquetColumnMarkedAsJsonIsParsedForAJsonField() throws Exception {
    assertThat(read(resource("annotations.parquet"), "document:json"))
        .containsExactly("[\"1\", {\"a\":1}]");
    assertThat(read(resource("annotations.parquet"), "document:text"))
        .containsExactly("[\"1\", \"{\\\"a\\\":1}\"]");
  }

  @Test
  void binaryKeysOfAParquetMapAreReadAsText() throws Exception {
    assertThat(read(resource("annotations.parquet"), "counts:json"))
        .containsExactly("[\"1\", {\"k\":1}]");
  }

  @Test
  void readsParquetWhoseRowGroupsMayBeEmpty() throws Exception {
    assertThat(read(resource("no-rows.parquet"), "tags:keyword")).isEmpty();
    assertThat(read(resource("empty-groups.parquet"), "tags:keyword"))
        .containsExactly("[\"1\", [\"a\"]]", "[\"2\", [\"b\"]]");
  }

  @Test
  void proposesTypesFromASample() throws IOException {
    Path file =
        write(
            "a.csv",
            "id,Title,creator_id,zip,n,score,ok,at\na,Rye at home,7,01234,3,4.0,yes,2026-03-01\nb,Buns,8,12345,4,5.0,no,2026-03-02");
    assertThat(Sample.types(Location.of(file), options))
        .hasToString(
            "{Title=TEXT, creator_id=KEYWORD, zip=KEYWORD, n=LONG, score=DOUBLE, ok=BOOLEAN, at=TIMESTAMP}");
  }

  @Test
  void proposesTextForTitlesWithoutSpacesAndKeywordsForLongCodes() throws IOException {
    Path file =
        write(
            "a.csv",
            "id,title,kind,code,phone\na,如何烤面包,美食,12345678901234567890,+4930123456\nb,パンの作り方,美食,1,2");
    assertThat(Sample.types(Location.of(file), options))
        .hasToString("{title=TEXT, kind=KEYWORD, code=KEYWORD, phone=KEYWORD}");
  }

  /** A mangled file gives rows or a refusal; any other exception would reach the user as a bug. */
  @Test
  void survivesMangledFiles() throws Exception {
    Map<String, byte[]> sound =
        new TreeMap<>(
            Map.of(
                "a.csv",
                    "id;n;at;ok;v\na;1.234,5e1;\"Mar 3, 2026 1:05 PM +01\";yes;[1,2]\nb;-2;13/02/2026 10:00:01.5;0;[3]\n"
                        .getBytes(UTF_8),
                "a.jsonl",
                    "{\"id\":1,\"n\":\"1e3\",\"at\":\"20260301\",\"ok\":true,\"v\":[1e2]}\n{\"id\":\"b\"}\n"
                        .getBytes(UTF_8)));
    Random random = new Random(1);
    int read = 0;
    for (int round = 0; round < 3000; round++) {
      for (Map.Entry<String, byte[]> file : sound.entrySet()) {
        byte[] bytes = file.getValue().clone();
        for (int edits = 1 + random.nextInt(3); edits > 0; edits--) {
          bytes[random.nextInt(bytes.length)] =
              random.nextInt(5) == 0
                  ? (byte) random.nextInt()
                  : bytes[random.nextInt(bytes.length)];
        }
        try {
          read +=
              read(
                      Files.write(folder.resolve(file.getKey()), bytes),
                      "n:double",
                      "at:timestamp",
                      "ok:boolean",
                      "v:vector")
                  .size();
        } catch (InvalidInputException e) {
          assertThat(e.getMessage()).isNotBlank();
        }
      }
    }
    assertThat(read).isGreaterThan(3000);
  }

  @Test
  void quotesInTabSeparatedTextAreTextUnlessTheyEncloseCells() throws IOException {
    String dump = "id\tt\tn\na\t\"Open\t1\nb\t\"Big\" Joe\t2\nc\t7\"\t3\n";
    assertThat(read(write("a.tsv", dump), "t:text", "n:long"))
        .containsExactly(
            "[\"a\", \"\\\"Open\", 1]", "[\"b\", \"\\\"Big\\\" Joe\", 2]", "[\"c\", \"7\\\"\", 3]");
    String sheet = "id\tt\na\t\"two\nlines\"\nb\t\"7\"\"\"\n";
    assertThat(read(write("b.tsv", sheet), "t:text"))
        .containsExactly("[\"a\", \"two\\nlines\"]", "[\"b\", \"7\\\"\"]");
  }

  @Test
  void strayQuoteFarDownStopsTheImportUntilItIsExplained() throws IOException {
    int sound = 150_000;
    Path file = write("a.tsv", "id\tt\n" + "a\tplain\n".repeat(sound) + "b\t\"Open\nc\t7\"\n");
    assertThatThrownBy(() -> read(file, "t:text"))
        .hasMessageContainingAll("line " + (sound + 2), "--quotes none");
    options.quotes = FileOptions.Quotes.NONE;
    assertThat(read(file, "t:text")).hasSize(sound + 2);
  }

  @Test
  void eachJsonLineMaySpellItsKeysInItsOwnWay() throws IOException {
    String lines =
        """
        {"id":"a","n":1}
        {"ID":"b","N":2}
        {"id":"c","N":0,"n":3}
        {"id":"d","N":4,"n_":5}
        """;
    assertThat(read(write("a.jsonl", lines), "n:long"))
        .containsExactly(
            "[\"a\", 1]",
            "[\"b\", 2]",
            "[\"c\", 3]",
            "line 4: n: the row has it under more than one spelling");
  }

  @Test
  void digitsThatCouldBeADateOrACountAreNotGuessed() throws IOException {
    Path file = write("a.csv", "id,at,seen\na,2025123123,1773597909\nb,202512312359,1773597909\n");
    assertThatThrownBy(() -> read(file, "seen:timestamp", "at:timestamp"))
        .hasMessageContainingAll("line 2", "--date-digits");
    assertThat(
            read(
                write("b.csv", "id,at\na,2025123123\nb,2025999999\nc,20251231235958\nd,2025999998"),
                "at:timestamp"))
        .satisfiesExactly(
            row -> assertThat(row).contains("2034-"),
            row -> assertThat(row).contains("2034-"),
            row -> assertThat(row).contains("2025-12-31T23:59:58Z"),
            row -> assertThat(row).contains("2034-"));
    options.dateDigits = FileOptions.DateDigits.CALENDAR;
    assertThat(read(file, "at:timestamp"))
        .containsExactly("[\"a\", \"2025-12-31T23:00:00Z\"]", "[\"b\", \"2025-12-31T23:59:00Z\"]");
  }

  @Test
  void deltaTableGivesOnlyItsPresentRowsAndADecimalIdIsText() throws Exception {
    List<String> rows = new ArrayList<>();
    for (Path file : filesUnder(resource("delta"))) {
      rows.addAll(read(file, "score:double"));
    }
    assertThat(rows).containsExactlyInAnyOrder("[\"10\", 0.5]", "[\"20\", 0.9]", "[\"30\", 0.3]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          _delta_log/3.json         | {}                                                             | lacks version 0
          _delta_log/0.json         | {"add":{"path":"../a.csv"}}                                    | not in the folder
          _delta_log/0.json         | {"add":{"path":"a.csv","deletionVector":{"storageType":"u"}}}  | deletion vectors
          _delta_log/0.json         | {"protocol":{"readerFeatures":["timestampNtz","catalogManaged"]}} | catalogManaged
          _delta_log/0.json         | {"protocol":{"minReaderVersion":4}}                            | version 4
          metadata/v1.metadata.json | {}                                                             | Iceberg
          .hoodie/hoodie.properties | a=b                                                            | Hudi
          """)
  void tableWhoseFilesAreNotItsRowsIsRefused(String name, String text, String why)
      throws IOException {
    Files.createDirectories(folder.resolve("t").resolve(name).getParent());
    write("t/" + name, text);
    write("t/a.csv", "id,n\na,1\n");
    assertThatThrownBy(() -> filesUnder(folder)).hasMessageContaining(why);
  }

  @Test
  void nestedMemberDoesNotStandInForAColumnOfItsName() throws Exception {
    assertThat(read(resource("nested.parquet"), "title:text", "rating:json").getFirst())
        .isEqualTo("[\"a\", \"Rye\", {\"rating\":4.5,\"votes\":2}]");
  }

  @Test
  void nullInAMapOfNestedListsStaysNull() throws Exception {
    assertThat(read(resource("nested.parquet"), "grid:json").getLast())
        .isEqualTo("[\"b\", {\"x\":null}]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          [12, 40]     | ["12","40"]
          [ "a", "b" ] | ["a","b"]
          ['a', 'b']   | ["a","b"]
          """)
  void keywordCellIsAListWhateverItsSpacing(String cell, String value) throws IOException {
    assertThat(read(write("a.csv", "id;k\na;" + cell), "k:keyword"))
        .containsExactly("[\"a\", " + value + "]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"{a,b}", "[a, b]"})
  void listThatIsNotJsonIsNotTakenForOneKeywordUnasked(String cell) throws IOException {
    Path file = write("a.csv", "id;k\na;" + cell);
    assertThatThrownBy(() -> read(file, "k:keyword")).hasMessageContaining("--list-separator");
    options.listSeparator = "";
    assertThat(read(file, "k:keyword")).containsExactly("[\"a\", \"" + cell + "\"]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"{taken_down}", "\"{\"\"taken down\"\"}\"", "[taken_down]", "[2024]"})
  void listOfOneEntryIsNotGuessed(String cell) throws IOException {
    Path file = write("a.csv", "id,k\na,\\N\nb," + cell);
    assertThatThrownBy(() -> read(file, "k:keyword"))
        .hasMessageContainingAll("line 3", "--list-separator");
    options.listSeparator = "|";
    assertThatThrownBy(() -> read(file, "k:keyword")).hasMessageContaining("line 3");
    options.listSeparator = "";
    assertThat(read(file, "k:keyword")).hasSize(2).noneMatch(row -> row.startsWith("line"));
  }

  @Test
  void bareCellsDoNotExcusePostgresArray() throws IOException {
    Path file = write("a.csv", "id,k\n" + "a,ok\n".repeat(20) + "b,{taken_down}");
    assertThatThrownBy(() -> read(file, "k:keyword")).hasMessageContaining("line 22");
  }

  @ParameterizedTest
  @ValueSource(strings = {"[2024]", "[1.5]", "['90s]", "[draft]"})
  void bracketsAmongBareKeywordsAreText(String cell) throws IOException {
    Path file = write("a.csv", "id;k;other\na;" + cell + ";[1, 2]\nb;rock;[3]");
    assertThat(read(file, "k:keyword", "other:keyword"))
        .containsExactly("[\"a\", \"" + cell + "\", [\"1\",\"2\"]]", "[\"b\", \"rock\", [\"3\"]]");
  }

  @Test
  void quotedListMayStandBesideKeywordsWithBrackets() throws IOException {
    assertThat(read(write("a.csv", "id;k\na;[draft]\nb;rock\nc;['x']"), "k:keyword"))
        .containsExactly("[\"a\", \"[draft]\"]", "[\"b\", \"rock\"]", "[\"c\", [\"x\"]]");
  }

  @Test
  void numberInBracketsIsAListOnTheUsersWord() throws IOException {
    options.listSeparator = ",";
    assertThat(read(write("a.csv", "id,k\na,[12]"), "k:keyword"))
        .containsExactly("[\"a\", [\"12\"]]");
  }

  @Test
  void missingColumnErasesItsFieldOnlyOnTheUsersWord() throws IOException {
    Path csv = write("a.csv", "id,n\na,1");
    Path lines = write("a.jsonl", "{\"id\":\"a\",\"n\":1}");
    assertThatThrownBy(() -> read(csv, "n:long", "state:keyword"))
        .hasMessageContaining("--column state=");
    assertThatThrownBy(() -> read(lines, "n:long", "state:keyword"))
        .hasMessageContaining("--column state=state");
    options.columns.put("state", "state");
    assertThat(read(lines, "n:long", "state:keyword")).containsExactly("[\"a\", 1, null]");
    options.columns.put("state", "");
    assertThat(read(csv, "n:long", "state:keyword")).containsExactly("[\"a\", 1, null]");
  }

  @Test
  void columnThatOnlyAFolderNamesIsRefused() throws IOException {
    Files.createDirectory(folder.resolve("state=taken_down"));
    Path file = write("state=taken_down/part-0.jsonl", "{\"id\":\"a\",\"n\":1}");
    options.columns.put("state", "state");
    assertThatThrownBy(() -> read(file, "n:long", "state:keyword"))
        .hasMessageContaining("partition column state");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          , | double    | 4.125        | "4,5"        | --decimal
          ; | double    | 4.125        | 4,5          | --decimal
          , | timestamp | 01/02/2026   | 13/01/2026   | --date-order
          , | timestamp | 03.04.2026   | 03.15.2026   | --date-order
          , | timestamp | 203001011030 | 999912312359 | --date-digits
          , | timestamp | 203001011030 | 000000000000 | --date-digits
          , | timestamp | 2026031510   | 2026031524   | --date-digits
          """)
  void oneOddCellDoesNotDecideItsColumn(
      String delimiter, String type, String usual, String odd, String flag) throws IOException {
    String text = "id|v\nodd|" + odd + ("\na|" + usual).repeat(5);
    Path file = write("a.csv", text.replace("|", delimiter));
    assertThatThrownBy(() -> read(file, "v:" + type)).hasMessageContaining(flag);
  }

  @Test
  void dottedDatesFollowTheFilesOwnOrder() throws IOException {
    assertThat(
            read(write("a.csv", "id,at\na,03.04.2026\nb,03.15.2026\nc,12.31.2026"), "at:timestamp"))
        .hasSize(3)
        .startsWith("[\"a\", \"2026-03-04T00:00:00Z\"]", "[\"b\", \"2026-03-15T00:00:00Z\"]");
  }

  @Test
  void joinedFilesMayRepeatTheirHeaderButNotChangeIt() throws IOException {
    assertThat(read(write("a.csv", "\uFEFFid,t\na,x\n\uFEFFID,T\nb,ID\n"), "t:text"))
        .containsExactly("[\"a\", \"x\"]", "[\"b\", \"ID\"]");
    Path swapped = write("b.csv", "id,t,k\na,x,y\nid,k,t\nb,y,x\n");
    assertThatThrownBy(() -> read(swapped, "t:text", "k:keyword"))
        .hasMessageContaining("line 3 is a header");
  }

  @ParameterizedTest
  @ValueSource(strings = {"id,reason", "\uFEFF\"id\",reason"})
  void laterHeaderThatSharesOnlyTheIdStopsTheFile(String header) throws IOException {
    Path file = write("a.csv", "id,state\nID,ok\n" + header + "\nb,spam\n");
    assertThatThrownBy(() -> read(file, "state:keyword"))
        .hasMessageContaining("line 3 is a header");
  }

  @ParameterizedTest
  @CsvSource({
    "v999, v1000",
    "9, 10",
    "3f9a1c07-d2e4-4b1a-9c55-0e7d1f2a6b38, b71e04aa-5c19-4f02-8d6e-c3a9f0417d25"
  })
  void rowWhoseIdIsLikeTheLastIsNoHeader(String last, String id) throws IOException {
    Path file = write("a.csv", "id,country,genre\n%s,US,rock\n%s,ID,country".formatted(last, id));
    assertThat(read(file, "country:keyword", "genre:keyword"))
        .hasSize(2)
        .endsWith("[\"" + id + "\", \"ID\", \"country\"]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          v1       | reason,ID,State
          v1       | p95,ID,State
          video123 | address1,ID,State
          17       | ,ID,State
          17       | 2024,id,state
          17       | 2024,ID,State,more
          """)
  void headerThatMovesTheIdStillStopsTheFile(String last, String header) throws IOException {
    Path file = write("a.csv", "id,state,note\n" + last + ",ok,x\n" + header + "\n");
    assertThatThrownBy(() -> read(file, "state:keyword"))
        .hasMessageContaining("line 3 is a header");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          a                                    | ID,Source,Verdict
          V1                                   | Id,Source,Verdict
          v1                                   | verdict,id,rank
          3f9a1c07-d2e4-4b1a-9c55-0e7d1f2a6b38 | Verdict,Rank,ID
          """)
  void headerThatSharesOnlyTheIdIsKnownByTheIdsBeforeIt(String last, String header)
      throws IOException {
    Path file = write("a.csv", "id,state,note\n" + last + ",ok,x\n" + header + "\n");
    assertThatThrownBy(() -> read(file, "state:keyword"))
        .hasMessageContaining("line 3 is a header");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "HU,x\nHU-BU,x\nID,Indonesia",
        "v1,en\nv2,id",
        "ann,en\nbob,id",
        "v1,id\nv2,en\nwelcome,id",
        "a7,en\nx,en\nb2,en\nbob,id"
      })
  void countryOrLanguageIsNoHeader(String rows) throws IOException {
    assertThat(read(write("a.csv", "id,k\n" + rows), "k:keyword"))
        .hasSize((int) rows.lines().count());
  }

  @Test
  void columnSaidToBeRareIsStillCheckedForItsSpelling() throws IOException {
    options.columns.put("state", "state");
    Path misspelt = write("a.csv", "id,n,states\na,1,down");
    assertThatThrownBy(() -> read(misspelt, "n:long", "state:keyword"))
        .hasMessageContaining("'states' is close");
    Path unrelated = write("b.csv", "id,other\na,1");
    assertThatThrownBy(() -> read(unrelated, "state:keyword"))
        .hasMessageContaining("none of the columns");
    String late =
        "{\"id\":1,\"states\":2}\n".repeat(Table.SAMPLE_ROWS) + "{\"id\":2,\"state\":\"x\"}";
    assertThat(read(write("c.jsonl", late), "state:keyword")).endsWith("[\"2\", \"x\"]");
  }

  @Test
  void anotherWordIsNoMisspellingOfAColumnSaidToBeRare() throws IOException {
    options.columns.put("state", "state");
    assertThat(read(write("a.csv", "id,n,date\na,1,x"), "n:long", "state:keyword")).hasSize(1);
    for (String near : List.of("status", "tate")) {
      Path file = write(near + ".csv", "id,n,date," + near + "\na,1,x,down");
      assertThatThrownBy(() -> read(file, "n:long", "state:keyword"))
          .hasMessageContainingAll("'" + near + "' is close", "every file");
    }
  }

  @Test
  void columnThatOnlySomeFilesHaveIsKeptWhereItIs() throws IOException {
    Path older = write("a.csv", "id,n\na,1");
    assertThatThrownBy(() -> read(older, "n:long", "state:keyword"))
        .hasMessageContaining("--column state=state");
    options.columns.put("state", "state");
    assertThat(read(older, "n:long", "state:keyword")).containsExactly("[\"a\", 1, null]");
    assertThat(read(write("b.csv", "id,n,state\nb,2,down"), "n:long", "state:keyword"))
        .containsExactly("[\"b\", 2, \"down\"]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"[2024]", "[1.5]", "['90s]"})
  void bracketsAreTextIfEachCellIsSaidToBeOneKeyword(String cell) throws IOException {
    options.listSeparator = "";
    assertThat(read(write("a.csv", "id;k\na;" + cell), "k:keyword"))
        .containsExactly("[\"a\", \"" + cell + "\"]");
  }

  @Test
  void nullStructOfAMapLeavesTheNextOneWhole() throws Exception {
    assertThat(read(resource("null-struct.parquet"), "regions:json"))
        .containsExactly(
            "[\"a\", {\"fr\":{\"polygon\":[[1.5],[2.5]]}}]",
            "[\"b\", {\"de\":null}]",
            "[\"c\", {\"it\":{\"polygon\":[[3.5]]}}]");
  }

  @Test
  void ruleOfAMarkdownTableIsNoItem() throws IOException {
    assertThat(read(write("a.md", "| id | t |\n|----|:--|\n| a | x |\n"), "t:text"))
        .containsExactly("[\"a\", \"x\"]");
  }

  @Test
  void utf16WithoutAMarkIsRefusedUntilItIsNamed() throws IOException {
    Path file =
        Files.writeString(folder.resolve("a.csv"), "id,t\na,x\n", StandardCharsets.UTF_16LE);
    assertThatThrownBy(() -> read(file, "t:text")).hasMessageContaining("--encoding");
    options.encoding = StandardCharsets.UTF_16LE;
    assertThat(read(file, "t:text")).containsExactly("[\"a\", \"x\"]");
  }

  @Test
  void damagedGzipMemberIsNotTheEndOfTheFile() throws IOException {
    Path file = folder.resolve("a.jsonl.gz");
    for (int member = 0; member < 2; member++) {
      try (OutputStream out =
          new GZIPOutputStream(
              Files.newOutputStream(file, StandardOpenOption.CREATE, StandardOpenOption.APPEND))) {
        out.write("{\"id\":\"a\",\"n\":1}\n".getBytes(UTF_8));
      }
    }
    assertThat(read(file, "n:long")).hasSize(2);
    byte[] bytes = Files.readAllBytes(file);
    bytes[bytes.length / 2] ^= 1;
    Files.write(file, bytes);
    assertThatThrownBy(() -> read(file, "n:long")).isInstanceOf(IOException.class);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 100_000})
  void zerosMayPadAGzipFileButNotStandForAMember(int zeros) throws IOException {
    Path file = folder.resolve("a.jsonl.gz");
    try (OutputStream out = new GZIPOutputStream(Files.newOutputStream(file))) {
      out.write("{\"id\":\"a\",\"n\":1}\n".getBytes(UTF_8));
    }
    byte[] member = Files.readAllBytes(file);
    Files.write(file, member, StandardOpenOption.APPEND);
    Files.write(file, new byte[zeros], StandardOpenOption.APPEND);
    assertThat(read(file, "n:long")).hasSize(2);
    Files.write(file, member, StandardOpenOption.APPEND);
    assertThatThrownBy(() -> read(file, "n:long")).isInstanceOf(IOException.class);
  }

  @Test
  void keyThatStandsBesideAFieldIsNeverItsValue() throws IOException {
    String lines =
        """
        {"id":"a","_score":7}
        {"id":"b","score":null,"_score":8}
        """;
    assertThat(read(write("a.jsonl", lines), "score:long"))
        .containsExactly("[\"a\", null]", "[\"b\", null]");
  }

  @Test
  void parquetColumnMarkedAsJsonGivesItsValuesToOtherFields() throws Exception {
    assertThat(read(resource("json-type.parquet"), "labels:keyword", "title:text", "each:keyword"))
        .containsExactly(
            "[\"a\", [\"spam\",\"blocked\"], \"Rye\", [\"blocked\",\"7\"]]",
            "[\"b\", \"blocked\", \"1\", []]",
            "[\"c\", null, null, null]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"[\\\"spam\\\", \\\"blocked\\\"]", "['spam', 'blocked']"})
  void stringThatSpellsAListNeedsToBeToldFromOne(String text) throws IOException {
    Path file = write("a.jsonl", "{\"id\":\"a\",\"k\":\"" + text + "\"}");
    assertThatThrownBy(() -> read(file, "k:keyword")).hasMessageContainingAll("'k=,'", "'k='");
    new CommandLine(options).parseArgs("--list-separator", "k=,");
    assertThat(read(file, "k:keyword")).containsExactly("[\"a\", [\"spam\",\"blocked\"]]");
    new CommandLine(options).parseArgs("--list-separator", "k=");
    assertThat(read(file, "k:keyword")).containsExactly("[\"a\", \"" + text + "\"]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"[draft]", "[2024]", "[]", "{a,b}", "['til dawn]", "['a'] or ['b']"})
  void otherStringWithBracketsIsOneKeyword(String text) throws IOException {
    Path file = write("a.jsonl", "{\"id\":\"a\",\"k\":\"" + text + "\"}");
    assertThat(read(file, "k:keyword")).containsExactly("[\"a\", \"" + text + "\"]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          _spark_metadata/9.compact | {"path":"s3a://b/t/d=1/part-0-tid-2-b.csv","action":"add"}
          d=1/_committed_2          | {"added":["part-0-tid-2-b.csv"],"removed":["part-0-tid-1-a.csv"]}
          d=1/_committed_1          | {"added":["part-0-tid-1-retried.csv"],"removed":[]}
          d=1/_started_1            | ''
          """)
  void partThatSparkHasReplacedOrNotCommittedIsRefused(String name, String text)
      throws IOException {
    Path partition = Files.createDirectories(folder.resolve("d=1"));
    Files.createDirectories(folder.resolve(name).getParent());
    write(name, name.startsWith("_spark") ? "v1\n" + text : text);
    Path stale = write("d=1/part-0-tid-1-a.csv", "id,n\na,1\n");
    Path present = write("d=1/part-0-tid-2-b.csv", "id,n\na,2\n");
    for (Path imported : List.of(folder, partition)) {
      assertThatThrownBy(() -> filesUnder(imported)).hasMessageContaining("part-0-tid-1-a.csv");
    }
    Files.delete(stale);
    assertThat(filesUnder(folder)).containsExactly(present);
  }

  @ParameterizedTest
  @ValueSource(strings = {"mod.labels", "mod/labels", "Our Labels", "labels ", " labels", "2"})
  void separatorForWhatIsNoFieldIsRefused(String name) throws IOException {
    Path file = write("a.csv", "id,labels\na,blocked|spam\n");
    new CommandLine(options).parseArgs("--list-separator", name + "=|");
    assertThatThrownBy(() -> read(file, "labels:keyword"))
        .hasMessageContainingAll("--list-separator", "'" + name + "'");
  }

  @ParameterizedTest
  @CsvSource({"=,=", "==,==", "<=>,<=>", "' and ',' and '", "k==,=", "k=<a b=c>,<a b=c>"})
  void separatorMayHoldWordsAndEqualsSigns(String flag, String separator) throws IOException {
    Path file = write("a.csv", "id,k\na,x" + separator + "y\n");
    new CommandLine(options).parseArgs("--list-separator", flag);
    assertThat(read(file, "k:keyword")).containsExactly("[\"a\", [\"x\",\"y\"]]");
  }

  @Test
  void separatorOfOneFieldLeavesTheOthersAsTheyWere() throws IOException {
    Path file = write("a.csv", "id,guid,tags,state\na,{G1},x|y,{taken_down}\nb,{G2}|{G3},z,\n");
    new CommandLine(options).parseArgs("--list-separator", "|", "--list-separator", "guid=|");
    assertThat(read(file, "guid:keyword", "tags:keyword"))
        .containsExactly("[\"a\", \"{G1}\", [\"x\",\"y\"]]", "[\"b\", [\"{G2}\",\"{G3}\"], \"z\"]");
    assertThatThrownBy(() -> read(file, "guid:keyword", "state:keyword"))
        .hasMessageContaining("column state");
    assertThatThrownBy(() -> read(file, "tags:keyword")).hasMessageContaining("'guid'");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id,\"View\nCount\",\"Notes\n\n(ours)\"\r\na,1,x\r\nb,?,x",
        "Scores, \"March\n\"View\r\nCount\";\"Notes\n(ours)\";id\n1;x;a\n?;x;b"
      })
  void headerCellsMayHoldLineBreaks(String text) throws IOException {
    assertThat(read(write("a.csv", text), "view_count:long"))
        .containsExactly("[\"a\", 1]", "line 6: view_count: expected a number, but found '?'");
  }

  @ParameterizedTest
  @ValueSource(strings = {"v1,en\nwelcome,id\nv2,pt-BR", "17,US\nhome,ID\n18,HU"})
  void wordIdIsAnItemIfTheTableGoesOnBelowIt(String rows) throws IOException {
    assertThat(read(write("a.csv", "id,k\n" + rows), "k:keyword")).hasSize(3);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"17,ok\nrank,id\n1,18", "17,ok\nrank,id\n1,home", "v1,ok\nstate,id\nno,hu"})
  void headerIsNotExcusedByRowsThatFollowIt(String rows) throws IOException {
    Path file = write("a.csv", "id,k\n" + rows);
    assertThatThrownBy(() -> read(file, "k:keyword")).hasMessageContaining("line 3 is a header");
  }

  @ParameterizedTest
  @ValueSource(strings = {"1,ok,first\n2,ok,2nd", "1,ok,en\n2,ok,hu", "17,ok,first\n18,ok,"})
  void headerIsNotExcusedByCodesIfTheIdsBeginAgain(String rows) throws IOException {
    Path file = write("a.csv", "id,k,note\n" + rows + "\nrank,name,ID\n1,Germany,DE");
    assertThatThrownBy(() -> read(file, "k:keyword")).hasMessageContaining("line 4 is a header");
  }

  @ParameterizedTest
  @ValueSource(strings = {"9,n/a\nhome,ID\n10,HU", "18,US\nhome,ID\n17,HU", "18,\nhome,ID\n17,HU"})
  void wordIdIsAnItemIfIdsRiseOrItsColumnMayHoldCodes(String rows) throws IOException {
    assertThat(read(write("a.csv", "id,k\n" + rows), "k:keyword")).hasSize(3);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id,k,\"size\na,no,3\nb,no,5\"\nc,ok,7",
        "id;k;\"size\r\na;no;5\"\r\nc;ok;7",
        "id, k,\"size\na, no, 5\"\nc, ok, 7",
        "id,k,\"size\na,no,3\nb,5\",\nc,ok,7"
      })
  void unclosedQuoteInTheHeaderDoesNotSwallowRows(String text) throws IOException {
    Path file = write("a.csv", text);
    assertThatThrownBy(() -> read(file, "k:keyword")).hasMessageContainingAll("line 1", "quote");
    options.quotes = FileOptions.Quotes.CSV;
    assertThat(read(file, "k:keyword")).containsExactly("[\"c\", \"ok\"]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"id,k,\"Size\n(w, h, d)\"\na,a,a", "\"Size,\nin cm\",id,k\na,a,a"})
  void wrappedNameMayHoldTheDelimiter(String text) throws IOException {
    assertThat(read(write("a.csv", text), "k:keyword")).containsExactly("[\"a\", \"a\"]");
  }

  @Test
  void jsonNumberInParquetHasADecimalPointWhateverTheFlag() throws Exception {
    options.decimal = FileOptions.Decimal.COMMA;
    assertThat(read(resource("json-number.parquet"), "n:double"))
        .containsExactly("[\"a\", 1.234]", "[\"b\", 1.5]", "[\"c\", -2E+3]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"[]", "[451]", "[451,7]", "[null,'no']"})
  void stringThatIsSaidToBeAListIsReadAsInCsv(String text) throws IOException {
    new CommandLine(options).parseArgs("--list-separator", "k=,");
    assertThat(read(write("a.jsonl", "{\"id\":\"a\",\"k\":\"" + text + "\"}"), "k:keyword"))
        .isEqualTo(read(write("a.csv", "id;k\na;" + text), "k:keyword"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"{no,x}", "[no, x]", "[None, 'no']"})
  void enclosedStringIsNotCutAtItsCommas(String text) throws IOException {
    new CommandLine(options).parseArgs("--list-separator", "k=,");
    Path file = write("a.jsonl", "{\"id\":\"a\",\"k\":\"" + text + "\"}");
    assertThatThrownBy(() -> read(file, "k:keyword")).hasMessageContaining("is not JSON");
  }

  @ParameterizedTest
  @ValueSource(strings = {"['no' 'spam']", "['no', None]", "[null,'no']"})
  void stringOfQuotedWordsIsNeverOneKeywordUnasked(String text) throws IOException {
    Path file = write("a.jsonl", "{\"id\":\"a\",\"k\":\"" + text + "\"}");
    assertThatThrownBy(() -> read(file, "k:keyword")).hasMessageContaining("'k='");
  }

  @ParameterizedTest
  @ValueSource(strings = {"[draft]", "{G1}"})
  void enclosedWordInAStringStaysAKeywordUnderASeparator(String text) throws IOException {
    new CommandLine(options).parseArgs("--list-separator", ",");
    Path file = write("a.jsonl", "{\"id\":\"a\",\"k\":\"" + text + "\"}");
    assertThat(read(file, "k:keyword")).containsExactly("[\"a\", \"" + text + "\"]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"[1923]", "[1.5]", "[true]", "['90s' hits]"})
  void bracketedStringAmongBareOnesStaysAKeywordUnderASeparator(String text) throws IOException {
    new CommandLine(options).parseArgs("--list-separator", ",");
    String row = "{\"id\":\"a\",\"k\":\"%s\"}\n";
    Path file = write("a.jsonl", row.formatted(text) + row.formatted("1924"));
    assertThat(read(file, "k:keyword")).startsWith("[\"a\", \"" + text + "\"]");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 1500})
  void lineWhoseHidingKeyMayBeRenamedIsBadUnlessAnyLineHasBoth(int before) throws IOException {
    String lines =
        "{'id':'a','status':'ok'}\n".repeat(before) + "{'id':'b'}\n{'id':'c','state':'removed'}\n";
    Path renamed = write("a.jsonl", lines.replace('\'', '"'));
    Path sparse =
        write("b.jsonl", (lines + "{'id':'d','status':null,'state':'x'}").replace('\'', '"'));

    assertThat(read(renamed, "status:keyword:removed"))
        .filteredOn(row -> row.startsWith("line"))
        .singleElement()
        .asString()
        .contains("'state' may be its new name");
    assertThat(read(sparse, "status:keyword:removed")).contains("[\"c\", null]");
    assertThat(read(renamed, "status:keyword")).contains("[\"c\", null]");
    new CommandLine(options).parseArgs("--column", "status=status");
    assertThat(read(renamed, "status:keyword:removed")).contains("[\"c\", null]");
  }

  private Path write(String name, String text) throws IOException {
    return Files.writeString(folder.resolve(name), text);
  }

  private static Path resource(String name) throws Exception {
    return Path.of(TypedRowsTest.class.getResource(name).toURI());
  }

  /**
   * Each row's cells, or its problem. Fields are given as {@code name:type}, or {@code
   * name:type:takedown}.
   */
  private List<String> read(Path file, String... fields) throws IOException {
    List<Column> columns = new ArrayList<>(List.of(Column.id(options)));
    for (String field : fields) {
      String[] parts = field.split(":");
      Column column =
          Column.field(parts[0], FieldType.valueOf(parts[1].toUpperCase(Locale.ROOT)), options);
      columns.add(parts.length > 2 ? column.hidingAt(List.of(parts[2])) : column);
    }
    List<String> rows = new ArrayList<>();
    try (TypedRows in = TypedRows.open(Location.of(file), columns, options)) {
      for (Row row = in.next(); row != null; row = in.next()) {
        rows.add(
            row.problem() != null
                ? "line " + row.line() + ": " + row.problem()
                : Arrays.toString(row.cells()));
      }
    }
    return rows;
  }

  private static List<Path> filesUnder(Path folder) throws IOException {
    return DataFiles.under(Location.of(folder), List.of()).stream().map(Location::path).toList();
  }
}
