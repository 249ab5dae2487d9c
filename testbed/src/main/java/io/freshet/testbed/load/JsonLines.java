package io.freshet.testbed.load;

import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.function.BiConsumer;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.StreamWriteFeature;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.json.JsonMapper;

/** Makes request bodies of one JSON value a line. */
public final class JsonLines {
  private static final JsonMapper MAPPER =
      new JsonMapper(
          JsonFactory.builder()
              .rootValueSeparator("\n")
              .enable(StreamWriteFeature.USE_FAST_DOUBLE_WRITER)
              .build());

  private JsonLines() {}

  /**
   * @param writer writes one or more lines for an element
   */
  public static <T> byte[] of(List<T> elements, BiConsumer<JsonGenerator, T> writer) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream(256 * elements.size());
    try (JsonGenerator out = MAPPER.createGenerator(bytes)) {
      elements.forEach(element -> writer.accept(out, element));
    }
    bytes.write('\n');
    return bytes.toByteArray();
  }
}
