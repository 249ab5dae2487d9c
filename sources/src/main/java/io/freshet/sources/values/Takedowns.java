package io.freshet.sources.values;

import io.freshet.model.CaseFolding;
import io.freshet.model.Fields;
import io.freshet.model.LooseText;
import io.freshet.model.config.FieldSpec;
import io.freshet.model.config.GroupSpec;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Staging compares a keyword with {@code hide_when} letter for letter. So a value that its source
 * holds equal to a listed one gets the listed spelling on its way in.
 *
 * @param listed one field's values under {@code hide_when}
 */
public record Takedowns(Collection<?> listed) {
  public static Takedowns of(GroupSpec group, FieldSpec field) {
    return new Takedowns(group.hideWhen().getOrDefault(field.id(), Set.of()));
  }

  /**
   * For a column whose type and collation are known.
   *
   * @param equality the differences of case that the source ignores
   * @param folding those that any text loses which is not listed
   */
  public @Nullable Object spell(
      @Nullable Object value, ColumnType type, CaseFolding equality, CaseFolding folding) {
    if (listed.isEmpty() && folding == CaseFolding.NONE) {
      return value;
    }
    UnaryOperator<String> key = text -> key(text, type, equality);
    return switch (value) {
      case String one ->
          listed.stream()
              .map(Object::toString)
              .filter(each -> key.apply(each).equals(key.apply(one)))
              .sorted()
              .findFirst()
              .orElseGet(() -> folding.fold(one));
      case List<?> many -> many.stream().map(one -> spell(one, type, equality, folding)).toList();
      case null, default -> value;
    };
  }

  /** For a source that does not say how it compares text. It may ignore padding and case. */
  public @Nullable Object spellLoosely(@Nullable Object value) {
    if (value == null || listed.isEmpty() || listed.contains(value)) {
      return value;
    }
    if (value instanceof List<?> many) {
      return many.stream().map(this::spellLoosely).toList();
    }
    if (!(value instanceof String text)) {
      return value;
    }
    ColumnType type =
        (text.equals("true") || text.equals("false")) ? ColumnType.BOOLEAN : ColumnType.PADDED;
    Object spelled =
        spell(LooseText.SPACE.trimFrom(text), type, CaseFolding.UNICODE, CaseFolding.NONE);
    return listed.contains(spelled) ? spelled : text;
  }

  /** The same for a whole value of a group. */
  public static Fields spellLoosely(GroupSpec group, Fields value) {
    if (!group.hasHideWhen()) {
      return value;
    }
    @Nullable Object[] values = value.toArray(group.fieldSlots());
    group
        .fields()
        .forEach(field -> values[field.id()] = of(group, field).spellLoosely(values[field.id()]));
    return Fields.of(values);
  }

  /** Whether the text is a listed value, as {@link #spellLoosely} compares them. */
  public boolean include(String text) {
    return listed.contains(spellLoosely(text));
  }

  private static String key(String text, ColumnType type, CaseFolding equality) {
    return switch (type) {
      case BOOLEAN -> String.valueOf(Literals.tryFlag(text));
      case PADDED -> equality.fold(Literals.unpadded(text));
      default -> equality.fold(text);
    };
  }
}
