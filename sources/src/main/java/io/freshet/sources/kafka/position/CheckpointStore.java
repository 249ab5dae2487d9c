package io.freshet.sources.kafka.position;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import io.freshet.control.Metadata;
import io.freshet.sources.support.Stored;
import io.freshet.sources.support.Task;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * A source's {@link Checkpoint} in the control group. It is kept in parts of a few partitions each,
 * so any number fits, and only the parts that have moved are written. Each offset is true by
 * itself, so the parts need not change together. Its methods block, and take turns.
 */
public final class CheckpointStore {
  private static final int PARTITIONS_A_PART = 32;
  private static final int PARTS_AT_ONCE = 32;

  private final Metadata metadata;

  /** Up to 0.4.0 the whole copy was under this key. The parts are below it. */
  private final String key;

  /** What is stored, as far as this object has read or written it. */
  private final Map<String, ByteString> stored = new HashMap<>();

  public CheckpointStore(Metadata metadata, String source) {
    this.metadata = metadata;
    key = "sources/checkpoint/" + source;
  }

  /**
   * @param cluster this one's id. The result names another if any part does
   */
  public synchronized Checkpoint.Saved load(String cluster) throws InterruptedException {
    // The whole copy goes only once its parts are there, so it is read first.
    List<Metadata.Entry> entries = new ArrayList<>(Task.await(metadata.get(key)).stream().toList());
    List<Metadata.Entry> page = Task.await(metadata.list(key + "/", "", PARTS_AT_ONCE));
    entries.addAll(page);
    while (page.size() == PARTS_AT_ONCE) {
      page = Task.await(metadata.list(key + "/", page.getLast().key(), PARTS_AT_ONCE));
      entries.addAll(page);
    }
    stored.clear();
    String writer = cluster;
    Map<String, Checkpoint.Offset> offsets = new TreeMap<>();
    for (Metadata.Entry entry : entries) {
      stored.put(entry.key(), entry.value());
      Checkpoint.Saved part = Stored.decode(entry, Checkpoint.Saved.class);
      part.offsets().forEach(at -> offsets.put(at.topic() + "/" + at.partition(), at));
      if (!part.cluster().equals(cluster)) {
        writer = part.cluster();
      }
    }
    return new Checkpoint.Saved(writer, List.copyOf(offsets.values()));
  }

  /** Whether the source has been read by a release up to 0.4.0, and not yet by this one. */
  public boolean isOfEarlierRelease() throws InterruptedException {
    return Task.await(metadata.get(key)).isPresent();
  }

  /** Replaces what was loaded or saved before. */
  public synchronized void save(Checkpoint.Saved whole) throws InterruptedException {
    Map<String, List<Checkpoint.Offset>> parts = new TreeMap<>();
    for (Checkpoint.Offset at : whole.offsets()) {
      String part = key + "/" + at.topic() + "/" + at.partition() / PARTITIONS_A_PART;
      parts.computeIfAbsent(part, _ -> new ArrayList<>()).add(at);
    }
    Map<String, ByteString> changed = new TreeMap<>();
    parts.forEach((part, offsets) -> {
      offsets.sort(Comparator.comparingInt(Checkpoint.Offset::partition));
      ByteString value = Stored.encode(new Checkpoint.Saved(whole.cluster(), offsets));
      if (!value.equals(stored.get(part))) {
        changed.put(part, value);
      }
    });
    for (var batch : Iterables.partition(changed.entrySet(), PARTS_AT_ONCE)) {
      Task.await(
          CompletableFuture.allOf(
              batch.stream()
                  .map(part -> metadata.put(part.getKey(), part.getValue()))
                  .toArray(CompletableFuture[]::new)));
      batch.forEach(part -> stored.put(part.getKey(), part.getValue()));
    }
    for (String old : List.copyOf(stored.keySet())) {
      if (!parts.containsKey(old)) {
        Task.await(metadata.delete(old));
        stored.remove(old);
      }
    }
  }
}
