package io.freshet.model.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.InvalidInputException;
import io.freshet.model.ItemId;
import io.freshet.model.Version;
import io.freshet.model.config.Configuration;
import java.time.Instant;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ChangeReaderTest {
  static final Configuration CONFIGURATION =
      Configuration.parse(
          """
          owner: catalog
          groups:
            catalog:
              fields:
                title: text
                tags: keyword
                at: timestamp
                score: double
                live: boolean
                extra: json
                shape: {type: vector, dimensions: 2}
                any: vector
            engagement:
              versions: staging
              fields: {views: long, note: keyword}
          """);

  private static final ItemId A = ItemId.of("a");
  private static final Change.WriterSeq W1 = new Change.WriterSeq("w", 1);

  /** Reads a line that is written with single quotes. */
  static Change read(String line) {
    byte[] bytes = ("##" + line.replace('\'', '"') + "##").getBytes(UTF_8);
    return new ChangeReader(CONFIGURATION).read(bytes, 2, bytes.length - 4);
  }

  @Test
  void readsEveryKindOfWrite() {
    assertThat(
            read("{'id':'a','group':'catalog','version':[7,1],'fields':{'title':'x','tags':null}}"))
        .isEqualTo(new Change.Put(A, 0, Version.of(7, 1), Fields.of("x")));
    assertThat(read("{'id':'a','group':'catalog','announce':9}"))
        .isEqualTo(new Change.Announce(A, 0, Version.of(9)));
    assertThat(read("{'id':'a','delete':true,'version':8}"))
        .isEqualTo(new Change.Delete(A, 0, Version.of(8)));
    assertThat(read("{'id':'a','group':'engagement','expect':null,'fields':{'views':3.0}}"))
        .isEqualTo(new Change.Expect(A, 1, null, Fields.of(3L), null));
    assertThat(read("{'id':'a','group':'engagement','add':{'views':-1},'writer':'w','seq':1}"))
        .isEqualTo(new Change.Add(A, 1, Fields.of(-1L), W1));
    assertThat(read("{'id':'a','group':'engagement','patch':{'note':null},'writer':'w','seq':1}"))
        .isEqualTo(new Change.Patch(A, 1, Fields.of(null, Fields.Marker.CLEAR), W1));
  }

  @Test
  void keysMayComeInAnyOrder() {
    assertThat(read("{'fields':{'title':'x'},'version':7,'group':'catalog','id':'a'}"))
        .isEqualTo(new Change.Put(A, 0, Version.of(7), Fields.of("x")));
  }

  @Test
  void asOfRowTakesTheFenceOfItsItem() {
    byte[] line =
        "{\"id\":\"a\",\"group\":\"engagement\",\"fields\":{\"views\":3}}".getBytes(UTF_8);
    assertThat(new ChangeReader(CONFIGURATION, _ -> 42).read(line, 0, line.length))
        .isEqualTo(new Change.AsOf(A, 1, 42, Fields.of(3L)));
  }

  @Test
  void valuesComeBackAsTheyWereSent() {
    String fields =
        "{'title':'Grüße 日本','tags':['a','b'],'at':'2026-03-01T09:30:00.000123Z','score':0.25,'live':true,"
            + "'extra':{'n':[1.10,123456789012345678901234567890,null]},'shape':[0.5,-1.0],'any':[1.0,2.0,3.0]}";
    Change.Put put =
        (Change.Put) read("{'id':'a','group':'catalog','version':1,'fields':" + fields + "}");
    byte[] written =
        Json.render(out -> RecordWriter.writeFields(out, CONFIGURATION.group(0), put.fields()));
    assertThat(new String(written, UTF_8)).isEqualTo(fields.replace('\'', '"'));
  }

  @ParameterizedTest
  @CsvSource({
    "2026-03-01T00:00:00Z",
    "2026-03-01",
    "2026-03-01 00:00",
    "2026-03-01 02:00:00+02",
    "2026-02-28T18:30:00-05:30",
    "2026-03-01T01:00:00+0100"
  })
  void readsTheUsualSpellingsOfOneTime(String text) {
    assertThat(ValueReader.timestamp(text)).isEqualTo(Instant.parse("2026-03-01T00:00:00Z"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {'titel':'x'}                  | did you mean 'title'?
          {'title':5}                    | catalog.title: expected a string, but found 5
          {'title':null,'title':'y'}     | catalog.title is given twice
          {'title':'\\ud800'}            | surrogate
          {'extra':{'k':'\\udc00x'}}     | surrogate
          {'tags':['a',1]}               | catalog.tags: expected a string
          {'score':1e999}                | catalog.score: expected a finite number
          {'score':NaN}                  | malformed JSON at column
          {'at':'2026-02-30'}            | catalog.at: expected a time
          {'at':9999999999999999}        | outside the years
          {'shape':[1]}                  | expected 2 numbers, but found 1
          {'shape':[1e30,1]}             | overflows
          {'any':[]}                     | found 0
          []                             | expected an object, but found an array
          """)
  void refusesBadFieldsAndNamesThem(String fields, String message) {
    assertRefused("{'id':'a','group':'catalog','version':1,'fields':" + fields + "}", message);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {'id':'a','group':'catalog'                                   | ends too early
          {'id':'a','delete':true,'version':1} {}                       | one change a line
          {'id':'a','id':'b'}                                           | "id" is given twice
          {'id':7,'delete':true,'version':1}                            | "id": expected a string
          {'id':'a','group':'catalogue','announce':1}                   | did you mean 'catalog'?
          {'id':'a','group':'catalog','verison':1}                      | did you mean 'version'?
          {'id':'a','group':'catalog','fields':{}}                      | "version" is missing
          {'id':'a','group':'catalog','version':-1,'fields':{}}         | negative
          {'id':'a','group':'catalog','version':1.5,'fields':{}}        | "version": expected an integer
          {'id':'a','group':'catalog','announce':[1,2,3,4,5]}           | at most 4 parts
          {'id':'a','group':'catalog','announce':1,'fields':{}}         | "fields" does not go with
          {'id':'a','group':'catalog','expect':1,'fields':{}}           | numbered by its source
          {'id':'a','group':'engagement','version':1,'fields':{}}       | numbered by staging
          {'id':'a','group':'engagement','add':{'views':1}}             | needs a "writer"
          {'id':'a','group':'engagement','add':{'note':'x'}}            | only a number can be added
          {'id':'a','group':'engagement','delete':true,'version':1}     | only the owner group
          {'id':'a','delete':false,'version':1}                         | expected true
          """)
  void refusesBadLinesAndSaysWhy(String line, String message) {
    assertRefused(line, message);
  }

  @Test
  void refusesWhatIsTooLargeOrTooDeep() {
    String start = "{'id':'a','group':'catalog','version':1,'fields':";
    assertThat(read(start + "{'tags':'" + "é".repeat(4096) + "'}}")).isInstanceOf(Change.Put.class);
    assertRefused(start + "{'tags':'" + "é".repeat(4097) + "'}}", "at most 8192 bytes");
    assertRefused(
        start + "{'title':'" + "x".repeat((1 << 20) + 1) + "'}}", "at most 1048576 bytes");
    assertRefused(start + "{'extra':" + "[".repeat(100) + "]".repeat(100) + "}}", "nesting depth");
    assertRefused("{'id':'" + "x".repeat(513) + "'}", "512 bytes");
  }

  /** A mangled line is either read or refused; any other exception would be a server error. */
  @Test
  void survivesMangledLines() {
    byte[] sound =
        ("{'id':'a','group':'catalog','version':[7,1e2],'fields':{'title':'é\\u00e9','tags':['a'],'at':"
                + "'2026-03-01T09:30:00+01','score':1.5e3,'live':true,'extra':{'a':[1,{}]},'shape':[1,2]}}")
            .replace('\'', '"')
            .getBytes(UTF_8);
    ChangeReader reader = new ChangeReader(CONFIGURATION);
    Random random = new Random(1);
    int accepted = 0;
    int refused = 0;
    for (int round = 0; round < 100_000; round++) {
      byte[] line = sound.clone();
      for (int edits = 1 + random.nextInt(3); edits > 0; edits--) {
        line[random.nextInt(line.length)] =
            random.nextInt(4) == 0 ? (byte) random.nextInt() : sound[random.nextInt(sound.length)];
      }
      try {
        Change.Put put =
            (Change.Put)
                reader.read(
                    line, 0, random.nextInt(9) == 0 ? random.nextInt(line.length) : line.length);
        Json.render(out -> RecordWriter.writeFields(out, CONFIGURATION.group(0), put.fields()));
        accepted++;
      } catch (InvalidInputException e) {
        refused++;
      }
    }
    assertThat(accepted).isGreaterThan(100);
    assertThat(refused).isGreaterThan(100);
  }

  private static void assertRefused(String line, String message) {
    assertThatThrownBy(() -> read(line))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContaining(message);
  }
}
