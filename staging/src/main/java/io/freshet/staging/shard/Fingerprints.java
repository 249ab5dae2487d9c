package io.freshet.staging.shard;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.config.FieldSpec;
import io.freshet.model.config.GroupSpec;
import org.jspecify.annotations.Nullable;

/**
 * Hashes of what a write with a (writer, seq) says. They are stored, and go into backups, so they
 * use names and not ids, which a restored cluster gives anew.
 */
final class Fingerprints {
  /** That of a write applied before fingerprints were kept. It matches any. */
  static final int UNKNOWN = 0;

  /** So many fit in four bytes of a stored window. */
  static final int BITS = 28;

  private static final HashFunction HASH = Hashing.murmur3_32_fixed();

  private Fingerprints() {}

  static int of(Change change, @Nullable GroupSpec group) {
    return switch (change) {
      case Change _ when group == null -> UNKNOWN;
      case Change.Add add -> of(1, change, group, add.amounts());
      case Change.Patch patch -> of(2, change, group, patch.fields());
      case Change.Expect expect -> of(3, change, group, expect.fields());
      default -> UNKNOWN;
    };
  }

  /** Tells the tries of one {@code expect} apart by the version that each expects. */
  static int ofTry(int fingerprint, Change.Expect expect) {
    String expected = String.valueOf(expect.expected());
    return shortened(fingerprint + HASH.hashString(expected, UTF_8).asInt());
  }

  static boolean differ(int one, int other) {
    return one != other && one != UNKNOWN && other != UNKNOWN;
  }

  private static int of(int kind, Change change, GroupSpec group, Fields fields) {
    int hash = 31 * (31 * kind + change.id().hash()) + HASH.hashString(group.name(), UTF_8).asInt();
    @Nullable Object[] values = fields.toArray(group.fieldSlots());
    for (FieldSpec field : group.fields()) {
      Object value = values[field.id()];
      if (value != null) {
        hash += HASH.hashBytes(Fields.of(field.name(), value).bytes()).asInt();
      }
    }
    return shortened(hash);
  }

  private static int shortened(int hash) {
    return Math.max(1, HASH.hashInt(hash).asInt() >>> (Integer.SIZE - BITS));
  }
}
