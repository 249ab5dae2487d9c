package io.freshet.search.index;

import io.freshet.runtime.level.ByLevel;
import io.freshet.search.index.upkeep.NewFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.lucene.codecs.CodecUtil;
import org.apache.lucene.index.IndexFormatTooOldException;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.store.MMapDirectory;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The one file that says what an index holds. It is replaced atomically, after every file that it
 * names is durable. Its version covers the formats of those files too.
 */
final class CheckpointFile {
  private static final Logger LOG = LoggerFactory.getLogger(CheckpointFile.class);
  static final String NAME = "checkpoint";
  private static final String UNFINISHED = "checkpoint.new";
  private static final String FORMAT = "FreshetIndex";
  private static final int VERSION = 15;

  private static final ByLevel<Integer> WRITTEN = ByLevel.of(VERSION);

  private CheckpointFile() {}

  /**
   * @param description the progress, and what each part wrote about its files
   * @param usedFilters as {@link UsedFilters} writes them. Release 0.6.0 neither writes nor reads
   *     these
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Content(byte[] description, byte[] usedFilters) {}

  /** Null if the folder has no checkpoint, or one from before the oldest level of this release. */
  static @Nullable Content read(Path folder) throws IOException {
    if (!Files.exists(folder.resolve(NAME))) {
      return null;
    }
    try (Directory directory = new MMapDirectory(folder);
        IndexInput in = directory.openInput(NAME, IOContext.READONCE)) {
      CodecUtil.checkHeader(in, FORMAT, WRITTEN.oldest(), VERSION);
      CodecUtil.checksumEntireFile(in);
      in.seek(CodecUtil.headerLength(FORMAT));
      byte[] description = new byte[in.readVInt()];
      in.readBytes(description, 0, description.length);
      byte[] usedFilters =
          new byte[(int) (in.length() - in.getFilePointer() - CodecUtil.footerLength())];
      in.readBytes(usedFilters, 0, usedFilters.length);
      return new Content(description, usedFilters);
    } catch (IndexFormatTooOldException e) {
      LOG.info("The index in {} is from an earlier release, and is built anew", folder);
      return null;
    }
  }

  static void write(Path folder, Content content, int level) throws IOException {
    Files.deleteIfExists(folder.resolve(UNFINISHED));
    try (Directory directory = new MMapDirectory(folder)) {
      try (IndexOutput out = NewFile.create(folder.resolve(UNFINISHED))) {
        CodecUtil.writeHeader(out, FORMAT, WRITTEN.at(level));
        out.writeVInt(content.description().length);
        out.writeBytes(content.description(), content.description().length);
        out.writeBytes(content.usedFilters(), content.usedFilters().length);
        CodecUtil.writeFooter(out);
      }

      directory.syncMetaData();
      directory.rename(UNFINISHED, NAME);
      directory.syncMetaData();
    }
  }
}
