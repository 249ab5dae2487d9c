package io.freshet.server.http;

import io.freshet.model.json.Json;
import java.io.ByteArrayOutputStream;
import java.util.Iterator;
import java.util.function.Consumer;
import tools.jackson.core.JsonGenerator;

/** Renders JSON a piece at a time, so that a long reply is never whole in memory. */
final class JsonPieces implements Iterator<byte[]> {
  private static final int PIECE_BYTES = 256 << 10;

  private final Iterator<Consumer<JsonGenerator>> steps;
  private final ByteArrayOutputStream piece = new ByteArrayOutputStream(0);
  private final JsonGenerator out = Json.MAPPER.createGenerator(piece);

  JsonPieces(Iterator<Consumer<JsonGenerator>> steps) {
    this.steps = steps;
  }

  @Override
  public boolean hasNext() {
    return !out.isClosed();
  }

  @Override
  public byte[] next() {
    piece.reset();
    while (steps.hasNext() && piece.size() < PIECE_BYTES) {
      steps.next().accept(out);
    }
    if (!steps.hasNext()) {
      out.close();
    }
    return piece.toByteArray();
  }
}
