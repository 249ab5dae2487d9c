package io.freshet.server.http;

import io.freshet.model.json.Json;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import tools.jackson.core.JsonGenerator;

/** An answer that is cheap to make: its body is rendered later, on the request's event loop. */
public record Reply(
    int status, String contentType, Map<String, String> headers, Supplier<byte[]> body) {
  public static Reply of(String contentType, Supplier<byte[]> body) {
    return new Reply(200, contentType, Map.of(), body);
  }

  /** One JSON value. */
  public static Reply json(Consumer<JsonGenerator> value) {
    return of("application/json", () -> Json.render(value.andThen(out -> out.writeRaw('\n'))));
  }

  /** One JSON object, of which the caller writes the properties. */
  public static Reply object(Consumer<JsonGenerator> properties) {
    return json(out -> {
      out.writeStartObject();
      properties.accept(out);
      out.writeEndObject();
    });
  }

  /** A record or a map as JSON, with its names in snake case. */
  public static Reply value(Object value) {
    return json(out -> Bodies.MAPPER.writeValue(out, value));
  }

  public Reply withStatus(int other) {
    return new Reply(other, contentType, headers, body);
  }

  public Reply withHeaders(Map<String, String> others) {
    return new Reply(status, contentType, others, body);
  }
}
