package io.freshet.sources.registry;

import java.io.IOException;
import java.nio.ByteBuffer;

/** Turns the records of one schema into JSON. Any thread may use it. */
interface Translator {
  /**
   * @param in stands after the schema's id
   */
  byte[] translate(ByteBuffer in) throws IOException;

  static byte[] rest(ByteBuffer in) {
    byte[] rest = new byte[in.remaining()];
    in.get(rest);
    return rest;
  }
}
