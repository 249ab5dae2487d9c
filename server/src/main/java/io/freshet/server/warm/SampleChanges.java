package io.freshet.server.warm;

import static java.util.Objects.requireNonNull;

import io.freshet.model.Fields;
import io.freshet.model.config.FieldRef;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.json.Json;
import io.freshet.model.json.RecordWriter;
import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import tools.jackson.core.JsonGenerator;

/** Makes up changes of the usual kinds to made-up items, with the values of a sample. */
final class SampleChanges {
  private static final int MOST_ITEMS = 10_000;

  /**
   * @param parents for a linked group, the ids that items name
   */
  private record Group(GroupSpec spec, List<Fields> values, List<String> parents) {}

  private final List<Group> groups;
  private final GroupSpec owner;
  private final RandomGenerator random;
  private final AtomicLong version;
  private int items;

  SampleChanges(Sample sample, AtomicLong version, RandomGenerator random) {
    this.version = version;
    this.random = random;
    owner = requireNonNull(sample.configuration().group(sample.configuration().owner()));
    groups =
        sample.configuration().groups().stream()
            .filter(spec -> spec.derive() == null)
            .map(spec -> new Group(spec, sample.valuesOf(spec), parentsOf(spec, sample)))
            .filter(group -> group.spec().link() == null || !group.parents().isEmpty())
            .toList();
  }

  private static List<String> parentsOf(GroupSpec group, Sample sample) {
    FieldRef link = group.link();
    return link == null
        ? List.of()
        : sample.valuesOf(requireNonNull(sample.configuration().group(link.group()))).stream()
            .map(fields -> fields.get(link.field()))
            .filter(String.class::isInstance)
            .map(String.class::cast)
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
        groups.stream()
            .filter(group -> group.parents().isEmpty())
            .forEach(group -> put(lines, id(item), group));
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
    if (!group.parents().isEmpty()) {
      // Each reaches many items.
      if (oneIn(20)) {
        put(lines, group.parents().get(random.nextInt(group.parents().size())), group);
      }
    } else if (oneIn(400) && !owner.numberedByStaging()) {
      line(
          lines,
          id(random.nextInt(items)),
          out ->
              out.writeBooleanProperty("delete", true)
                  .writeNumberProperty("version", version.incrementAndGet()));
    } else if (oneIn(8) && group.spec().lookup() != null) {
      line(
          lines,
          id(item),
          out ->
              out.writeStringProperty("group", group.spec().name())
                  .writeNumberProperty("announce", version.incrementAndGet()));
    } else {
      put(lines, id(item), group);
    }
  }

  private void put(ByteArrayOutputStream lines, String item, Group group) {
    List<Fields> values = group.values();
    Fields value = values.get(random.nextInt(values.size()));
    line(
        lines,
        item,
        out -> {
          out.writeStringProperty("group", group.spec().name());
          if (group.spec().many()) {
            out.writeNumberProperty("version", version.incrementAndGet());
            out.writeObjectPropertyStart("children").writeName("made-up-" + random.nextInt(4));
            RecordWriter.writeSingleValues(out, group.spec(), value);
            out.writeEndObject();
            return;
          }
          if (group.spec().numberedByStaging()) {
            out.writeStringProperty("writer", "made-up")
                .writeNumberProperty("seq", version.incrementAndGet());
            out.writeName("patch");
          } else {
            // A few come late.
            out.writeNumberProperty(
                "version", oneIn(100) ? 1 + version.get() / 2 : version.incrementAndGet());
            out.writeName("fields");
          }
          RecordWriter.writeFields(out, group.spec(), value);
        });
  }

  private static void line(ByteArrayOutputStream lines, String item, Consumer<JsonGenerator> rest) {
    lines.writeBytes(
        Json.render(out -> {
          rest.accept(out.writeStartObject().writeStringProperty("id", item));
          out.writeEndObject();
        }));
    lines.write('\n');
  }

  private boolean oneIn(int times) {
    return random.nextInt(times) == 0;
  }
}
