package io.freshet.staging.shard;

import com.google.protobuf.ByteString;
import io.freshet.model.RowKeys;
import io.freshet.staging.wire.Fill;
import io.freshet.staging.wire.Filling;
import io.freshet.staging.wire.MovedKey;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The side keys that a child needs and cannot make from the rows: the dead letters of its range,
 * and every writer's window. They have no sequence. So a parent's leader sends them all once, notes
 * which change meanwhile, and sends those again after the seal. A new leader starts over.
 */
public final class MovingKeys {
  private static final byte LETTER = ShardLetters.PREFIX;
  private static final byte WRITER = WriterWindows.KEY;
  private static final int KEYS_PER_PAGE = 512;
  private static final int PAGE_BYTES = 1 << 20;

  /** Past this many changed keys it starts over, so that little is left to send after the seal. */
  private static final int MOST_CHANGED = 10_000;

  private final Shard shard;
  private final byte[] firstLetter;
  private final Set<byte[]> changed = new TreeSet<>(Arrays::compareUnsigned);
  private final RandomGenerator random;
  private long pass;

  public MovingKeys(Shard shard, int firstHash, RandomGenerator random) {
    this.shard = shard;
    this.firstLetter = firstLetter(firstHash);
    this.random = random;
    startOver();
    shard.sideKeys().watch(this::note);
  }

  /** The first dead letters that are not a shard's own any more. */
  public static List<byte[]> leftovers(Shard shard, int firstHash) {
    return shard.sideKeys().keys(firstLetter(firstHash), new byte[] {LETTER + 1}, KEYS_PER_PAGE);
  }

  /** Writes a key, or removes it if the value is null. */
  static void set(Shard shard, byte[] key, byte @Nullable [] value) {
    shard.writers().closeAll();
    if (value == null) {
      shard.sideKeys().remove(key);
    } else {
      shard.sideKeys().put(key, value);
    }
  }

  public void stop() {
    shard.sideKeys().watch(null);
  }

  /** Adds the next page, unless the child has had them all. */
  public void addPage(Fill.Builder fill) {
    Filling.Builder next = fill.getNextBuilder();
    shard.writers().save();
    if (changed.size() > MOST_CHANGED) {
      startOver();
    }
    if (next.getKeyPass() != pass) {
      next.setKeyPass(pass).setNextKey(ByteString.copyFrom(firstLetter));
    }
    byte[] from = next.getNextKey().toByteArray();
    if (from.length == 0) {
      return;
    }
    byte[] to = {(byte) (from[0] + 1)};
    next.setNextKey(
        from[0] == LETTER ? ByteString.copyFrom(new byte[] {WRITER}) : ByteString.EMPTY);
    long bytes = 0;
    for (byte[] key : shard.sideKeys().keys(from, to, KEYS_PER_PAGE + 1)) {
      if (bytes > PAGE_BYTES || fill.getKeysCount() == KEYS_PER_PAGE) {
        to = key;
        next.setNextKey(ByteString.copyFrom(key));
        break;
      }
      bytes += add(fill, key);
    }
    fill.setKeysFrom(ByteString.copyFrom(from)).setKeysTo(ByteString.copyFrom(to));
  }

  /** Adds the keys that changed since the first page, and says whether they all fitted. */
  public boolean addChanged(Fill.Builder fill) {
    long bytes = 0;
    for (byte[] key : changed) {
      if (bytes > 3 * PAGE_BYTES) {
        startOver();
        return false;
      }
      bytes += add(fill, key);
    }
    return true;
  }

  private long add(Fill.Builder fill, byte[] key) {
    MovedKey.Builder moved = fill.addKeysBuilder().setKey(ByteString.copyFrom(key));
    byte[] value = shard.sideKeys().get(key);
    return key.length
        + (value == null ? 0L : moved.setValue(ByteString.copyFrom(value)).getValue().size());
  }

  private void note(byte[] key) {
    if (changed.size() <= MOST_CHANGED
        && (key[0] == WRITER
            || (key[0] == LETTER && Arrays.compareUnsigned(key, firstLetter) >= 0))) {
      changed.add(key);
    }
  }

  private void startOver() {
    pass = random.nextLong(1, Long.MAX_VALUE);
    changed.clear();
  }

  private static byte[] firstLetter(int hash) {
    return RowKeys.firstWithHash(new byte[] {LETTER}, hash);
  }
}
