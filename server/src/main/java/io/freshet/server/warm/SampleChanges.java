package io.freshet.server.warm;

import static java.util.Objects.requireNonNull;

import io.freshet.model.Fields;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.json.Json;
import io.freshet.model.json.RecordWriter;
import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import tools.jackson.core.JsonGenerator;

/** Makes up changes of the usual kinds to made-up items, with the values of a sample. */
final class SampleChanges {
  private static final int MOST_ITEMS = 10_000;

  private record Group(GroupSpec spec, List<Fields> values) {}

  private final List<Group> groups;
  private final GroupSpec owner;
  private final RandomGenerator random;
  private int items;
  private long version;

  SampleChanges(Sample sample, RandomGenerator random) {
    this.random = random;
    owner = requireNonNull(sample.configuration().group(sample.configuration().owner()));
    groups =
        sample.configuration().groups().stream()
            .map(spec -> new Group(spec, sample.valuesOf(spec)))
            .toList();
  }

  static String id(int item) {
    return "made-up-" + item;
  }

  /** The body of one request, which has at least so many lines. */
  byte[] next(int changes) {
    ByteArrayOutputStream lines = new ByteArrayOutputStream();
    for (int i = 0; i < changes; i++) {
      if (items == 0 || oneIn(items < MOST_ITEMS ? 12 : 500)) {
        int item = items++;
        groups.forEach(group -> put(lines, item, group));
      } else {
        change(lines);
      }
    }
    return lines.toByteArray();
  }

  private void change(ByteArrayOutputStream lines) {
    // Some items are hot.
    int item = random.nextInt(oneIn(4) ? Math.min(items, 50) : items);
    Group group = groups.get(random.nextInt(groups.size()));
    if (oneIn(400) && !owner.numberedByStaging()) {
      line(
          lines,
          random.nextInt(items),
          out ->
              out.writeBooleanProperty("delete", true).writeNumberProperty("version", ++version));
    } else if (oneIn(group.spec().canHide() ? 8 : 200) && !group.spec().numberedByStaging()) {
      line(
          lines,
          item,
          out ->
              out.writeStringProperty("group", group.spec().name())
                  .writeNumberProperty("announce", ++version));
    } else {
      put(lines, item, group);
    }
  }

  private void put(ByteArrayOutputStream lines, int item, Group group) {
    List<Fields> values = group.values();
    Fields value = values.isEmpty() ? Fields.EMPTY : values.get(random.nextInt(values.size()));
    line(
        lines,
        item,
        out -> {
          out.writeStringProperty("group", group.spec().name());
          if (group.spec().numberedByStaging()) {
            out.writeStringProperty("writer", "made-up").writeNumberProperty("seq", ++version);
            out.writeName("patch");
          } else {
            // A few come late.
            out.writeNumberProperty("version", oneIn(100) ? 1 + version / 2 : ++version);
            out.writeName("fields");
          }
          RecordWriter.writeFields(out, group.spec(), value);
        });
  }

  private static void line(ByteArrayOutputStream lines, int item, Consumer<JsonGenerator> rest) {
    lines.writeBytes(
        Json.render(out -> {
          rest.accept(out.writeStartObject().writeStringProperty("id", id(item)));
          out.writeEndObject();
        }));
    lines.write('\n');
  }

  private boolean oneIn(int times) {
    return random.nextInt(times) == 0;
  }
}
