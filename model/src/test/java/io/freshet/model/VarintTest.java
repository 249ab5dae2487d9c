package io.freshet.model;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.CodedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Random;
import org.junit.jupiter.api.Test;

class VarintTest {
  @Test
  void numbersOfEveryLengthAreProtobufsAnywhereInAnArray() throws IOException {
    Random random = new Random(1);
    for (int round = 0; round < 5000; round++) {
      long[] numbers =
          random.longs(random.nextInt(1, 5)).map(n -> n >>> random.nextInt(64)).toArray();
      ByteWriter out = new ByteWriter(random.nextInt(24));
      ByteArrayOutputStream expected = new ByteArrayOutputStream();
      CodedOutputStream reference = CodedOutputStream.newInstance(expected, 64);
      for (long number : numbers) {
        out.varint(number);
        reference.writeUInt64NoTag(number);
      }
      reference.flush();

      byte[] bytes = out.finish();
      assertThat(bytes).isEqualTo(expected.toByteArray());
      ByteReader in = new ByteReader(bytes);
      for (long number : numbers) {
        int at = in.position();
        assertThat(in.varint()).isEqualTo(number).isEqualTo(ByteReader.varintAt(bytes, at));
        assertThat(ByteReader.pastVarint(bytes, at)).isEqualTo(in.position());
      }
      assertThat(in.hasMore()).isFalse();
    }
  }
}
