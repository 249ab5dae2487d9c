package io.freshet.staging.shard;

import static com.google.common.base.Verify.verify;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.freshet.model.ByteWriter;
import io.freshet.model.Fields;
import io.freshet.packing.ValuePacking;
import io.freshet.runtime.KeyValueStore;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The form that large values have in a replica's store. No rule sees this form, and replicas need
 * not agree on it. A packed value names the {@link Codebook} that unpacks it. There is one, except
 * while a {@link StorePurge} moves the values to a new one.
 *
 * <p>The write-back's worker packs, and any thread unpacks.
 */
final class StoredValues {
  /** Keys from here up hold words and dictionaries, and what else is a replica's own. */
  static final byte[] WORDS = {'y'};

  /** Holds the numbers of the codebook in use and of the one before it, while that has values. */
  private static final byte[] CODEBOOKS = {'{'};

  /**
   * The low bits of a packed value's first byte. No plain one has them, since no type has this tag.
   */
  private static final byte PACKED = Fields.UNUSED_TAG;

  private static final int NUMBER_SHIFT = 4;
  private static final int NUMBERS = 8;

  /** Packing takes fifteen times a value's size of heap. */
  private static final int MOST_BYTES_PACKED = 256 << 10;

  /** What has been learned that the store may lack. */
  record Lessons(List<KeyValueStore.Write> writes, List<Runnable> onStored) {}

  private final KeyValueStore store;
  private final int tableBytes;
  private final ByteWriter scratch = new ByteWriter(0);

  /** By number. One that was given up stays a while, for readers of older snapshots. */
  private final AtomicReferenceArray<@Nullable Codebook> codebooks =
      new AtomicReferenceArray<>(NUMBERS);

  private Codebook current;
  private @Nullable Codebook former;

  StoredValues(KeyValueStore store, long heapBytes, RandomGenerator random) {
    this.store = store;
    tableBytes = Math.clamp(heapBytes / 256, 1 << 10, 8 << 20);
    byte[] numbers = requireNonNullElse(store.get(CODEBOOKS), new byte[] {0});
    current = open(numbers[0], random);
    former = numbers.length > 1 ? open(numbers[1], random) : null;
  }

  private Codebook open(int number, RandomGenerator random) {
    Codebook codebook = new Codebook(number, store, tableBytes, random);
    codebooks.set(number, codebook);
    return codebook;
  }

  /** A value that packing would not shrink stays plain, as all were up to release 0.4.0. */
  byte[] pack(Fields value) {
    return pack(value, null);
  }

  /** The same for several, whose words are looked up together. */
  List<byte[]> pack(List<Fields> values) {
    List<Fields> withWords = new ArrayList<>(values);
    withWords.removeIf(value -> !hasWords(value));
    Fields[] coded = current.packing.words().code(withWords, /* areNew= */ true);
    List<byte[]> packed = new ArrayList<>(values.size());
    int next = 0;
    for (Fields value : values) {
      packed.add(pack(value, hasWords(value) ? coded[next++] : null));
    }
    return packed;
  }

  private static boolean hasWords(Fields value) {
    return value.bytes().length <= MOST_BYTES_PACKED && value.startOfOnlyVector() < 0;
  }

  private byte[] pack(Fields value, @Nullable Fields coded) {
    byte[] plain = value.bytes();
    verify(!isPacked(plain), "a value starts with the mark of a packed one");
    if (plain.length > MOST_BYTES_PACKED) {
      return plain;
    }
    scratch.clear().varint(PACKED | current.number << NUMBER_SHIFT);
    current.packing.pack(value, coded, scratch);
    current.packing.compressor().upkeep();
    return scratch.size() < plain.length ? scratch.toByteArray() : plain;
  }

  Fields unpack(byte[] value) {
    if (!isPacked(value)) {
      return Fields.wrap(value);
    }
    Codebook codebook =
        requireNonNull(
            codebooks.get(value[0] >> NUMBER_SHIFT), "a value has outlived its codebook");
    return codebook.packing.unpack(new ValuePacking.Packed(value, 1, value.length));
  }

  static boolean isPacked(byte[] value) {
    return (value[0] & PACKED) == PACKED;
  }

  /** They must end every batch that has packed values. */
  Lessons lessons() {
    List<KeyValueStore.Write> writes = new ArrayList<>();
    List<Runnable> onStored =
        Stream.concat(Stream.ofNullable(former), Stream.of(current))
            .map(codebook -> codebook.addLessons(writes))
            .toList();
    return new Lessons(writes, onStored);
  }

  /** Any thread may call. */
  void markStored(Lessons lessons) {
    lessons.onStored.forEach(Runnable::run);
  }

  /** Packs with an empty codebook from now on. False if the last such change has yet to end. */
  boolean beginCodebook(RandomGenerator random) {
    if (former != null) {
      return false;
    }
    int next = (current.number + 1) % NUMBERS;
    store.write(
        List.of(
            new KeyValueStore.Write(CODEBOOKS, new byte[] {(byte) next, (byte) current.number})));
    former = current;
    current = open(next, random);
    return true;
  }

  /** Writes again those of some stored values that the former codebook packed. */
  void repack(List<KeyValueStore.Write> page) {
    List<KeyValueStore.Write> writes = new ArrayList<>();
    for (KeyValueStore.Write stored : page) {
      byte[] value = requireNonNull(stored.value());
      if (isPacked(value) && value[0] >> NUMBER_SHIFT != current.number) {
        writes.add(new KeyValueStore.Write(stored.key(), pack(unpack(value))));
      }
    }
    storeWithLessons(writes);
  }

  void storeWithLessons(List<KeyValueStore.Write> packed) {
    Lessons lessons = lessons();
    store.write(Stream.concat(packed.stream(), lessons.writes.stream()).toList());
    markStored(lessons);
  }

  /**
   * Removes the former codebook, once no stored value needs it.
   *
   * @return frees its memory, on any thread, once no reader can have an older snapshot
   */
  Runnable endFormerCodebook() {
    Codebook ended = requireNonNull(former);
    List<KeyValueStore.Write> writes = new ArrayList<>(ended.removals(store));
    writes.add(new KeyValueStore.Write(CODEBOOKS, new byte[] {(byte) current.number}));
    store.write(writes);
    former = null;
    return () -> codebooks.compareAndSet(ended.number, ended, null);
  }
}
