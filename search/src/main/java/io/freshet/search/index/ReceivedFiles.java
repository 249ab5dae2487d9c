package io.freshet.search.index;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import io.freshet.model.config.Configuration;
import io.freshet.runtime.disk.PageCache;
import io.freshet.search.IndexFiles;
import io.freshet.search.index.records.EntryCheck;
import io.freshet.search.index.upkeep.Job;
import io.freshet.search.index.upkeep.NamedFiles;
import io.freshet.search.index.upkeep.NewFile;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.lucene.util.IORunnable;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;

/** Gathers another index's files in a folder beside the index's own, and then swaps the two. */
final class ReceivedFiles implements IndexFiles.Target {
  private static final String RECORDS = "records";

  /** An index reads its newest records when it opens. The others would push out what ranks. */
  private static final int RECORD_FILES_CACHED = 48;

  /** A file has this ending until it is whole, so that a round which breaks off spoils none. */
  private static final String ARRIVING = ".arriving";

  private final Path folder;
  private final Path incoming;
  private final AtomicLong heldByNode;
  private final Supplier<ByteBuffer> buffer = Suppliers.memoize(NewFile::newBuffer);
  private long heldBytes;

  private long origin;
  private volatile long sequence;
  private long sequenceOfRound;

  /** The whole files in subfolders. The others are replaced in each round, at its end. */
  private final Map<String, Long> sizes = new TreeMap<>();

  /** The files that the last whole round's checkpoint names, with their sizes then. */
  private final Map<String, Long> whole = new TreeMap<>();

  /** Rises whenever those stop being true. */
  private final AtomicLong states = new AtomicLong();

  private final Set<String> ofRound = new TreeSet<>();
  private final Queue<Path> cachedRecords = new ArrayDeque<>();
  private @Nullable OutputStream file;
  private String name = "";
  private long offset;
  private EntryCheck check = new EntryCheck(Path.of(name));

  ReceivedFiles(Path folder) {
    this(folder, new AtomicLong());
  }

  /**
   * @param heldByNode counts what the copy will take once it is opened, until this is closed
   */
  ReceivedFiles(Path folder, AtomicLong heldByNode) {
    this.folder = folder;
    this.incoming = incomingFor(folder);
    this.heldByNode = heldByNode;
    close();
  }

  static Path incomingFor(Path folder) {
    return folder.resolveSibling(folder.getFileName() + ".incoming");
  }

  /** An index that opens or is deleted removes what lies beside it. */
  @Override
  public IndexFiles.Holding holding() {
    if (!sizes.keySet().stream().map(incoming::resolve).allMatch(Files::exists)) {
      discard();
    }
    return new IndexFiles.Holding(origin, Map.copyOf(sizes));
  }

  @Override
  public void begin(IndexFiles.Round round) {
    if (round.origin() == 0 || round.origin() != origin) {
      discard();
    }
    unchecked(this::dropUnfinished);
    origin = round.origin();
    sequenceOfRound = round.sequence();
    ofRound.addAll(round.kept());
  }

  @Override
  public long sequence() {
    return sequence;
  }

  static void link(Path link, Path existing) throws IOException {
    Files.createDirectories(requireNonNull(link.getParent()));
    Files.createLink(link, existing);
  }

  private Path placeOf(String path) throws IOException {
    Path place = incoming.resolve(path).normalize();
    if (!place.startsWith(incoming.normalize())) {
      throw new IOException(path + " is out of place");
    }
    return place;
  }

  @Override
  public void write(IndexFiles.Piece piece) {
    unchecked(() -> {
      if (file == null || !piece.path().equals(name)) {
        finishFile();
        name = piece.path();
        offset = 0;
        ofRound.add(name);
        check = new EntryCheck(Path.of(name));
        Files.createDirectories(requireNonNull(placeOf(name).getParent()));
        file = NewFile.ofBytes(placeOf(name + ARRIVING), buffer.get());
      }
      if (piece.offset() != offset) {
        throw new IOException("a piece of " + name + " is out of place");
      }
      check.update(piece.bytes());
      file.write(piece.bytes());
      offset += piece.bytes().length;
    });
  }

  private void finishFile() throws IOException {
    OutputStream ended = file;
    file = null;
    if (ended != null) {
      ended.close();
      check.end();
      if (!isAtTheTop(name)) {
        putInPlace(name);
        sizes.put(name, offset);
        noteWhole(name);
      }
    }
  }

  private static boolean isAtTheTop(String path) {
    return Path.of(path).getNameCount() == 1;
  }

  private void putInPlace(String path) throws IOException {
    Files.move(placeOf(path + ARRIVING), placeOf(path), ATOMIC_MOVE);
  }

  @Override
  public void end() {
    unchecked(() -> {
      finishFile();
      forgetTheState();
      for (String path : ofRound) {
        if (isAtTheTop(path)) {
          putInPlace(path);
        }
      }
      sizes.keySet().retainAll(ofRound);
      try (Stream<Path> all = Files.walk(incoming)) {
        IOUtils.rm(
            all.filter(Files::isRegularFile)
                .filter(found -> !ofRound.contains(incoming.relativize(found).toString()))
                .toArray(Path[]::new));
      }
      ofRound.remove(CheckpointFile.NAME);
      for (String path : ofRound) {
        whole.put(path, Files.size(placeOf(path)));
      }
      ofRound.clear();
      sequence = sequenceOfRound;
    });
  }

  private void forgetTheState() {
    states.incrementAndGet();
    whole.clear();
    sequence = 0;
  }

  @Override
  public IndexFiles.Source offer() {
    long offered = states.get();
    NamedFiles files = new NamedFiles();
    whole.forEach((path, size) -> files.add(incoming.resolve(path), size));
    Job<byte[]> checkpoint =
        Job.start(Runnable::run, () -> Files.readAllBytes(incoming.resolve(CheckpointFile.NAME)));
    return new OfferedFiles(
        incoming,
        origin,
        new OfferedFiles.Checkpoint(0, sequence, files, checkpoint),
        /* heldBytes= */ 0,
        /* cachedBytes= */ 0,
        () -> states.get() == offered,
        () -> {},
        _ -> {});
  }

  private void dropUnfinished() throws IOException {
    IOUtils.closeWhileHandlingException(file);
    file = null;
    for (String path : ofRound) {
      Files.deleteIfExists(placeOf(path + ARRIVING));
    }
    ofRound.clear();
  }

  private void noteWhole(String path) throws IOException {
    if (Path.of(path).startsWith(RECORDS)) {
      cachedRecords.add(placeOf(path));
      if (cachedRecords.size() > RECORD_FILES_CACHED) {
        PageCache.release(cachedRecords.remove(), Long.MAX_VALUE);
      }
    }
  }

  /** Takes the files of the same shard's present index, as the start of the next one. */
  void inherit(OfferedFiles files, NodeResources node, Configuration present, Configuration next) {
    unchecked(() -> {
      files.linkInto(incoming);
      try (ColumnarIndex index = new ColumnarIndex(node, incoming, present)) {
        index.bequeathTo(next);
      }
    });
  }

  @Override
  public void install() {
    unchecked(() -> {
      dropUnfinished();
      try (Stream<Path> all = Files.walk(incoming)) {
        for (Path inner : all.filter(Files::isDirectory).toList()) {
          IOUtils.fsync(inner, /* isDir= */ true);
        }
      }
      // Removing takes a while, and a crash meanwhile would leave no index.
      Path replaced = replacedFor(folder);
      IOUtils.rm(replaced);
      if (Files.exists(folder)) {
        Files.move(folder, replaced, ATOMIC_MOVE);
      }
      Files.move(incoming, folder, ATOMIC_MOVE);
      IOUtils.fsync(requireNonNull(folder.getParent()), /* isDir= */ true);
      IOUtils.rm(replaced);
    });
  }

  private static Path replacedFor(Path folder) {
    return folder.resolveSibling(folder.getFileName() + ".replaced");
  }

  /** Removes what a crash in a copy has left beside an index's folder. */
  static void removeLeftovers(Path folder) throws IOException {
    IOUtils.rm(incomingFor(folder), replacedFor(folder));
  }

  @Override
  public void reserve(long bytes) {
    heldByNode.addAndGet(bytes - heldBytes);
    heldBytes = bytes;
  }

  private void discard() {
    IOUtils.closeWhileHandlingException(file);
    file = null;
    origin = 0;
    forgetTheState();
    sizes.clear();
    ofRound.clear();
    cachedRecords.clear();
    unchecked(() -> removeLeftovers(folder));
  }

  @Override
  public void close() {
    reserve(0);
    discard();
  }

  private static void unchecked(IORunnable step) {
    try {
      step.run();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
