package io.freshet.testbed.peer;

import com.google.common.collect.Lists;
import io.freshet.testbed.load.JsonLines;
import io.freshet.testbed.workload.Catalogue;
import io.freshet.testbed.workload.Group;
import io.freshet.testbed.workload.Items;
import io.freshet.testbed.workload.Write;
import java.nio.ByteBuffer;
import java.util.List;
import tools.jackson.core.JsonGenerator;

/**
 * Bodies of {@code _bulk}. Each group is an object of the document, with its version in {@code v}.
 */
record OpenSearchWrites(Catalogue catalogue) {
  /** Whole documents, from all 12 groups of one item after another. */
  byte[] documents(List<Write> writes) {
    return JsonLines.of(Lists.partition(writes, Group.ALL.size()), this::writeDocument);
  }

  /** Updates that the stored script applies only over a lower version. */
  byte[] updates(List<Write> writes) {
    return JsonLines.of(writes, this::writeUpdate);
  }

  private void writeDocument(JsonGenerator out, List<Write> groups) {
    out.writeStartObject().writeObjectPropertyStart("index");
    out.writeStringProperty("_id", Items.id(groups.getFirst().item()))
        .writeEndObject()
        .writeEndObject();
    out.writeStartObject();
    groups.forEach(write -> writeGroup(out.writeName(write.group().label()), write));
    out.writeEndObject();
  }

  private void writeUpdate(JsonGenerator out, Write write) {
    out.writeStartObject().writeObjectPropertyStart("update");
    out.writeStringProperty("_id", Items.id(write.item()))
        .writeNumberProperty("retry_on_conflict", 10);
    out.writeEndObject().writeEndObject();
    out.writeStartObject().writeBooleanProperty("scripted_upsert", true);
    out.writeObjectPropertyStart("upsert").writeEndObject();
    out.writeObjectPropertyStart("script").writeStringProperty("id", "guard");
    out.writeObjectPropertyStart("params").writeStringProperty("g", write.group().label());
    writeGroup(out.writeName("d"), write);
    out.writeEndObject().writeEndObject().writeEndObject();
  }

  private void writeGroup(JsonGenerator out, Write write) {
    out.writeStartObject().writeNumberProperty("v", write.version());
    if (write.kind() == Write.Kind.DELETE) {
      out.writeBooleanProperty("delete", true);
    } else if (write.group() == Group.EMBEDDING) {
      // Each update parses and rewrites the whole document, and 128 numbers would be most of that.
      float[] vector =
          (float[]) catalogue.values(write.item(), write.group(), write.version()).getFirst();
      ByteBuffer bytes = ByteBuffer.allocate(vector.length * Float.BYTES);
      bytes.asFloatBuffer().put(vector);
      out.writeBinaryProperty("packed", bytes.array());
    } else {
      catalogue.writeFields(out, write.item(), write.group(), write.version());
    }
    out.writeEndObject();
  }
}
