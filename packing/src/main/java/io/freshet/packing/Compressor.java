package io.freshet.packing;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdDictCompress;
import com.github.luben.zstd.ZstdDictDecompress;
import io.freshet.model.ByteReader;
import io.freshet.model.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Compresses values one at a time, with dictionaries that it learns from the shard's own. A value
 * is too short to have much in common with itself. The writer compresses, and any thread expands.
 *
 * <p>A new dictionary is learned each time that eight times as much has been written, so they
 * follow the data and stay few. All are kept, since a value names its own.
 */
public final class Compressor {
  private static final int LEVEL = 1;
  private static final int MOST_DICTIONARY_BYTES = 128 << 10;
  private static final int SAMPLE_BYTES_PER_DICTIONARY_BYTE = 24;
  private static final int GROWTH_BETWEEN_DICTIONARIES = 8;

  /** A longer value is its own dictionary. */
  private static final int MOST_BYTES_OF_A_SAMPLE = 4 << 10;

  /** A shorter one would cost more time than it saves room. */
  private static final int LEAST_BYTES_WORTH_COMPRESSING = 96;

  /** They hold native memory that nothing frees, so they outlive threads and are shared. */
  private static final Deque<ZstdDecompressCtx> IDLE_EXPANDERS = new ConcurrentLinkedDeque<>();

  private static final Deque<ZstdCompressCtx> IDLE_COMPRESSORS = new ConcurrentLinkedDeque<>();

  private record Dictionary(byte[] bytes, ZstdDictDecompress expanding) {}

  private final Executor background;
  private final int dictionaryBytes;
  private final List<Dictionary> dictionaries = new CopyOnWriteArrayList<>();
  private @Nullable ZstdDictCompress newest;

  private List<byte[]> samples = new ArrayList<>();
  private int sampleBytes;
  private @Nullable CompletableFuture<byte[]> learning;
  private long bytesSeen;
  private long bytesBeforeSampling;

  /**
   * @param mostBytes the heap that its samples stay below
   */
  public Compressor(Executor background, int mostBytes) {
    this.background = background;
    dictionaryBytes = Math.clamp(mostBytes / 32, 1024, MOST_DICTIONARY_BYTES);
  }

  /** Null if the value is short, or there is no dictionary yet. */
  byte @Nullable [] compress(byte[] plain) {
    if (plain.length < LEAST_BYTES_WORTH_COMPRESSING) {
      return null;
    }
    sample(plain);
    if (newest == null) {
      return null;
    }
    byte[] compressed = new byte[1 + (int) Zstd.compressBound(plain.length)];
    compressed[0] = (byte) (dictionaries.size() - 1);
    ZstdCompressCtx idle = IDLE_COMPRESSORS.poll();
    ZstdCompressCtx context =
        idle != null
            ? idle
            : new ZstdCompressCtx().setMagicless(true).setContentSize(false).setDictID(false);
    try {
      int length =
          context
              .loadDict(newest)
              .compressByteArray(compressed, 1, compressed.length - 1, plain, 0, plain.length);
      return Arrays.copyOf(compressed, 1 + length);
    } finally {
      IDLE_COMPRESSORS.push(context);
    }
  }

  /** What was compressed into [from, to). */
  byte[] expand(byte[] entry, int from, int to, int plainBytes) {
    byte[] plain = new byte[plainBytes];
    ZstdDecompressCtx idle = IDLE_EXPANDERS.poll();
    ZstdDecompressCtx expander = idle != null ? idle : new ZstdDecompressCtx().setMagicless(true);
    try {
      expander
          .loadDict(dictionaries.get(entry[from]).expanding())
          .decompressByteArray(plain, 0, plain.length, entry, from + 1, to - from - 1);
    } finally {
      IDLE_EXPANDERS.push(expander);
    }
    return plain;
  }

  private void sample(byte[] plain) {
    bytesSeen += plain.length;
    if (learning != null || bytesSeen < bytesBeforeSampling) {
      return;
    }
    samples.add(Arrays.copyOf(plain, Math.min(plain.length, MOST_BYTES_OF_A_SAMPLE)));
    sampleBytes += samples.getLast().length;
    if (sampleBytes > SAMPLE_BYTES_PER_DICTIONARY_BYTE * dictionaryBytes && samples.size() > 10) {
      byte[][] taken = samples.toArray(byte[][]::new);
      samples = new ArrayList<>();
      sampleBytes = 0;
      learning = CompletableFuture.supplyAsync(() -> learn(taken), background);
    }
  }

  /** Empty if the samples teach nothing. */
  private byte[] learn(byte[][] from) {
    byte[] dictionary = new byte[dictionaryBytes];
    long length = Zstd.trainFromBuffer(from, dictionary, /* legacy= */ false, LEVEL);
    return Arrays.copyOf(dictionary, Zstd.isError(length) ? 0 : (int) length);
  }

  /** Takes in a dictionary that has been learned. */
  public void upkeep() {
    if (learning != null && learning.isDone()) {
      byte[] learned = learning.join();
      learning = null;
      bytesBeforeSampling = GROWTH_BETWEEN_DICTIONARIES * bytesSeen;
      if (learned.length > 0) {
        add(learned);
      }
    }
  }

  private void add(byte[] dictionary) {
    dictionaries.add(new Dictionary(dictionary, new ZstdDictDecompress(dictionary)));
    newest = new ZstdDictCompress(dictionary, LEVEL);
  }

  public int dictionaries() {
    return dictionaries.size();
  }

  public void checkpoint(ByteWriter out) {
    out.varint(bytesSeen).varint(bytesBeforeSampling).varint(dictionaries.size());
    dictionaries.forEach(dictionary -> out.sized(dictionary.bytes()));
  }

  public void open(ByteReader saved) {
    bytesSeen = saved.varint();
    bytesBeforeSampling = saved.varint();
    for (int left = saved.varint32(); left > 0; left--) {
      add(saved.sized());
    }
  }
}
