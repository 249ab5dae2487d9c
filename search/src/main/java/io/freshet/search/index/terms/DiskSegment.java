package io.freshet.search.index.terms;

import static com.google.common.base.Verify.verify;
import static java.util.Objects.requireNonNull;

import io.freshet.search.index.upkeep.MappedFiles;
import io.freshet.search.index.upkeep.Retired;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.apache.lucene.index.CodecReader;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.FilterCodecReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.NoMergePolicy;
import org.apache.lucene.index.SerialMergeScheduler;
import org.apache.lucene.index.SlowCodecReaderWrapper;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.MMapDirectory;
import org.apache.lucene.store.NoLockFactory;
import org.apache.lucene.util.Bits;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;

/** A durable Lucene index of one segment, in a folder of its own. It never changes. */
final class DiskSegment implements Segment.Postings, Retired.Stored {
  private final Path path;
  private final DirectoryReader index;

  private DiskSegment(Path path) throws IOException {
    this.path = path;
    this.index = DirectoryReader.open(MappedFiles.in(path));
  }

  /** Opens a segment of an earlier run, and checks every byte of it. */
  static DiskSegment open(Path path) throws IOException {
    MappedFiles.load(path);
    DiskSegment segment = new DiskSegment(path);
    try {
      segment.leaf().checkIntegrity();
    } catch (IOException | RuntimeException e) {
      IOUtils.closeWhileHandlingException(segment);
      throw e;
    }
    return segment;
  }

  /** Writes the docs that count in the sources, of which there is at least one, in their order. */
  static DiskSegment write(Path path, List<SegmentView> sources) throws IOException {
    CodecReader[] readers = new CodecReader[sources.size()];
    for (int i = 0; i < readers.length; i++) {
      SegmentView source = sources.get(i);
      readers[i] = new Masked(SlowCodecReaderWrapper.wrap(source.postings()), source.docs());
    }
    IndexWriterConfig settings =
        new IndexWriterConfig(null)
            .setCodec(RewritingCodec.INSTANCE)
            .setMergePolicy(NoMergePolicy.INSTANCE)
            .setMergeScheduler(new SerialMergeScheduler());
    try (Directory directory = new MMapDirectory(path, NoLockFactory.INSTANCE);
        IndexWriter writer = new IndexWriter(directory, settings)) {
      writer.addIndexes(readers);
    }
    IOUtils.fsync(requireNonNull(path.getParent()), true);
    return new DiskSegment(path);
  }

  LeafReader leaf() {
    verify(index.leaves().size() == 1, "%s is not one segment", path);
    return index.leaves().getFirst().reader();
  }

  @Override
  public LeafReader reader(int maxDoc) {
    return leaf();
  }

  @Override
  public Path path() {
    return path;
  }

  @Override
  public void close() throws IOException {
    IOUtils.close(index, index.directory());
  }

  private static final class Masked extends FilterCodecReader {
    private final FixedBitSet docs;
    private final int count;

    Masked(CodecReader all, FixedBitSet docs) {
      super(all);
      this.docs = docs;
      this.count = docs.cardinality();
    }

    @Override
    public Bits getLiveDocs() {
      return docs;
    }

    @Override
    public int numDocs() {
      return count;
    }

    @Override
    public @Nullable CacheHelper getCoreCacheHelper() {
      return null;
    }

    @Override
    public @Nullable CacheHelper getReaderCacheHelper() {
      return null;
    }
  }
}
