package io.freshet.search.index.records;

import java.nio.file.Path;
import java.util.zip.CRC32C;
import org.apache.lucene.index.CorruptIndexException;
import org.apache.lucene.util.BitUtil;

/**
 * Checks one file of an index while it is copied, if it is a {@link LogFile}. Any other has a
 * checksum of the whole, which is checked when it is opened.
 */
public final class EntryCheck {
  private static final int HEAD_BYTES = 2 * Integer.BYTES;

  private final Path name;
  private final boolean hasEntries;

  /** The present entry's checksum and length. */
  private final byte[] head = new byte[HEAD_BYTES];

  private final CRC32C checksum = new CRC32C();
  private long entryAt;
  private int taken;

  /**
   * @param name within the index's folder
   */
  public EntryCheck(Path name) {
    this.name = name;
    hasEntries = RecordLogs.FOLDERS.stream().anyMatch(name::startsWith);
  }

  /** Takes the file's next bytes. */
  public void update(byte[] bytes) throws CorruptIndexException {
    for (int at = 0; hasEntries && at < bytes.length; ) {
      if (taken < HEAD_BYTES) {
        head[taken++] = bytes[at++];
        continue;
      }
      int length = (int) BitUtil.VH_LE_INT.get(head, Integer.BYTES);
      require(length >= LogFile.HEADER_BYTES);
      if (taken == HEAD_BYTES) {
        checksum.reset();
        checksum.update(head, Integer.BYTES, Integer.BYTES);
      }
      int part = Math.min(length - taken, bytes.length - at);
      checksum.update(bytes, at, part);
      at += part;
      taken += part;
      if (taken == length) {
        require((int) checksum.getValue() == (int) BitUtil.VH_LE_INT.get(head, 0));
        entryAt += length;
        taken = 0;
      }
    }
  }

  /** The file must end with an entry. */
  public void end() throws CorruptIndexException {
    require(taken == 0);
  }

  private void require(boolean isSound) throws CorruptIndexException {
    if (!isSound) {
      throw new CorruptIndexException("it is damaged at byte " + entryAt, name.toString());
    }
  }
}
