package io.freshet.cli.files;

import com.google.common.io.CountingInputStream;
import io.freshet.storage.Location;
import java.io.BufferedInputStream;
import java.io.BufferedReader;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.charset.Charset;
import java.nio.charset.CodingErrorAction;
import java.util.List;
import java.util.Locale;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.input.BOMInputStream;

/** The text of a file, which may be gzipped. */
final class TextFile implements Closeable {
  /** Stands for bytes that are not of the encoding, so that the row that has them can be named. */
  static final char UNDECODABLE = '\uFFFF';

  private static final int BUFFER_BYTES = 64 << 10;
  private static final int PEEK_CHARS = 1 << 20;

  final BufferedReader text;
  private final CountingInputStream bytes;
  private final long size;
  private final Charset charset;

  TextFile(Location file, Charset unlessMarked) throws IOException {
    size = file.size();
    bytes = new CountingInputStream(file.read());
    InputStream plain =
        file.toString().toLowerCase(Locale.ROOT).endsWith(".gz")
            ? unpack(new BufferedInputStream(bytes, BUFFER_BYTES))
            : bytes;
    BOMInputStream unmarked =
        BOMInputStream.builder()
            .setInputStream(plain)
            .setByteOrderMarks(ByteOrderMark.UTF_8, ByteOrderMark.UTF_16LE, ByteOrderMark.UTF_16BE)
            .get();
    charset = unmarked.hasBOM() ? Charset.forName(unmarked.getBOMCharsetName()) : unlessMarked;
    text =
        new BufferedReader(
            new InputStreamReader(
                unmarked,
                charset
                    .newDecoder()
                    .onMalformedInput(CodingErrorAction.REPLACE)
                    .onUnmappableCharacter(CodingErrorAction.REPLACE)
                    .replaceWith(String.valueOf(UNDECODABLE))),
            BUFFER_BYTES);
  }

  /** The JDK's gzip reader would take a damaged member for the end of the file. */
  private static InputStream unpack(BufferedInputStream packed) throws IOException {
    return GzipCompressorInputStream.builder()
        .setInputStream(packed)
        .setDecompressConcatenated(true)
        .setOnMemberEnd(_ -> skipPadding(packed))
        .get();
  }

  /** Zeros may fill a file's last block. Before other bytes they stand where a member was lost. */
  private static void skipPadding(BufferedInputStream packed) throws IOException {
    packed.mark(1);
    int next = packed.read();
    if (next != 0) {
      packed.reset();
      return;
    }
    while (next == 0) {
      next = packed.read();
    }
    if (next >= 0) {
      throw new IOException("the gzip file is damaged: it has zeros where a member should begin");
    }
  }

  /** The whole lines in the next million characters, which are left to be read again. */
  List<String> peekLines() throws IOException {
    char[] ahead = new char[PEEK_CHARS];
    text.mark(PEEK_CHARS + 2);
    int length = IOUtils.read(text, ahead);
    text.reset();
    List<String> lines = new String(ahead, 0, length).lines().toList();
    return length < PEEK_CHARS ? lines : lines.subList(0, lines.size() - 1);
  }

  String encodingProblem() {
    return "the text is not "
        + charset
        + "; name the file's encoding with --encoding, such as windows-1252";
  }

  /** A pipe has no size, and stays at 0. */
  double progress() {
    return size == 0 ? 0 : Math.min(1, (double) bytes.getCount() / size);
  }

  @Override
  public void close() throws IOException {
    text.close();
  }
}
