package io.freshet.sources.resolve;

import io.freshet.model.Fields;
import io.freshet.model.config.FieldSpec;
import io.freshet.model.json.FieldsReader;
import io.freshet.model.json.ValueReader;
import io.freshet.staging.Staging;
import java.text.Normalizer;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The built-in derivation: the distinct words of its inputs, in lower case and in order. */
final class Tokenizer implements Endpoint.Transport<Staging.Debt, Fields> {
  /** Chinese characters are not set apart by spaces, so each counts as a word. */
  private static final Pattern WORD =
      Pattern.compile("\\p{IsHan}|[\\p{L}\\p{N}\\p{M}&&[^\\p{IsHan}]]{1,255}");

  /**
   * Normalizing takes time by the square of the marks on one letter, so only a word's worth stay.
   */
  private static final Pattern STACKED_MARKS =
      Pattern.compile("([\\p{M}\\uFF9E\\uFF9F]{255})[\\p{M}\\uFF9E\\uFF9F]*+");

  private final List<Input> inputs;
  private final FieldSpec output;

  Tokenizer(List<Input> inputs, FieldSpec output) {
    this.inputs = inputs;
    this.output = output;
  }

  @Override
  public List<Supplier<Fields>> call(List<Staging.Debt> debts) {
    return debts.stream().<Supplier<Fields>>map(debt -> () -> tokens(debt)).toList();
  }

  private Fields tokens(Staging.Debt debt) {
    @Nullable Object[] values = new Object[output.id() + 1];
    values[output.id()] =
        inputs.stream()
            .<Object>flatMap(input -> texts(input.in(debt)))
            .map(text -> STACKED_MARKS.matcher(text.toString()).replaceAll("$1"))
            .map(text -> Normalizer.normalize(text, Normalizer.Form.NFKC))
            .flatMap(text -> WORD.matcher(text.toLowerCase(Locale.ROOT)).results())
            .map(MatchResult::group)
            .distinct()
            .limit(ValueReader.MAX_KEYWORDS)
            .toList();
    return FieldsReader.encode(values);
  }

  private static Stream<?> texts(@Nullable Object value) {
    return value instanceof List<?> keywords ? keywords.stream() : Stream.ofNullable(value);
  }
}
