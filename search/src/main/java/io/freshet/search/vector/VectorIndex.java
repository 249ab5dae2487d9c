package io.freshet.search.vector;

import io.freshet.model.config.FieldRef;
import io.freshet.search.index.column.Column;
import io.freshet.search.index.column.Snapshot;
import io.freshet.search.index.upkeep.NamedFiles;
import io.freshet.search.index.upkeep.Retired;
import io.freshet.search.index.upkeep.Workspace;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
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
  /** Vectors of one kind can be compared, if their lengths are equal. */
  record Kind(FieldRef field, int width) {}

  record Held(VectorStore.View store, Column locations) {}

  /** The vectors at one moment, for any thread, for as long as the snapshot is held. */
  public static final class View {
    final Snapshot snapshot;
    final Map<Kind, Held> kinds = new HashMap<>();

    final RunSections.View sections;

    private View(Snapshot snapshot, RunSections.View sections) {
      this.snapshot = snapshot;
      this.sections = sections;
    }

    /** Whether the bits of this column are the sections that a scan can be narrowed to. */
    public boolean isDividedBy(Column masks) {
      return masks.equals(sections.masks());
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

  private final RunSections sections = new RunSections();
  private long nextFile;

  public VectorIndex(Workspace space) {
    this.space = space;
    this.folder = space.folder().resolve("vectors");
  }

  /** Opens what {@link #checkpoint} described, if anything, and throws if that is damaged. */
  public void open(byte @Nullable [] saved) throws IOException {
    if (saved != null) {
      ByteArrayDataInput in = new ByteArrayDataInput(saved);
      nextFile = in.readVLong();
      while (!in.eof()) {
        VectorStore store = store(new FieldRef(in.readVInt(), in.readVInt()), in.readVInt());
        List<Path> files = new ArrayList<>();
        for (int left = in.readVInt(); left > 0; left--) {
          files.add(folder.resolve(in.readString()));
        }
        store.restore(files);
      }
    }
    Retired.sweep(folder, runs());
  }

  /**
   * After opening, forgets the vectors of a field that were in the log, and says whose they were.
   */
  public BitSet lost(FieldRef field) {
    BitSet lost = new BitSet();
    Column column = locations(field);
    column.forEachUsedStretch((first, places, count) -> {
      VectorStore store = null;
      for (int i = 0; i < count; i++) {
        if (places[i] == Location.NONE) {
          continue;
        }
        if (store == null || store.width() != Location.width(places[i])) {
          store = store(field, Location.width(places[i]));
        }
        if (!store.isDurable(Location.position(places[i]))) {
          column.set(first + i, Location.NONE);
          lost.set(first + i);
        }
      }
    });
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
    if (old != Location.NONE) {
      store(field, Location.width(old)).noteGone(Location.position(old));
    }
    column.set(ordinal, location);
  }

  public void upkeep(long nowNanos) throws IOException {
    for (VectorStore store : stores.values()) {
      store.upkeep(nowNanos);
    }
  }

  /**
   * Goes on to divide the runs into sections, so that a filter on them skips the others' vectors.
   *
   * @param masks by item, a bit for its section; null for no sections
   */
  public void divideBy(@Nullable Column masks) {
    sections.upkeep(masks, runs());
  }

  /** The same for all runs in one step, which suits an index that serves nobody yet. */
  public void divideAtOnceBy(@Nullable Column masks) {
    if (masks != null) {
      sections.fillAtOnce(masks, space.columns().items(), runs());
    }
  }

  /** The heap that it takes for its items. */
  public long bytes() {
    return sections.bytes();
  }

  public Stream<Path> files() {
    return runs().stream().map(Run::path);
  }

  private List<Run> runs() {
    return stores.values().stream().flatMap(store -> store.runs().stream()).toList();
  }

  /** Must hear of every change in a column that it may be {@link #divideBy divided by}. */
  public void noteChanged(Column masks, int ordinal) {
    if (sections.follow(masks) && masks.get(ordinal) != 0) {
      stores.forEach((kind, store) -> {
        long location = locations(kind.field()).get(ordinal);
        if (location != Location.NONE
            && Location.width(location) == kind.width()
            && store.isDurable(Location.position(location))) {
          sections.noteMoved(store.runOf(Location.position(location)), ordinal);
        }
      });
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
    View view = new View(snapshot, sections.view());
    stores.forEach(
        (kind, store) -> view.kinds.put(kind, new Held(store.view(), locations(kind.field()))));
    return view;
  }

  public void nameFiles(NamedFiles named) {
    runs().forEach(run -> named.add(run.path()));
  }

  /** Describes the runs, which are durable already. */
  public byte[] checkpoint() throws IOException {
    ByteBuffersDataOutput out = new ByteBuffersDataOutput();

    out.writeVLong(nextFile);
    for (Map.Entry<Kind, VectorStore> store : stores.entrySet()) {
      List<Run> runs = store.getValue().runs();
      if (!runs.isEmpty()) {
        out.writeVInt(store.getKey().field().group());
        out.writeVInt(store.getKey().field().field());
        out.writeVInt(store.getKey().width());
        out.writeVInt(runs.size());
        for (Run run : runs) {
          out.writeString(run.path().getFileName().toString());
        }
      }
    }
    return out.toArrayCopy();
  }

  /** By item, where its vector of a field is. */
  public Column locations(FieldRef field) {
    return locations.computeIfAbsent(
        field, _ -> space.columns().column(field.group() + "." + field.field() + " vector"));
  }

  /** A field's runs and its column. */
  public long storedBytes(FieldRef field) {
    return locations(field).bytes()
        + stores.entrySet().stream()
            .filter(store -> store.getKey().field().equals(field))
            .flatMap(store -> store.getValue().runs().stream())
            .mapToLong(run -> run.path().toFile().length())
            .sum();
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
