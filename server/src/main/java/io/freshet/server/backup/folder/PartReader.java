package io.freshet.server.backup.folder;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.common.hash.HashingInputStream;
import com.google.common.io.ByteStreams;
import com.google.common.primitives.Ints;
import io.freshet.storage.Location;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.GZIPInputStream;

/**
 * Reads what a {@link PartFile} wrote. It fails at the end if that is not what the manifest names.
 */
public final class PartReader {
  /** Takes one write's worth of a part. */
  public interface Taker<T> {
    void take(T batch) throws InterruptedException;
  }

  private final Location file;
  private final Manifest.Part part;

  public PartReader(Location folder, Manifest.Part part) {
    this.file = folder.resolve(part.file());
    this.part = part;
  }

  public boolean holdsBlocks() {
    return part.file().endsWith(PartFile.BLOCKS);
  }

  /** Whether it is as it was written. A file that has kept its seal need not be fetched. */
  public boolean isWhole() throws IOException {
    Location.Facts facts = file.facts();
    if (facts == null || (part.seal() != null && part.seal().equals(facts.seal()))) {
      return facts != null;
    }
    try (HashingInputStream in = open()) {
      return endsWell(in);
    }
  }

  /** Gives each block's frame. */
  public void readBlocks(Taker<byte[]> taker) throws IOException, InterruptedException {
    try (HashingInputStream in = open()) {
      for (byte[] head = in.readNBytes(Integer.BYTES);
          head.length == Integer.BYTES;
          head = in.readNBytes(Integer.BYTES)) {
        int length = Ints.fromByteArray(head);
        require(length > 0 && length <= Block.MAX_BYTES);
        taker.take(in.readNBytes(length));
      }
      require(endsWell(in));
    }
  }

  public void readLines(Taker<List<byte[]>> taker) throws IOException, InterruptedException {
    try (HashingInputStream hashed = open();
        BufferedReader in =
            new BufferedReader(
                new InputStreamReader(new GZIPInputStream(hashed, PartFile.BUFFER_BYTES), UTF_8))) {
      for (List<byte[]> batch = nextLines(in); !batch.isEmpty(); batch = nextLines(in)) {
        taker.take(batch);
      }
      require(endsWell(hashed));
    }
  }

  private static List<byte[]> nextLines(BufferedReader in) throws IOException {
    List<byte[]> batch = new ArrayList<>();
    int bytes = 0;
    for (String line;
        batch.size() < Block.FULL_CELLS
            && bytes < Block.FULL_BYTES
            && (line = in.readLine()) != null;
        bytes += batch.getLast().length) {
      batch.add(line.getBytes(UTF_8));
    }
    return batch;
  }

  private HashingInputStream open() throws IOException {
    return new HashingInputStream(Hashing.sha256(), file.read());
  }

  private boolean endsWell(HashingInputStream in) throws IOException {
    ByteStreams.exhaust(in);
    return in.hash().toString().equals(part.sha256());
  }

  private void require(boolean isSound) {
    if (!isSound) {
      throw new BackupException(file + " is damaged");
    }
  }
}
