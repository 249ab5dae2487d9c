package io.freshet.search.vector;

import io.freshet.model.config.FieldRef;
import io.freshet.search.index.column.Column;
import io.freshet.search.index.column.Snapshot;
import io.freshet.search.index.upkeep.Retired;
import io.freshet.search.index.upkeep.Workspace;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.apache.lucene.codecs.CodecUtil;
import org.apache.lucene.store.ByteArrayDataInput;
import org.apache.lucene.store.ByteBuffersDataOutput;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;

/**
 * The vectors of one copy of a shard, by field and item ordinal. Only the writer calls it. It holds
 * hidden items too, which a search leaves out as it does those that fail its filter.
 *
 * <p>A checkpoint names the runs. The logs are not saved: the records hold the same vectors.
 */
public final class VectorIndex implements Closeable {
  private static final String CODEC = "FreshetVectors";

  /** Release 0.1.0 kept files that are no longer read, so all its vectors are given again. */
  private static final int FORMAT_WITHOUT_RUNS = 1;

  private static final int FORMAT = 2;

  /** Vectors of one kind can be compared, if their lengths are equal. */
  record Kind(FieldRef field, int width) {}

  record Held(VectorStore.View store, Column locations) {}

  /** The vectors at one moment, for any thread, for as long as the snapshot is held. */
  public static final class View {
    final Snapshot snapshot;
    final Map<Kind, Held> kinds = new HashMap<>();

    private View(Snapshot snapshot) {
      this.snapshot = snapshot;
    }

    /** Accepts the ordinals of the items that have a vector of this length in the field. */
    public IntPredicate holders(FieldRef field, int dimensions) {
      Held held = kinds.get(new Kind(field, Code.widthFor(dimensions)));
      if (held == null) {
        return _ -> false;
      }
      Column.Reader locations = held.locations().at(snapshot);
      return ordinal -> Location.dimensions(locations.get(ordinal)) == dimensions;
    }
  }

  private final Workspace space;
  private final Path folder;
  private final Map<FieldRef, Column> locations = new HashMap<>();
  private final Map<Kind, VectorStore> stores = new LinkedHashMap<>();
  private boolean lostAll;
  private long nextFile;

  public VectorIndex(Workspace space) {
    this.space = space;
    this.folder = space.folder().resolve("vectors");
  }

  /** Opens what {@link #checkpoint} described, if anything, and throws if that is damaged. */
  public void open(byte @Nullable [] saved) throws IOException {
    if (saved != null) {
      ByteArrayDataInput in = new ByteArrayDataInput(saved);
      lostAll = CodecUtil.checkHeader(in, CODEC, FORMAT_WITHOUT_RUNS, FORMAT) < FORMAT;
      nextFile = lostAll ? 0 : in.readVLong();
      while (!lostAll && !in.eof()) {
        FieldRef field = new FieldRef(in.readVInt(), in.readVInt());
        Run run = Run.open(folder.resolve(in.readString()));
        store(field, run.clusters().width()).restore(run);
      }
    }
    Retired.sweep(
        folder, stores.values().stream().flatMap(store -> Stream.ofNullable(store.run())).toList());
  }

  /** After opening, the items whose vectors of a field must be given again, if they have any. */
  public BitSet lost(FieldRef field) {
    BitSet lost = new BitSet();
    Column column = locations(field);
    for (int ordinal = 0; ordinal < space.columns().items(); ordinal++) {
      long location = column.get(ordinal);
      if (lostAll
          || (location != Location.NONE
              && !store(field, Location.width(location)).isDurable(Location.position(location)))) {
        lost.set(ordinal);
      }
    }
    return lost;
  }

  /** Null, or a vector of zeros, removes the item's vector. */
  public void put(FieldRef field, int ordinal, float @Nullable [] vector) {
    Column column = locations(field);
    long old = column.get(ordinal);
    long location = Location.NONE;
    Code code = vector == null ? null : Code.of(vector);
    if (vector != null && code != null) {
      location =
          Location.of(store(field, code.components().length).append(ordinal, code), vector.length);
    }
    if (old != Location.NONE && Location.width(old) != Location.width(location)) {
      store(field, Location.width(old)).noteRemoval();
    }
    column.set(ordinal, location);
  }

  public void upkeep(long nowNanos) throws IOException {
    for (VectorStore store : stores.values()) {
      store.upkeep(nowNanos);
    }
  }

  /** How many merges have been taken in. */
  public long rewrites() {
    return stores.values().stream().mapToLong(VectorStore::merges).sum();
  }

  /**
   * @param snapshot of the columns as they are now
   */
  public View view(Snapshot snapshot) {
    View view = new View(snapshot);
    stores.forEach(
        (kind, store) -> view.kinds.put(kind, new Held(store.view(), locations(kind.field()))));
    return view;
  }

  /** Describes the runs, which are durable already. */
  public byte[] checkpoint() throws IOException {
    ByteBuffersDataOutput out = new ByteBuffersDataOutput();
    CodecUtil.writeHeader(out, CODEC, FORMAT);
    out.writeVLong(nextFile);
    for (Map.Entry<Kind, VectorStore> store : stores.entrySet()) {
      Run run = store.getValue().run();
      if (run != null) {
        out.writeVInt(store.getKey().field().group());
        out.writeVInt(store.getKey().field().field());
        out.writeString(run.path().getFileName().toString());
      }
    }
    return out.toArrayCopy();
  }

  /** By item, where its vector of a field is. */
  public Column locations(FieldRef field) {
    return locations.computeIfAbsent(
        field, _ -> space.columns().column(field.group() + "." + field.field() + " vector"));
  }

  private VectorStore store(FieldRef field, int width) {
    return stores.computeIfAbsent(
        new Kind(field, width),
        _ ->
            new VectorStore(
                space, locations(field), width, () -> folder.resolve(nextFile++ + ".run")));
  }

  @Override
  public void close() throws IOException {
    IOUtils.close(stores.values());
  }
}
