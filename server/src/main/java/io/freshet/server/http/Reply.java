package io.freshet.server.http;

import com.google.common.collect.Iterables;
import com.google.common.collect.Iterators;
import io.freshet.model.json.Json;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import tools.jackson.core.JsonGenerator;

/** An answer that is cheap to make: its body is rendered later, on the request's event loop. */
public record Reply(
    int status, String contentType, Map<String, String> headers, Iterable<byte[]> body) {
  public static Reply of(String contentType, Supplier<byte[]> body) {
    return new Reply(200, contentType, Map.of(), () -> Iterators.singletonIterator(body.get()));
  }

  /** JSON that may be long. Each step is taken only once the client has read the earlier ones. */
  public static Reply inSteps(String contentType, Iterable<Consumer<JsonGenerator>> steps) {
    return new Reply(200, contentType, Map.of(), () -> new JsonPieces(steps.iterator()));
  }

  /**
   * One JSON object that begins with a long array.
   *
   * @param rest writes the other properties
   */
  public static <T> Reply list(
      String name,
      List<T> elements,
      BiConsumer<JsonGenerator, T> element,
      Consumer<JsonGenerator> rest) {
    return json(
        listSteps(
            name, Iterables.transform(elements, each -> out -> element.accept(out, each)), rest));
  }

  /** The steps of such an object, which may be nested in another's. */
  public static Iterable<Consumer<JsonGenerator>> listSteps(
      String name, Iterable<Consumer<JsonGenerator>> elements, Consumer<JsonGenerator> rest) {
    Consumer<JsonGenerator> start = out -> out.writeStartObject().writeArrayPropertyStart(name);
    Consumer<JsonGenerator> end =
        out -> {
          rest.accept(out.writeEndArray());
          out.writeEndObject();
        };
    return Iterables.concat(List.of(start), elements, List.of(end));
  }

  /** One JSON value that may be long. */
  public static Reply json(Iterable<Consumer<JsonGenerator>> steps) {
    return inSteps("application/json", Iterables.concat(steps, List.of(out -> out.writeRaw('\n'))));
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
