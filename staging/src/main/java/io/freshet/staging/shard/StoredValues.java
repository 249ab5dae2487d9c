package io.freshet.staging.shard;

import static com.google.common.base.Verify.verify;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import io.freshet.model.ByteReader;
import io.freshet.model.ByteWriter;
import io.freshet.model.Fields;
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
 * The form that large values have in a replica's store. The words and dictionaries that they are
 * packed with are keys of the same store, written in the batch that first uses them. So every
 * crash, snapshot and copy that keeps a value keeps what unpacks it. No rule sees this form, and
 * replicas need not agree on it.
 *
 * <p>The write-back's worker packs, and any thread unpacks.
 */
final class StoredValues {
  /** Keys from here up hold words and dictionaries. */
  static final byte[] WORDS = {'y'};

  private static final byte[] DICTIONARIES = {'z'};

  /** Starts a packed value. No plain one does, since no type has the tag in its low bits. */
  private static final byte PACKED = Fields.UNUSED_TAG;

  /** Packing takes fifteen times a value's size of heap. */
  private static final int MOST_BYTES_PACKED = 256 << 10;

  /** What has been learned that the store may lack. */
  record Lessons(List<KeyValueStore.Write> writes, int words, int dictionaries) {}

  private final Vocabulary vocabulary;
  private final Compressor compressor;
  private final ValuePacking packing;
  private volatile Lessons stored;

  StoredValues(KeyValueStore store, long heapBytes, RandomGenerator random) {
    int tableBytes = Math.clamp(heapBytes / 256, 1 << 10, 8 << 20);
    vocabulary = new Vocabulary(tableBytes, random);
    compressor = new Compressor(Runnable::run, tableBytes / 4);
    packing = new ValuePacking(new WordCoder(vocabulary), compressor);
    store.scan(
        WORDS,
        DICTIONARIES,
        (key, word) -> {
          verify(Arrays.equals(key, key(WORDS, vocabulary.add(word))), "a stored word is missing");
          return true;
        });
    List<byte[]> saved = new ArrayList<>();
    store.scan(DICTIONARIES, key(DICTIONARIES, Integer.MAX_VALUE), (_, all) -> saved.add(all));
    if (!saved.isEmpty()) {
      compressor.open(new ByteReader(saved.getLast()));
    }
    stored = new Lessons(List.of(), vocabulary.size(), compressor.dictionaries());
  }

  /** A value that packing would not shrink stays plain, as all were up to release 0.4.0. */
  byte[] pack(Fields value) {
    byte[] plain = value.bytes();
    verify(!isPacked(plain), "a value starts with the mark of a packed one");
    if (plain.length > MOST_BYTES_PACKED) {
      return plain;
    }
    ByteWriter out = new ByteWriter(plain.length / 2).varint(PACKED);
    packing.pack(value, null, out);
    compressor.upkeep();
    return out.size() < plain.length ? out.finish() : plain;
  }

  Fields unpack(byte[] value) {
    return isPacked(value)
        ? packing.unpack(new ValuePacking.Packed(value, 1, value.length))
        : Fields.wrap(value);
  }

  static boolean isPacked(byte[] value) {
    return value[0] == PACKED;
  }

  /** They must end every batch that has packed values. */
  Lessons lessons() {
    Lessons known = stored;
    List<KeyValueStore.Write> writes = new ArrayList<>();
    for (int number = known.words; number < vocabulary.size(); number++) {
      writes.add(new KeyValueStore.Write(key(WORDS, number), vocabulary.spell(number)));
    }
    if (known.dictionaries < compressor.dictionaries()) {
      ByteWriter all = new ByteWriter(0);
      compressor.checkpoint(all);
      // Under their count, so that a batch that was gathered earlier cannot replace them by fewer.
      writes.add(
          new KeyValueStore.Write(key(DICTIONARIES, compressor.dictionaries()), all.finish()));
    }
    return new Lessons(writes, vocabulary.size(), compressor.dictionaries());
  }

  /** Any thread may call. */
  void markStored(Lessons lessons) {
    stored = new Lessons(List.of(), lessons.words, lessons.dictionaries);
  }

  private static byte[] key(byte[] prefix, int number) {
    return Bytes.concat(prefix, Ints.toByteArray(number));
  }
}
