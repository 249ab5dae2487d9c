package io.freshet.testbed.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.testbed.workload.Catalogue;
import io.freshet.testbed.workload.Content;
import io.freshet.testbed.workload.Dice;
import io.freshet.testbed.workload.Group;
import io.freshet.testbed.workload.Items;
import io.freshet.testbed.workload.Mix;
import io.freshet.testbed.workload.Write;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.core.JsonGenerator;

class ChangeLinesTest {
  @ParameterizedTest
  @CsvSource({"QUILLMARKET,false,20000", "LONG,true,500", "PROSE,false,500"})
  void linesAreThoseOfAJsonGenerator(Mix mix, boolean fullVectors, int count) {
    Catalogue catalogue = new Catalogue(count, Content.of(mix, fullVectors));
    Dice dice = new Dice(count);
    List<Write> writes = new ArrayList<>();
    for (int item = 0; writes.size() < count; ) {
      item = dice.percent(50) ? item : dice.nextInt(-1000, 10_000);
      long version = dice.percent(50) ? dice.nextInt(1, 12) : dice.nextLong(1L << 40);
      writes.add(
          new Write(item, dice.pick(Group.ALL), version, dice.pick(List.of(Write.Kind.values()))));
    }

    byte[] generated = JsonLines.of(writes, (out, write) -> generate(catalogue, out, write));
    assertThat(new String(ChangeLines.of(catalogue, writes), UTF_8).split("\n", -1))
        .isEqualTo(new String(generated, UTF_8).split("\n", -1));
  }

  private static void generate(Catalogue catalogue, JsonGenerator out, Write write) {
    out.writeStartObject().writeStringProperty("id", Items.id(write.item()));
    switch (write.kind()) {
      case DELETE ->
          out.writeBooleanProperty("delete", true).writeNumberProperty("version", write.version());
      case ANNOUNCE ->
          out.writeStringProperty("group", write.group().label())
              .writeNumberProperty("announce", write.version());
      case PUT -> {
        out.writeStringProperty("group", write.group().label());
        out.writeNumberProperty("version", write.version()).writeObjectPropertyStart("fields");
        catalogue.writeFields(out, write.item(), write.group(), write.version());
        out.writeEndObject();
      }
    }
    out.writeEndObject();
  }
}
