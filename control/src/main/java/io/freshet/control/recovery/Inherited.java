package io.freshet.control.recovery;

import com.google.protobuf.ByteString;
import io.freshet.control.Metadata;
import io.freshet.control.Recoveries;
import io.freshet.control.wire.StoredValue;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The metadata with which a recovery founds the control group. It begins as a surviving member had
 * it, so it may lack any number of the latest writes, and it is empty if no member survived.
 * Whoever relies on a value never going back must mend that value here.
 */
public final class Inherited {
  private final long revision;
  private final NavigableMap<String, StoredValue> values = new TreeMap<>();

  public Inherited(long recovery) {
    revision = Recoveries.firstCount(recovery);
  }

  void addAll(List<StoredValue> stored) {
    stored.forEach(value -> values.put(value.getKey(), value));
  }

  List<StoredValue> all() {
    return List.copyOf(values.values());
  }

  public Optional<Metadata.Entry> get(String key) {
    return Optional.ofNullable(values.get(key)).map(Inherited::entryOf);
  }

  /** In key order. */
  public List<Metadata.Entry> list(String prefix) {
    return values.tailMap(prefix).values().stream()
        .takeWhile(value -> value.getKey().startsWith(prefix))
        .map(Inherited::entryOf)
        .toList();
  }

  public void put(String key, ByteString value) {
    values.put(
        key, StoredValue.newBuilder().setKey(key).setValue(value).setRevision(revision).build());
  }

  public void delete(String key) {
    values.remove(key);
  }

  public void deleteAll(String prefix) {
    values.keySet().removeIf(key -> key.startsWith(prefix));
  }

  private static Metadata.Entry entryOf(StoredValue value) {
    return new Metadata.Entry(value.getKey(), value.getValue(), value.getRevision());
  }
}
