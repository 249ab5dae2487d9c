package io.freshet.search.vector;

import java.io.IOException;
import org.apache.lucene.store.DataInput;
import org.apache.lucene.store.DataOutput;

/**
 * The mean of some directions.
 *
 * @param length also the mean of their cosines with it, so 1 for a cluster with no spread
 */
record Centre(Code direction, float length) {
  static Centre of(float[] sum, int count) {
    float squares = 0;
    for (float component : sum) {
      squares += component * component;
    }
    return new Centre(Code.along(sum), (float) Math.sqrt(squares) / count);
  }

  float[] point() {
    return direction.times(length);
  }

  void writeTo(DataOutput out) throws IOException {
    out.writeBytes(direction.components(), direction.components().length);
    out.writeInt(Float.floatToIntBits(direction.scale()));
    out.writeInt(Float.floatToIntBits(length));
  }

  static Centre readFrom(DataInput in, int width) throws IOException {
    byte[] components = new byte[width];
    in.readBytes(components, 0, width);
    return new Centre(
        new Code(components, Float.intBitsToFloat(in.readInt())),
        Float.intBitsToFloat(in.readInt()));
  }
}
