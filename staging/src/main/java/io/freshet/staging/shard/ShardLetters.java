package io.freshet.staging.shard;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import io.freshet.model.ByteReader;
import io.freshet.model.ByteWriter;
import io.freshet.model.ItemId;
import io.freshet.model.RowKeys;
import io.freshet.staging.LetterStore;
import io.freshet.staging.wire.LetterBatch;
import io.freshet.staging.wire.LetterCount;
import io.freshet.staging.wire.LetterList;
import io.freshet.staging.wire.LetterSources;
import java.util.Arrays;
import java.util.List;

/**
 * The dead letters in one replica of a shard. A source's letters live in the shard that an item of
 * its name would, and their keys start with that hash. They take no sequence, so they make no
 * notice and cost the index nothing.
 */
public final class ShardLetters {
  static final byte PREFIX = 'd';
  private static final int MAX_REPLY_BYTES = 4 << 20;

  private final SideKeys keys;

  ShardLetters(SideKeys keys) {
    this.keys = keys;
  }

  void apply(LetterBatch batch, ByteWriter out) {
    byte[] home = home(batch.getSource());
    LetterStore.Size size = size(home);
    long letters = size.letters();
    long bytes = size.bytes();
    for (String position : batch.getRemoveList()) {
      byte[] key = key(home, position);
      byte[] held = keys.get(key);
      if (held != null) {
        keys.remove(key);
        letters--;
        bytes -= held.length;
      }
    }
    for (int i = 0; i < batch.getKeepCount() && out.size() < MAX_REPLY_BYTES; i++) {
      byte[] key = key(home, batch.getKeep(i).getPosition());
      byte[] held = keys.get(key);
      out.sized(held == null ? new byte[0] : held);
      if (held == null) {
        byte[] content = batch.getKeep(i).getContent().toByteArray();
        keys.put(key, content);
        letters++;
        bytes += content.length;
      }
    }
    keys.put(home, new ByteWriter(16).varint(letters).varint(bytes).toByteArray());
  }

  public LetterCount count(String source) {
    LetterStore.Size size = size(home(source));
    return LetterCount.newBuilder().setLetters(size.letters()).setBytes(size.bytes()).build();
  }

  /** The source's letters from a position on, or as many as fit in a reply. */
  public LetterList read(String source, String from, int limit) {
    byte[] home = home(source);
    LetterList.Builder found = LetterList.newBuilder();
    // A scan of nothing would still step over every letter that was lately removed.
    int wanted = (int) Math.min(limit, size(home).letters());
    if (wanted > 0) {
      long bytes = 0;
      for (byte[] key : keys.keys(key(home, from), pastLetters(home), wanted)) {
        byte[] content = requireNonNull(keys.get(key));
        found
            .addLettersBuilder()
            .setPosition(new String(key, home.length, key.length - home.length, UTF_8))
            .setContent(ByteString.copyFrom(content));
        bytes += key.length + content.length;
        if (bytes > MAX_REPLY_BYTES) {
          break;
        }
      }
    }
    return found.build();
  }

  /** The names of the sources that have letters here. */
  public LetterSources sources() {
    LetterSources.Builder found = LetterSources.newBuilder();
    byte[] from = {PREFIX};
    while (true) {
      List<byte[]> next = keys.keys(from, new byte[] {PREFIX + 1}, 1);
      if (next.isEmpty()) {
        return found.build();
      }
      byte[] home = next.getFirst();
      if (size(home).letters() > 0) {
        found.addNames(
            new String(RowKeys.idAfter(1, Arrays.copyOf(home, home.length - 1)).utf8(), UTF_8));
      }
      from = pastLetters(home);
    }
  }

  private static byte[] pastLetters(byte[] home) {
    return Bytes.concat(home, new byte[] {-1});
  }

  private LetterStore.Size size(byte[] home) {
    byte[] stored = keys.get(home);
    if (stored == null) {
      return new LetterStore.Size(0, 0);
    }
    ByteReader in = new ByteReader(stored);
    return new LetterStore.Size(in.varint(), in.varint());
  }

  /** The key of the source's size, which is also the start of its letters' keys. */
  private static byte[] home(String source) {
    return RowKeys.withId(new byte[] {PREFIX}, ItemId.of(source), 1);
  }

  private static byte[] key(byte[] home, String position) {
    return Bytes.concat(home, position.getBytes(UTF_8));
  }
}
