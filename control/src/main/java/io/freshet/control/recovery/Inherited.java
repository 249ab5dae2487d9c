package io.freshet.control.recovery;

import com.google.protobuf.ByteString;
import io.freshet.control.CollectionId;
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
  private final NavigableMap<String, StoredValue> values;
  private final String ownPrefix;

  public Inherited(long recovery) {
    this(Recoveries.firstCount(recovery), new TreeMap<>(), "");
  }

  private Inherited(long revision, NavigableMap<String, StoredValue> values, String ownPrefix) {
    this.revision = revision;
    this.values = values;
    this.ownPrefix = ownPrefix;
  }

  /** A view of one collection's values, under the keys that its services know. */
  Inherited of(CollectionId id) {
    return new Inherited(revision, values, id.metadataPrefix());
  }

  void deleteCollectionsBesides(List<CollectionId> kept) {
    values
        .keySet()
        .removeIf(key ->
            key.startsWith(CollectionId.FOLDERS + "/")
                && kept.stream()
                    .noneMatch(id -> !id.isDefault() && key.startsWith(id.metadataPrefix())));
  }

  void addAll(List<StoredValue> stored) {
    stored.forEach(value -> values.put(value.getKey(), value));
  }

  List<StoredValue> all() {
    return List.copyOf(values.values());
  }

  public Optional<Metadata.Entry> get(String key) {
    return Optional.ofNullable(values.get(ownPrefix + key)).map(this::entryOf);
  }

  /** In key order. */
  public List<Metadata.Entry> list(String prefix) {
    return values.tailMap(ownPrefix + prefix).values().stream()
        .takeWhile(value -> value.getKey().startsWith(ownPrefix + prefix))
        .map(this::entryOf)
        .toList();
  }

  public void put(String key, ByteString value) {
    values.put(
        ownPrefix + key,
        StoredValue.newBuilder()
            .setKey(ownPrefix + key)
            .setValue(value)
            .setRevision(revision)
            .build());
  }

  public void delete(String key) {
    values.remove(ownPrefix + key);
  }

  public void deleteAll(String prefix) {
    values.keySet().removeIf(key -> key.startsWith(ownPrefix + prefix));
  }

  private Metadata.Entry entryOf(StoredValue value) {
    return new Metadata.Entry(
        value.getKey().substring(ownPrefix.length()), value.getValue(), value.getRevision());
  }
}
