package io.freshet.search.index.records;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import io.freshet.model.ByteReader;
import io.freshet.model.ByteWriter;
import io.freshet.model.Cell;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.ItemRecord;
import io.freshet.model.Row;
import io.freshet.model.Version;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.DoubleUnaryOperator;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class PackedRecordTest {
  private static final int DIMENSIONS = 201;

  private final Random random = new Random(1);
  private final Compressor compressor = new Compressor(Runnable::run, 64 << 10);

  @Test
  void vectorsComeBackBitForBitInAsFewBitsAsTheyCameFrom() {
    assertThat(bitsEach(x -> Math.rint(x * 1e4) / 1e4)).isBetween(14, 18);
    assertThat(bitsEach(x -> Math.rint(x * 30))).isBetween(7, 10);
    assertThat(bitsEach(x -> Float.float16ToFloat(Float.floatToFloat16((float) x))))
        .isBetween(16, 21);
    assertThat(bitsEach(x -> x)).isBetween(32, 34);
    assertThat(bitsEach(x -> x * 1e15)).isBetween(32, 34);
    assertThat(bitsEach(x -> x * 1e-42)).isLessThanOrEqualTo(34);
    assertThat(bitsEach(x -> x * 0)).isLessThanOrEqualTo(3);
  }

  private int bitsEach(DoubleUnaryOperator rounding) {
    float[] vector = new float[DIMENSIONS];
    for (int i = 0; i < vector.length; i++) {
      vector[i] = (float) rounding.applyAsDouble(random.nextGaussian());
    }
    Fields value = Fields.of(null, vector);
    byte[] entry = entryOf(value);
    assertThat(new PackedRecord(entry, compressor).vector(0)).isEqualTo(value);
    return (entry.length - LogFile.HEADER_BYTES) * Byte.SIZE / DIMENSIONS;
  }

  @Test
  void recordsShrinkAndOpenAfterARestartWhicheverDictionaryTheyName() throws IOException {
    List<Fields> values = new ArrayList<>();
    List<byte[]> entries = new ArrayList<>();
    for (int n = 0; n < 2000; n++) {
      values.add(
          Fields.of(
              random
                  .ints(30, 0, 50)
                  .mapToObj(w -> "word" + w * w)
                  .collect(Collectors.joining(" "))));
      entries.add(entryOf(values.getLast()));
      compressor.upkeep();
    }
    assertThat(entries.getLast().length).isLessThan(entries.getFirst().length * 2 / 3);
    ByteWriter saved = new ByteWriter(16);
    compressor.checkpoint(saved);
    Compressor restarted = new Compressor(Runnable::run, 64 << 10);
    restarted.open(new ByteReader(saved.toByteArray()));
    assertThat(entries.stream().map(e -> new PackedRecord(e, restarted).row().cell(0).fields()))
        .containsExactlyElementsOf(values);
  }

  private byte[] entryOf(Fields value) {
    Row row = Row.EMPTY.with(new Cell(0, 1, Version.of(1), null, false, 0, value));
    ItemRecord record = new ItemRecord(ItemId.of("a"), ItemRecord.Visibility.VISIBLE, row);
    byte[] payload = PackedRecord.pack(record, compressor).toByteArray();
    return Bytes.concat(new byte[LogFile.HEADER_BYTES], payload);
  }
}
