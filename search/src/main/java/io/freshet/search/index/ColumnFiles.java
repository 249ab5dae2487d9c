package io.freshet.search.index;

import com.google.common.collect.Lists;
import io.freshet.model.ByteReader;
import io.freshet.model.ByteWriter;
import io.freshet.runtime.disk.PageCache;
import io.freshet.search.index.column.ColumnFormat;
import io.freshet.search.index.column.Columns;
import io.freshet.search.index.column.Snapshot;
import io.freshet.search.index.upkeep.MappedFiles;
import io.freshet.search.index.upkeep.NamedFiles;
import io.freshet.search.index.upkeep.NewFile;
import io.freshet.search.index.upkeep.PoliteThread;
import io.freshet.search.index.upkeep.Retired;
import io.freshet.search.index.upkeep.Workspace;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.lucene.codecs.CodecUtil;
import org.apache.lucene.store.DataOutput;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.store.MMapDirectory;
import org.apache.lucene.util.IOConsumer;
import org.apache.lucene.util.IORunnable;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;

/**
 * The files that hold an index's columns. Each checkpoint adds one, with the cells that changed,
 * the new pages, and a few of the pages that were saved longest ago. The oldest file goes once all
 * its pages have been saved again. So a checkpoint costs what changed, and none rewrites the whole.
 * Only the writer calls it.
 */
final class ColumnFiles {
  private static final String FORMAT = "FreshetColumns";
  private static final int VERSION = 1;

  /** A file stays whole until its last page is saved again, so none holds a large part. */
  private static final int FILES_FOR_ALL_PAGES = 16;

  private static final int LEAST_PAGES_PER_FILE = 16;

  /**
   * @param pages the first of those in the file, in its order. Later files have the others
   */
  private record Saved(long id, Path path, List<Integer> pages) implements Retired.Stored {
    @Override
    public void close() {}
  }

  /**
   * @param write makes the columns durable as they are at the snapshot, on any thread
   */
  record Saving(Snapshot snapshot, IORunnable write) {}

  private final Columns columns;
  private final Retired retired;
  private final Path folder;
  private final ArrayDeque<Saved> files = new ArrayDeque<>();
  private long nextId;
  private int savedPages;

  ColumnFiles(Workspace space) {
    columns = space.columns();
    retired = space.retired();
    folder = space.folder().resolve("columns");
  }

  /** Fills the empty columns with what {@link #checkpoint} described, if anything. */
  void open(@Nullable ByteReader saved) throws IOException {
    if (saved != null) {
      ColumnFormat.readShape(saved, columns);
      BitSet filled = new BitSet();
      for (int left = saved.varint32(); left > 0; left--) {
        files.add(read(saved.varint(), saved.varint32(), filled));
      }
      if (filled.cardinality() != columns.pages()) {
        throw new IOException("pages are missing from " + folder);
      }
      nextId = files.getLast().id() + 1;
      savedPages = columns.pages();
      columns.endRestoring();
    }
    Retired.sweep(folder, files);
  }

  private Saved read(long id, int pages, BitSet filled) throws IOException {
    Path path = pathOf(id);
    MappedFiles.check(path);
    Saved file;
    try (Directory directory = new MMapDirectory(folder);
        IndexInput in = directory.openInput(Long.toString(id), IOContext.READONCE)) {
      CodecUtil.checkHeader(in, FORMAT, VERSION, VERSION);
      file = new Saved(id, path, ColumnFormat.read(in, columns, pages, filled));
    }
    PageCache.release(path, Files.size(path));
    return file;
  }

  /** Whether the next checkpoint can leave most pages as they were saved. */
  boolean savesOnlyChanges() {
    return columns.pagesWorthSavingAgain() < savedPages / 2;
  }

  /** Describes the columns as they are. */
  Saving checkpoint(ByteWriter out) {
    List<Integer> pages = takeOldest(Math.min(savedPages, columns.pagesWorthSavingAgain()));
    IntStream.range(savedPages, columns.pages()).forEach(pages::add);
    savedPages = columns.pages();
    Snapshot snapshot = columns.snapshot();
    List<IORunnable> writes = new ArrayList<>();
    int perFile = Math.max(LEAST_PAGES_PER_FILE, savedPages / FILES_FOR_ALL_PAGES);
    for (List<Integer> some : pages.isEmpty() ? List.of(pages) : Lists.partition(pages, perFile)) {
      Path path = pathOf(nextId);
      files.add(new Saved(nextId++, path, new ArrayList<>(some)));
      IOConsumer<DataOutput> content =
          ColumnFormat.saver(columns, snapshot, some, PoliteThread::giveWay);
      writes.add(() -> write(path, content));
    }
    ColumnFormat.writeShape(columns, out);
    out.varint(files.size());
    files.forEach(file -> out.varint(file.id()).varint(file.pages().size()));
    return new Saving(
        snapshot,
        () -> {
          for (IORunnable write : writes) {
            write.run();
          }
          IOUtils.fsync(folder, /* isDir= */ true);
        });
  }

  void nameFiles(NamedFiles named) {
    files.forEach(file -> named.add(file.path()));
  }

  private List<Integer> takeOldest(int count) {
    List<Integer> taken = new ArrayList<>();
    while (!files.isEmpty() && (taken.size() < count || files.getFirst().pages().isEmpty())) {
      if (files.getFirst().pages().isEmpty()) {
        retired.add(files.remove());
      } else {
        taken.add(files.getFirst().pages().removeLast());
      }
    }
    return taken;
  }

  private static void write(Path path, IOConsumer<DataOutput> content) throws IOException {
    try (IndexOutput out = NewFile.createUncached(path)) {
      CodecUtil.writeHeader(out, FORMAT, VERSION);
      content.accept(out);
      CodecUtil.writeFooter(out);
    }
  }

  private Path pathOf(long id) {
    return folder.resolve(Long.toString(id));
  }
}
