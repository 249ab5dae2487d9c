package io.freshet.control.group;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import io.freshet.control.wire.LastBatch;
import io.freshet.control.wire.Reply;
import io.freshet.control.wire.StoredValue;
import io.freshet.control.wire.Write;
import io.freshet.control.wire.Writes;
import io.freshet.control.wire.Written;
import io.freshet.runtime.KeyValueStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The values behind {@link io.freshet.control.Metadata}, and each node's last batch of writes. */
final class MetadataTable {
  private static final long MAX_BYTES = 32 << 20;
  // When the table is full, checkpoints must still move, and API keys be made and revoked.
  private static final long RESERVE_FOR_EXISTING_KEYS = 8 << 20;
  private static final long RESERVE_FOR_API_KEYS = 8 << 20;
  private static final byte VALUE = 'v';
  private static final byte BATCH = 'b';

  private final NavigableMap<String, StoredValue> values = new TreeMap<>();
  private final Map<String, LastBatch> lastBatches = new HashMap<>();
  private final Set<String> dirtyKeys = new TreeSet<>();
  private final Set<String> dirtyNodes = new TreeSet<>();
  private long bytes;

  /** Takes in an entry of the store, if it is one of this table's. */
  void load(byte[] key, byte[] value) throws InvalidProtocolBufferException {
    String name = new String(key, 1, key.length - 1, UTF_8);
    if (key[0] == VALUE) {
      StoredValue stored = StoredValue.parseFrom(value);
      values.put(name, stored);
      bytes += stored.getSerializedSize();
    } else if (key[0] == BATCH) {
      lastBatches.put(name, LastBatch.parseFrom(value));
    }
  }

  /** Takes in a value of an earlier control group, with the revision that it had there. */
  void inherit(StoredValue value) {
    StoredValue old = values.put(value.getKey(), value);
    bytes += value.getSerializedSize() - (old == null ? 0 : old.getSerializedSize());
    dirtyKeys.add(value.getKey());
  }

  void deleteUnder(String prefix) {
    under(prefix, "")
        .toList()
        .forEach(value -> write(0, Write.newBuilder().setKey(value.getKey()).build()));
  }

  Reply apply(long revision, Writes batch, Predicate<String> mayExist) {
    if (batch.getSession() == 0) {
      return Reply.newBuilder().setNumber(revision).build();
    }
    LastBatch last = lastBatches.getOrDefault(batch.getNode(), LastBatch.getDefaultInstance());
    int order =
        Arrays.compare(
            new long[] {batch.getSession(), batch.getNumber()},
            new long[] {last.getSession(), last.getNumber()});
    if (order < 0) {
      return Reply.getDefaultInstance();
    }
    if (order > 0) {
      LastBatch.Builder done =
          LastBatch.newBuilder().setSession(batch.getSession()).setNumber(batch.getNumber());
      batch
          .getWritesList()
          .forEach(write ->
              done.addWritten(
                  mayExist.test(write.getKey())
                      ? write(revision, write)
                      : Written.WRITTEN_DROPPED));
      last = done.build();
      lastBatches.put(batch.getNode(), last);
      dirtyNodes.add(batch.getNode());
    }
    return Reply.newBuilder().addAllWritten(last.getWrittenList()).build();
  }

  private Written write(long revision, Write write) {
    StoredValue old = values.getOrDefault(write.getKey(), StoredValue.getDefaultInstance());
    if (write.hasExpectedRevision() && write.getExpectedRevision() != old.getRevision()) {
      return Written.WRITTEN_CONFLICT;
    }
    if (write.hasValue()) {
      StoredValue stored =
          StoredValue.newBuilder()
              .setKey(write.getKey())
              .setValue(write.getValue())
              .setRevision(revision)
              .build();
      long limit =
          MAX_BYTES
              + (old.getRevision() > 0 || write.getForKeys() ? RESERVE_FOR_EXISTING_KEYS : 0)
              + (write.getForKeys() ? RESERVE_FOR_API_KEYS : 0);
      if (bytes + stored.getSerializedSize() - old.getSerializedSize() > limit) {
        return Written.WRITTEN_FULL;
      }
      values.put(write.getKey(), stored);
      bytes += stored.getSerializedSize();
    } else {
      values.remove(write.getKey());
    }
    bytes -= old.getSerializedSize();
    dirtyKeys.add(write.getKey());
    return Written.WRITTEN_DONE;
  }

  List<StoredValue> get(String key) {
    StoredValue value = values.get(key);
    return value == null ? List.of() : List.of(value);
  }

  /** The values under a prefix whose keys are above {@code after}, in key order. */
  Stream<StoredValue> under(String prefix, String after) {
    boolean fromPrefix = after.compareTo(prefix) < 0;
    return values.tailMap(fromPrefix ? prefix : after, fromPrefix).values().stream()
        .takeWhile(value -> value.getKey().startsWith(prefix));
  }

  /** Hands over what has changed since the last call. */
  List<KeyValueStore.Write> drain() {
    List<KeyValueStore.Write> writes = new ArrayList<>();
    dirtyNodes.forEach(node -> writes.add(storeWrite(BATCH, node, lastBatches.get(node))));
    dirtyKeys.forEach(key -> writes.add(storeWrite(VALUE, key, values.get(key))));
    dirtyNodes.clear();
    dirtyKeys.clear();
    return writes;
  }

  private static KeyValueStore.Write storeWrite(
      byte kind, String name, @Nullable MessageLite value) {
    return new KeyValueStore.Write(
        ((char) kind + name).getBytes(UTF_8), value == null ? null : value.toByteArray());
  }
}
