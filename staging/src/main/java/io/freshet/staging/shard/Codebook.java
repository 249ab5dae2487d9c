package io.freshet.staging.shard;

import static com.google.common.base.Verify.verify;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import io.freshet.model.ByteReader;
import io.freshet.model.ByteWriter;
import io.freshet.packing.Compressor;
import io.freshet.packing.ValuePacking;
import io.freshet.packing.Vocabulary;
import io.freshet.packing.WordCoder;
import io.freshet.runtime.KeyValueStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * The words and dictionaries that some values are packed with. They are keys of the same store,
 * written in the batch that first uses them. So every crash, snapshot and copy that keeps a value
 * keeps what unpacks it.
 */
final class Codebook {
  /** How many of each the store is known to hold. */
  private record Stored(int words, int dictionaries) {}

  final int number;
  final ValuePacking packing;

  private final byte[] words;
  private final byte[] dictionaries;
  private final Vocabulary vocabulary;
  private final Compressor compressor;
  private volatile Stored stored;

  Codebook(int number, KeyValueStore store, int tableBytes, RandomGenerator random) {
    this.number = number;
    words = number == 0 ? StoredValues.WORDS : new byte[] {'|', (byte) number};
    dictionaries = number == 0 ? new byte[] {'z'} : new byte[] {'}', (byte) number};
    vocabulary = new Vocabulary(tableBytes, random);
    compressor = new Compressor(Runnable::run, tableBytes / 4);
    packing = new ValuePacking(new WordCoder(vocabulary), compressor);
    scan(
        store,
        words,
        (key, word) -> {
          verify(Arrays.equals(key, key(words, vocabulary.add(word))), "a stored word is missing");
          return true;
        });
    List<byte[]> saved = new ArrayList<>();
    scan(store, dictionaries, (_, all) -> saved.add(all));
    if (!saved.isEmpty()) {
      compressor.open(new ByteReader(saved.getLast()));
    }
    stored = new Stored(vocabulary.size(), compressor.dictionaries());
  }

  /** Adds what the store may lack, and gives what any thread must run once it has that. */
  Runnable addLessons(List<KeyValueStore.Write> writes) {
    Stored known = stored;
    for (int word = known.words; word < vocabulary.size(); word++) {
      writes.add(new KeyValueStore.Write(key(words, word), vocabulary.spell(word)));
    }
    if (known.dictionaries < compressor.dictionaries()) {
      ByteWriter all = new ByteWriter(0);
      compressor.checkpoint(all);
      // Under their count, so that a batch that was gathered earlier cannot replace them by fewer.
      writes.add(
          new KeyValueStore.Write(key(dictionaries, compressor.dictionaries()), all.finish()));
    }
    Stored learned = new Stored(vocabulary.size(), compressor.dictionaries());
    return () -> stored = learned;
  }

  List<KeyValueStore.Write> removals(KeyValueStore store) {
    List<KeyValueStore.Write> removals = new ArrayList<>();
    for (byte[] prefix : List.of(words, dictionaries)) {
      scan(store, prefix, (key, _) -> removals.add(new KeyValueStore.Write(key, null)));
    }
    return removals;
  }

  private static void scan(KeyValueStore store, byte[] prefix, KeyValueStore.Visitor visitor) {
    store.scan(prefix, key(prefix, Integer.MAX_VALUE), visitor);
  }

  private static byte[] key(byte[] prefix, int number) {
    return Bytes.concat(prefix, Ints.toByteArray(number));
  }
}
