package io.freshet.packing;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.model.ByteReader;
import io.freshet.model.ByteWriter;
import io.freshet.model.Fields;
import io.freshet.model.config.Precision;
import io.freshet.packing.ValuePacking.Packed;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.DoubleUnaryOperator;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.lucene.util.VectorUtil;
import org.junit.jupiter.api.Test;

class ValuePackingTest {
  private static final int DIMENSIONS = 201;

  private final Random random = new Random(1);
  private final Compressor compressor = new Compressor(Runnable::run, 64 << 10);
  private final Vocabulary vocabulary = new Vocabulary(4 << 20);
  private final ValuePacking packing = new ValuePacking(new WordCoder(vocabulary), compressor);

  @Test
  void vectorsComeBackBitForBitInAsFewBitsAsTheyCameFrom() {
    assertThat(bitsEach(x -> Math.rint(x * 1e4) / 1e4)).isBetween(14, 18);
    assertThat(bitsEach(x -> Math.rint(x * 30))).isBetween(7, 10);
    assertThat(bitsEach(x -> Float.float16ToFloat(Float.floatToFloat16((float) x))))
        .isBetween(16, 17);
    assertThat(bitsEach(x -> x)).isBetween(32, 34);
    assertThat(bitsEach(x -> x * 1e15)).isBetween(32, 34);
    assertThat(bitsEach(x -> x * 1e-42)).isLessThanOrEqualTo(34);
    assertThat(bitsEach(x -> x * 0)).isLessThanOrEqualTo(3);
  }

  @Test
  void roundedVectorsKeepTheirDirectionAndTakeTheirPrecisionsBits() {
    for (int trial = 0; trial < 2000; trial++) {
      Precision precision = trial % 2 == 0 ? Precision.HALF : Precision.BYTE;
      double size = Math.pow(10, random.nextDouble(-4, 0.5));
      float[] exact = new float[DIMENSIONS];
      for (int i = 0; i < exact.length; i++) {
        exact[i] = (float) (size * random.nextGaussian());
      }
      float[] rounded = precision.round(exact.clone());

      assertThat(precision.round(rounded.clone())).isEqualTo(rounded);
      assertThat(VectorUtil.cosine(exact, rounded)).isGreaterThan(0.9998f);
      Fields value = Fields.of(null, rounded);
      Packed packed = pack(value);
      assertThat(packing.unpack(packed)).isEqualTo(value);
      assertThat(packed.to()).isLessThan((precision == Precision.HALF ? 2 : 1) * DIMENSIONS + 20);
    }
  }

  private int bitsEach(DoubleUnaryOperator rounding) {
    float[] vector = new float[DIMENSIONS];
    for (int i = 0; i < vector.length; i++) {
      vector[i] = (float) rounding.applyAsDouble(random.nextGaussian());
    }
    Fields value = Fields.of(null, vector);
    Packed packed = pack(value);
    assertThat(packing.unpack(packed)).isEqualTo(value);
    return packed.to() * Byte.SIZE / DIMENSIONS;
  }

  @Test
  void wordsShrinkToAThirdAndOpenAfterARestart() throws IOException {
    assertThat(shareLeft(" ")).isLessThan(0.33);
  }

  @Test
  void textWithoutSpacesIsCompressedAndOpensWhicheverDictionaryItNames() throws IOException {
    assertThat(shareLeft(",")).isLessThan(0.5);
  }

  @Test
  void anyStringsComeBackAndAreTheSameBeforeAndAfterTheirWordsGetNumbers() {
    List<String> pieces =
        List.of(
            " ", " ", " ", "  ", "\0", "é", "a", "b".repeat(30), "c".repeat(31), "d".repeat(63));
    Supplier<String> string =
        () ->
            random
                .ints(random.nextInt(1 << random.nextInt(12)), 0, pieces.size() + 3)
                .mapToObj(i -> i < pieces.size() ? pieces.get(i) : " " + random.nextInt(40_000))
                .collect(Collectors.joining());
    for (int n = 0; n < 3000; n++) {
      String text = string.get();
      Fields value = Fields.of(text, 7L, List.of(string.get(), "", "a"), null, 0.5, string.get());
      Packed first = pack(value);
      Packed again = pack(value);
      assertThat(packing.unpack(first)).isEqualTo(value);
      assertThat(packing.unpack(again)).isEqualTo(value);
      assertThat(textOf(first).isSame(textOf(again), vocabulary)).isTrue();
      assertThat(textOf(first).isSame(textOf(pack(Fields.of(text + " "))), vocabulary)).isFalse();
      assertThat(textOf(first).isSame(textOf(pack(Fields.of("a" + text))), vocabulary)).isFalse();
    }
    assertThat(vocabulary.size()).as("some numbers take three bytes").isGreaterThan(1 << 14);
  }

  private CodedText textOf(Packed value) {
    return new CodedText(requireNonNull(packing.unpackCoded(value).slices(1).utf8(0)));
  }

  @Test
  void aFullVocabularySpellsOtherWordsOut() {
    Vocabulary small = new Vocabulary(1 << 10);
    WordCoder coder = new WordCoder(small);
    for (int n = 0; n < 500; n++) {
      Fields value = Fields.of("w%d w%d the".formatted(n, n));
      assertThat(coder.expand(coder.code(value, true), value.bytes().length)).isEqualTo(value);
    }
    assertThat(small.size()).isEqualTo(32);
  }

  private double shareLeft(String separator) throws IOException {
    List<Fields> values = new ArrayList<>();
    List<Packed> entries = new ArrayList<>();
    for (int n = 0; n < 2000; n++) {
      values.add(
          Fields.of(
              random
                  .ints(30, 0, 50)
                  .mapToObj(w -> "word" + w * w)
                  .collect(Collectors.joining(separator))));
      entries.add(pack(values.getLast()));
      compressor.upkeep();
    }
    ByteWriter saved = new ByteWriter(16);
    compressor.checkpoint(saved);
    vocabulary.checkpoint(saved);
    ValuePacking restarted =
        new ValuePacking(
            new WordCoder(new Vocabulary(4 << 20)), new Compressor(Runnable::run, 64 << 10));
    ByteReader in = new ByteReader(saved.toByteArray());
    restarted.compressor().open(in);
    restarted.words().vocabulary().open(in);
    assertThat(entries.stream().map(restarted::unpack)).containsExactlyElementsOf(values);
    return (double) entries.getLast().to() / values.getLast().bytes().length;
  }

  private Packed pack(Fields value) {
    ByteWriter out = new ByteWriter(16);
    packing.pack(value, null, out);
    return new Packed(out.toByteArray(), 0, out.size());
  }
}
