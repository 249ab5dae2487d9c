package io.freshet.testbed.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.model.ByteWriter;
import io.freshet.testbed.workload.Catalogue;
import io.freshet.testbed.workload.Group;
import io.freshet.testbed.workload.Items;
import io.freshet.testbed.workload.Words;
import io.freshet.testbed.workload.Write;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.lucene.util.BitUtil;

/**
 * Spells writes as the lines of {@code /v1/changes}, far more cheaply than a JSON generator. Only
 * line breaks need an escape in the workload's texts.
 */
final class ChangeLines {
  private static final int USUAL_LINE_BYTES = 220;

  /** A plain vector's components are multiples of one in so many, and at most a quarter. */
  private static final int STEPS = 10_000;

  private static final int MOST_STEPS = STEPS / 4;

  /** The text of each such component with a comma after it, padded with zeros. */
  private static final long[] COMPONENTS =
      IntStream.rangeClosed(-MOST_STEPS, MOST_STEPS)
          .mapToObj(steps -> Arrays.copyOf(utf8((float) steps / STEPS + ","), Long.BYTES))
          .mapToLong(text -> (long) BitUtil.VH_LE_LONG.get(text, 0))
          .toArray();

  private static final int LONGEST_COMPONENT = 16;

  /** By group, what lies between a line's id and its next key. */
  private static final List<byte[]> GROUPS =
      Group.ALL.stream().map(group -> utf8("\"group\":\"" + group.label() + "\",")).toList();

  /** By group and field. */
  private static final List<List<byte[]>> NAMES =
      Group.ALL.stream()
          .map(group -> group.fields().stream().map(name -> utf8('"' + name + "\":")).toList())
          .toList();

  private static final byte[] VERSION = utf8("\"version\":");
  private static final byte[] BETWEEN_WORDS = utf8(" ");
  private static final byte[] BETWEEN_KEYWORDS = utf8("\",\"");
  private static final byte[] FIELDS = utf8(",\"fields\":{");

  private final Catalogue catalogue;
  private final ByteWriter out;
  private final byte[] components = new byte[Catalogue.DIMENSIONS * LONGEST_COMPONENT];

  private ChangeLines(Catalogue catalogue, int lines) {
    this.catalogue = catalogue;
    out = new ByteWriter(USUAL_LINE_BYTES * lines);
  }

  static byte[] of(Catalogue catalogue, List<Write> writes) {
    ChangeLines lines = new ChangeLines(catalogue, writes.size());
    byte[] start = {};
    for (int i = 0; i < writes.size(); i++) {
      Write write = writes.get(i);
      if (i == 0 || write.item() != writes.get(i - 1).item()) {
        start = utf8("{\"id\":\"" + Items.id(write.item()) + "\",");
      }
      lines.add(start).addChange(write).add('}').add('\n');
    }
    return lines.out.finish();
  }

  private ChangeLines addChange(Write write) {
    byte[] group = GROUPS.get(write.group().id());
    return switch (write.kind()) {
      case DELETE -> add(utf8("\"delete\":true,")).add(VERSION).addNumber(write.version());
      case ANNOUNCE -> add(group).add(utf8("\"announce\":")).addNumber(write.version());
      case PUT -> add(group).add(VERSION).addNumber(write.version()).addFields(write);
    };
  }

  private ChangeLines addFields(Write write) {
    List<Object> values = catalogue.unspelled(write.item(), write.group(), write.version());
    List<byte[]> names = NAMES.get(write.group().id());
    for (int field = 0; field < values.size(); field++) {
      (field == 0 ? add(FIELDS) : add(',')).add(names.get(field)).addValue(values.get(field));
    }
    return add('}');
  }

  private void addValue(Object value) {
    if (value instanceof Long number) {
      addNumber(number);
    } else if (value instanceof Double || value instanceof Boolean) {
      add(utf8(value.toString()));
    } else if (value instanceof Words words && words.isList()) {
      words.spell(BETWEEN_KEYWORDS, add('[').add('"').out);
      add('"').add(']');
    } else if (value instanceof Words words) {
      words.spell(BETWEEN_WORDS, add('"').out);
      add('"');
    } else if (value instanceof float[] vector) {
      addVector(vector);
    } else if (value instanceof List<?> keywords) {
      for (int i = 0; i < keywords.size(); i++) {
        add(i == 0 ? '[' : ',').addValue(keywords.get(i));
      }
      add(']');
    } else {
      add('"').add(utf8(value.toString().replace("\n", "\\n"))).add('"');
    }
  }

  private ChangeLines addNumber(long number) {
    return number >= 0 && number < 10
        ? add((char) ('0' + number))
        : add(utf8(Long.toString(number)));
  }

  private void addVector(float[] vector) {
    int used = 0;
    for (float component : vector) {
      int steps = (int) Math.rint(component * STEPS);
      if (Math.abs(steps) <= MOST_STEPS && (float) steps / STEPS == component) {
        long text = COMPONENTS[steps + MOST_STEPS];
        BitUtil.VH_LE_LONG.set(components, used, text);
        used += Long.BYTES - Long.numberOfLeadingZeros(text) / Byte.SIZE;
      } else {
        byte[] text = utf8(component + ",");
        System.arraycopy(text, 0, components, used, text.length);
        used += text.length;
      }
    }
    add('[').out.raw(components, 0, used - 1);
    add(']');
  }

  /** An ASCII character is its own varint. */
  private ChangeLines add(char ascii) {
    out.varint(ascii);
    return this;
  }

  private ChangeLines add(byte[] bytes) {
    out.raw(bytes, 0, bytes.length);
    return this;
  }

  private static byte[] utf8(String text) {
    return text.getBytes(UTF_8);
  }
}
