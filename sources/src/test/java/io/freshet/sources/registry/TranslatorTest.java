package io.freshet.sources.registry;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.primitives.Bytes;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FileDescriptor;
import com.google.protobuf.DynamicMessage;
import com.google.protobuf.TextFormat;
import io.freshet.model.json.Json;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.io.BinaryEncoder;
import org.apache.avro.io.EncoderFactory;
import org.apache.avro.util.RandomData;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class TranslatorTest {
  private static final String AVRO =
      json(
          """
          {'type':'record','name':'Tree','fields':[
            {'name':'flag','type':'boolean'}, {'name':'small','type':'int'},
            {'name':'ratio','type':'double'}, {'name':'any','type':['null','long','string']},
            {'name':'kind','type':{'type':'enum','name':'Kind','symbols':['A','B']}},
            {'name':'counts','type':{'type':'map','values':{'type':'array','items':'long'}}},
            {'name':'next','type':['null','Tree']}]}
          """);

  private static final String PROTO =
      """
      syntax = "proto3";
      package shop;
      import "common/state.proto";
      import "options/that/nobody/registered.proto";
      import "google/protobuf/timestamp.proto";
      import "google/protobuf/duration.proto";
      import "google/protobuf/struct.proto";
      import "google/type/money.proto";
      import "google/type/timeofday.proto";
      message First { string text = 1; }
      message Outer {
        enum Skipped { NONE = 0; }
        message Item {
          string title = 1 [(rule).length = {min: 1}];
          optional int32 stock = 2;
          common.State state = 3;
          uint64 big = 4;
          sint32 change = 5;
          map<int32, string> names = 6;
          repeated float vector = 7;
          oneof owner { string user = 8; Item parent = 9; }
          google.protobuf.Timestamp at = 10;
          google.protobuf.Duration length = 11;
          google.protobuf.Struct extra = 12;
          google.type.Money price = 13;
          google.type.TimeOfDay opens = 14;
        }
      }
      """;

  private static final byte[] OUTER_ITEM = {4, 2, 0};

  private final FileDescriptor file =
      ProtoFiles.link(
          PROTO,
          Map.of(
              "common/state.proto",
              "syntax = 'proto3'; package common; enum State { LISTED = 0; TAKEN_DOWN = 4; }"));
  private final Translator protobuf = new ProtobufTranslator(file);

  @Test
  void avroRecordsReadAsAvroItselfPrintsThem() throws IOException {
    Schema schema = new Schema.Parser().parse(AVRO);
    Translator translator = new AvroTranslator(AVRO, List.of());
    int seen = 0;
    for (Object record : new RandomData(schema, 300, 1)) {
      assertThat(payload(translator, encode(schema, record, seen++ % 2 == 0)))
          .isEqualTo(Json.readExactTree(GenericData.get().toString(record).getBytes(UTF_8)));
    }
  }

  @Test
  void damagedRecordsFailWithoutAnError() throws IOException {
    Schema schema = new Schema.Parser().parse(AVRO);
    Translator avro = new AvroTranslator(AVRO, List.of());
    byte[] message =
        item("title: 'a' parent {names {key: 1 value: 'b'} vector: 1} at {seconds: 5}");
    Random random = new Random(2);
    int refused = 0;
    for (Object record : new RandomData(schema, 2000, 2)) {
      boolean isAvro = random.nextBoolean();
      byte[] bytes = isAvro ? encode(schema, record, false) : message.clone();
      for (int flips = 0; flips < 3; flips++) {
        bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
      }
      Throwable failure = catchThrowable(() -> payload(isAvro ? avro : protobuf, bytes));
      assertThat(failure instanceof Error).as("%s", failure).isFalse();
      refused += failure == null ? 0 : 1;
    }
    assertThat(refused).isPositive();
  }

  @Test
  void fewBytesCannotClaimHugeValues() {
    byte[] huge = HexFormat.of().parseHex("f0ffffff07");
    assertThatThrownBy(() -> payload(avro("'string'"), huge)).hasMessageContaining("longer than");
    assertThatThrownBy(() -> payload(avro("{'type':'array','items':'null'}"), huge))
        .hasMessageContaining("values");
    assertThatThrownBy(() -> payload(avro("'int'"), new byte[] {2, 2}))
        .hasMessageContaining("left over");
  }

  @Test
  void eachRecordOfAUnionHasItsOwnSchema() throws IOException {
    Translator union =
        avro(
            """
            [{'type':'record','name':'A','fields':[{'name':'at','type':'long'}]},
             {'type':'record','name':'B','fields':[
               {'name':'at','type':{'type':'long','logicalType':'timestamp-micros'}}]}]
            """);
    assertThat(document(union, new byte[] {0, 2}).at("/schema/fields/0").has("name")).isFalse();
    assertThat(document(union, new byte[] {2, 2}).at("/schema/fields/0/name").asString())
        .isEqualTo("MicroTimestamp");
  }

  @Test
  void protobufsTypesBecomeTheirPlainValues() throws IOException {
    byte[] item =
        item(
            """
            title: 'é' stock: 0 state: TAKEN_DOWN big: 18446744073709551615 change: -2
            names {key: 1 value: 'old'} names {key: 1 value: 'new'} vector: [0.1, 2] user: ''
            at {seconds: 86400 nanos: 1000} length {seconds: 90}
            extra {fields {key: 'k' value {list_value {values {bool_value: false} values {null_value: NULL_VALUE}}}}}
            price {currency_code: 'EUR' units: 3} opens {minutes: 1}
            """);
    assertThat(payload(protobuf, item).toString())
        .isEqualTo(
            json(
                """
                {'user':'','parent':null,'title':'é','stock':0,'state':'TAKEN_DOWN',\
                'big':18446744073709551615,'change':-2,'names':{'1':'new'},'vector':[0.1,2.0],\
                'at':'1970-01-02T00:00:00.000001Z','length':'PT1M30S','extra':{'k':[false,null]},\
                'price':{'currency_code':'EUR','units':3,'nanos':0},'opens':60000000000}\
                """));
  }

  @Test
  void absentFieldIsZeroUnlessProtobufCanTellTheTwoApart() throws IOException {
    JsonNode empty = payload(protobuf, item(""));
    assertThat(List.of("title", "state", "change", "stock", "at", "vector"))
        .map(name -> empty.get(name).toString())
        .containsExactly("\"\"", "\"LISTED\"", "0", "null", "null", "null");

    Translator old =
        new ProtobufTranslator(
            ProtoFiles.link(
                "message M { optional int32 a = 1; optional string b = 2 [default = 'x']; }",
                Map.of()));
    assertThat(payload(old, new byte[] {0})).hasToString(json("{'a':null,'b':'x'}"));
  }

  @Test
  void valueThatItsSchemaCannotExplainIsRefused() {
    assertThatThrownBy(() -> payload(protobuf, Bytes.concat(OUTER_ITEM, new byte[] {3 << 3, 7})))
        .hasMessageContaining("state is 7");
    assertThatThrownBy(() -> payload(protobuf, Bytes.concat(OUTER_ITEM, new byte[] {1 << 3, 7})))
        .hasMessageContaining("title holds a value of another type");
  }

  private static String firstMessage(String schema, String text) throws IOException {
    FileDescriptor linked = ProtoFiles.link("syntax = 'proto3'; " + schema, Map.of());
    var message = DynamicMessage.newBuilder(linked.getMessageTypes().getFirst());
    TextFormat.merge(text, message);
    byte[] bytes = Bytes.concat(new byte[1], message.build().toByteArray());
    return payload(new ProtobufTranslator(linked), bytes).toString();
  }

  @Test
  void listOfEntriesKeepsEveryValue() throws IOException {
    String entry = "message CreditEntry { string key = 1; string value = 2; }";
    String credits = "credits {key: 'actor' value: 'Ann'} credits {key: 'actor' value: 'Bob'}";
    for (String end : List.of("} " + entry, entry + " }")) {
      assertThat(firstMessage("message Film { repeated CreditEntry credits = 1; " + end, credits))
          .isEqualTo(json("{'credits':{'actor':['Ann','Bob']}}"));
    }
  }

  @Test
  void unsignedKeyOfAMapHasNoSign() throws IOException {
    assertThat(firstMessage("message M { map<uint32, string> m = 1; }", "m {key: 3000000000}"))
        .contains("3000000000");
  }

  @Test
  void decimalIsKnownByBothNamesOfItsFile() throws IOException {
    String schema =
        "import 'confluent/types/decimal.proto'; message M { confluent.type.Decimal price = 1; }";
    assertThat(firstMessage(schema, "price {value: '{' scale: 2}")).contains("1.23");
  }

  private byte[] item(String text) throws IOException {
    Descriptor type = file.findMessageTypeByName("Outer").findNestedTypeByName("Item");
    DynamicMessage.Builder message = DynamicMessage.newBuilder(type);
    TextFormat.merge(text, message);
    return Bytes.concat(OUTER_ITEM, message.build().toByteArray());
  }

  private static byte[] encode(Schema schema, Object record, boolean inBlocks) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    EncoderFactory encoders = new EncoderFactory().configureBlockSize(64);
    BinaryEncoder out =
        inBlocks
            ? encoders.blockingBinaryEncoder(bytes, null)
            : encoders.binaryEncoder(bytes, null);
    new GenericDatumWriter<>(schema).write(record, out);
    out.flush();
    return bytes.toByteArray();
  }

  private static Translator avro(String schema) {
    return new AvroTranslator(json(schema), List.of());
  }

  private static JsonNode payload(Translator translator, byte[] bytes) throws IOException {
    return document(translator, bytes).get("payload");
  }

  private static JsonNode document(Translator translator, byte[] bytes) throws IOException {
    return Json.readExactTree(translator.translate(ByteBuffer.wrap(bytes)));
  }

  private static String json(String singleQuoted) {
    return singleQuoted.replace('\'', '"');
  }
}
