package io.freshet.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * The hash by which a cluster gives items to shards: the 32 bits of MurmurHash3, with seed 0. It is
 * written out here because the client takes no library but Jackson. Only speed depends on it.
 */
final class IdHash {
  private IdHash() {}

  static int of(String id) {
    byte[] utf8 = id.getBytes(UTF_8);
    ByteBuffer in = ByteBuffer.wrap(utf8).order(ByteOrder.LITTLE_ENDIAN);
    int hash = 0;
    while (in.remaining() >= Integer.BYTES) {
      hash = Integer.rotateLeft(hash ^ scrambled(in.getInt()), 13) * 5 + 0xe6546b64;
    }
    int rest = 0;
    for (int shift = 0; in.hasRemaining(); shift += Byte.SIZE) {
      rest |= Byte.toUnsignedInt(in.get()) << shift;
    }
    hash ^= scrambled(rest) ^ utf8.length;
    hash = (hash ^ (hash >>> 16)) * 0x85ebca6b;
    hash = (hash ^ (hash >>> 13)) * 0xc2b2ae35;
    return hash ^ (hash >>> 16);
  }

  private static int scrambled(int word) {
    return Integer.rotateLeft(word * 0xcc9e2d51, 15) * 0x1b873593;
  }
}
