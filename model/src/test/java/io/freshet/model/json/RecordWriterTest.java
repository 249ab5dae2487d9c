package io.freshet.model.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.Cell;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.ItemRecord;
import io.freshet.model.Row;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import org.junit.jupiter.api.Test;

class RecordWriterTest {
  private static final ItemId A = ItemId.of("a");

  @Test
  void pendingGroupShowsNoValue() {
    assertThat(served(new Cell(0, 1, null, Version.of(7, 0), false, 0, null)))
        .isEqualTo("{'id':'a','groups':{'catalog':{'pending':[7,0]}}}");
  }

  @Test
  void staleValueIsMarked() {
    assertThat(served(new Cell(0, 1, Version.of(6), Version.of(7), false, 0, Fields.of("x"))))
        .isEqualTo(
            "{'id':'a','groups':{'catalog':{'version':6,'fields':{'title':'x'},'pending':7,'stale':true}}}");
  }

  @Test
  void textOfAnyLengthIsEscapedAndKept() {
    for (int repeats : new int[] {0, 1, 3000}) {
      String title = "a \"b\" \\ \n\t\u0001 é 一 \uD83D\uDE00".repeat(repeats);
      byte[] json =
          Json.render(out ->
              RecordWriter.writeFields(
                  out, ChangeReaderTest.CONFIGURATION.group(0), Fields.of(title)));
      assertThat(Json.readTree(json).get("title").stringValue()).isEqualTo(title);
    }
  }

  @Test
  void removedGroupIsLeftOut() {
    assertThat(served(new Cell(9, 1, Version.of(6), null, false, 0, Fields.of("x"))))
        .isEqualTo("{'id':'a','groups':{}}");
  }

  private static String served(Cell cell) {
    ItemRecord record = new ItemRecord(A, ItemRecord.Visibility.VISIBLE, Row.EMPTY.with(cell));
    byte[] json =
        Json.render(out -> RecordWriter.writeRecord(out, ChangeReaderTest.CONFIGURATION, record));
    return new String(json, UTF_8).replace('"', '\'');
  }

  @Test
  void stagingRowHasTheTypesOfToday() {
    String yaml = "{owner: g, groups: {g: {fields: {year: keyword}}}}";
    Configuration retyped =
        Configuration.parse(yaml).next(yaml.replace("keyword", "long")).target();
    Row row = Row.EMPTY.with(new Cell(0, 1, Version.of(1), null, false, 0, Fields.of("1999")));
    byte[] json = Json.render(out -> RecordWriter.writeStagingRow(out, retyped, A, row));
    assertThat(Json.readTree(json).at("/groups/g/fields").toString()).isEqualTo("{\"year\":1999}");
  }
}
