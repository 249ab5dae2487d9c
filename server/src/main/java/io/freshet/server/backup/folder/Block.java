package io.freshet.server.backup.folder;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdException;
import io.freshet.model.InvalidInputException;
import io.freshet.model.saved.BlockWriter;

/**
 * A {@linkplain BlockWriter block of cells} as a checksummed Zstandard frame, which a part holds as
 * it is.
 *
 * @param lastHash the unsigned hash of its last row. A shard gives its rows in the order of these
 */
@SuppressWarnings("ArrayRecordComponent")
public record Block(int cells, long lastHash, byte[] frame) {
  /** With the cell that passes one of these, a block is still one write to staging. */
  public static final int FULL_CELLS = 8000;

  public static final int FULL_BYTES = 512 << 10;

  /** Far above a full block with the largest cell. */
  static final int MAX_BYTES = 64 << 20;

  public static Block of(BlockWriter cells, long lastHash) {
    try (ZstdCompressCtx zstd = new ZstdCompressCtx()) {
      return new Block(cells.cells(), lastHash, zstd.setChecksum(true).compress(cells.finish()));
    }
  }

  /**
   * @throws InvalidInputException if the frame is damaged
   */
  public static byte[] expand(byte[] frame) {
    try {
      long size = frame.length == 0 ? 0 : Zstd.getFrameContentSize(frame);
      if (size > 0 && size <= MAX_BYTES) {
        return Zstd.decompress(frame, (int) size);
      }
    } catch (ZstdException e) {
      throw new InvalidInputException("a block of rows is damaged: " + e.getMessage());
    }
    throw new InvalidInputException("a block of rows is not as a backup wrote it");
  }
}
