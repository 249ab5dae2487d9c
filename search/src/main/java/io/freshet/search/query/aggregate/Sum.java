package io.freshet.search.query.aggregate;

import com.google.protobuf.ByteString;
import io.freshet.search.query.wire.Figures;
import io.freshet.search.query.wire.FiguresOrBuilder;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;

/** An integer times a power of two. Equal sums have equal parts. */
public record Sum(BigInteger whole, int exponent) {
  static final Sum ZERO = new Sum(BigInteger.ZERO, 0);

  public Sum {
    int zeros = whole.getLowestSetBit();
    exponent = zeros < 0 ? 0 : exponent + zeros;
    whole = zeros < 0 ? whole : whole.shiftRight(zeros);
  }

  public static Sum of(FiguresOrBuilder figures) {
    return figures.getSum().isEmpty()
        ? ZERO
        : new Sum(new BigInteger(figures.getSum().toByteArray()), figures.getExponent());
  }

  void writeTo(Figures.Builder figures) {
    figures.setSum(ByteString.copyFrom(whole.toByteArray())).setExponent(exponent);
  }

  Sum plus(Sum other) {
    int lower = Math.min(exponent, other.exponent);
    return new Sum(
        whole.shiftLeft(exponent - lower).add(other.whole.shiftLeft(other.exponent - lower)),
        lower);
  }

  public BigDecimal exactly() {
    return exponent >= 0
        ? new BigDecimal(whole.shiftLeft(exponent))
        : new BigDecimal(whole.multiply(BigInteger.valueOf(5).pow(-exponent)), -exponent);
  }

  /** The nearest double, which may be infinite. */
  public double rounded() {
    return exactly().doubleValue();
  }

  public double dividedBy(long count) {
    return exactly().divide(BigDecimal.valueOf(count), MathContext.DECIMAL128).doubleValue();
  }
}
