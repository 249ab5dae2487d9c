package io.freshet.staging.shard;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.Life;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.FieldSpec;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.json.Conversions;
import io.freshet.staging.rules.Edition;
import java.util.Arrays;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A hash of what a write with a (writer, seq) says. It is stored, and goes into backups, so it uses
 * names and not ids, which a restored cluster gives anew. It does not depend on the fields' types,
 * which may change before a resend.
 *
 * @param earlier what an earlier release may have stored for the write. The hashes of 0.3.0 did
 *     depend on types, and those of 0.5.0 left out the life
 */
record Fingerprint(int value, Supplier<IntStream> earlier) {
  /** That of a write applied before fingerprints were kept. It matches any. */
  static final int UNKNOWN = 0;

  static final Fingerprint NONE = new Fingerprint(UNKNOWN, IntStream::empty);

  /** So many fit in four bytes of a stored window. */
  static final int BITS = 28;

  private static final HashFunction HASH = Hashing.murmur3_32_fixed();

  static Fingerprint of(Change change, Configuration configuration, Edition edition) {
    Fingerprint bare = ofLifeless(change.lifeless(), configuration, edition);
    Life life = change.life();
    if (life == null || !edition.isSince06() || bare.value == UNKNOWN) {
      return bare;
    }
    int start = HASH.hashString(life.start().toString(), UTF_8).asInt();
    return new Fingerprint(
        shortened(bare.value + start),
        () -> IntStream.concat(IntStream.of(bare.value), bare.earlier.get()));
  }

  private static Fingerprint ofLifeless(
      Change change, Configuration configuration, Edition edition) {
    return switch (change) {
      case Change _ when !edition.keepsMarks() -> NONE;
      case Change.Add add -> new Write(1, add, add.amounts()).print(configuration, edition);
      case Change.Patch patch -> new Write(2, patch, patch.fields()).print(configuration, edition);
      case Change.Expect expect ->
          new Write(3, expect, expect.fields()).print(configuration, edition);
      default -> NONE;
    };
  }

  /** Tells the tries of one {@code expect} apart by the version that each expects. */
  Fingerprint ofTry(Change.Expect expect) {
    int expected = HASH.hashString(String.valueOf(expect.expected()), UTF_8).asInt();
    return new Fingerprint(
        shortened(value + expected), () -> earlier.get().map(hash -> shortened(hash + expected)));
  }

  boolean matches(int stored) {
    return stored == value
        || stored == UNKNOWN
        || value == UNKNOWN
        || earlier.get().anyMatch(hash -> hash == stored);
  }

  private record Write(int kind, Change change, Fields fields) {
    Fingerprint print(Configuration configuration, Edition edition) {
      GroupSpec group = configuration.group(change.group());
      if (group == null) {
        return NONE;
      }
      if (!edition.isSince04()) {
        return new Fingerprint(hash(group, fields, value -> value), IntStream::empty);
      }
      return new Fingerprint(
          hash(group, fields, Conversions::untyped), () -> typed(group, configuration));
    }

    /** With the present types, and with those before the last change of the configuration. */
    private IntStream typed(GroupSpec group, Configuration configuration) {
      Configuration previous = configuration.transition().previous();
      GroupSpec was = previous == null ? null : previous.group(group.id());
      @Nullable Object[] values = fields.toArray(group.fieldSlots());
      @Nullable Object[] before =
          (was == null ? fields : Conversions.convert(was, fields)).toArray(values.length);
      Arrays.setAll(values, field -> before[field] == null ? values[field] : before[field]);
      return Stream.of(fields, Fields.of(values)).mapToInt(read -> hash(group, read, same -> same));
    }

    private int hash(GroupSpec group, Fields read, UnaryOperator<Object> form) {
      int hash =
          31 * (31 * kind + change.id().hash()) + HASH.hashString(group.name(), UTF_8).asInt();
      @Nullable Object[] values = read.toArray(group.fieldSlots());
      for (FieldSpec field : group.fields()) {
        Object value = values[field.id()];
        if (value != null) {
          hash += HASH.hashBytes(Fields.of(field.name(), form.apply(value)).bytes()).asInt();
        }
      }
      return shortened(hash);
    }
  }

  private static int shortened(int hash) {
    return Math.max(1, HASH.hashInt(hash).asInt() >>> (Integer.SIZE - BITS));
  }
}
