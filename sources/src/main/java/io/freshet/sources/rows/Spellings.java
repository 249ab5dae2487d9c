package io.freshet.sources.rows;

import com.google.common.base.CharMatcher;
import io.freshet.model.CaseFolding;
import io.freshet.model.Cell;
import io.freshet.model.Fields;
import io.freshet.model.InvalidInputException;
import io.freshet.model.ItemId;
import io.freshet.model.Row;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.FieldRef;
import io.freshet.model.config.GroupSpec;
import io.freshet.staging.Staging;
import io.freshet.staging.rules.Hiding;
import java.text.Normalizer;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Reads from staged rows where a group's takedowns could miss their items. A group's row is joined
 * to an item by a name: the item's id or, in a linked group, its link.
 */
record Spellings(Configuration configuration, GroupSpec group) {
  private static final Pattern ACCENTS = Pattern.compile("\\p{M}+");
  private static final CharMatcher LETTER = CharMatcher.forPredicate(Character::isLetter);

  /**
   * The same text for all names that a collation of MySQL or PostgreSQL is likely to hold equal.
   */
  static String folded(ItemId name) {
    String text = name.toString();
    if (CharMatcher.ascii().matchesAllOf(text)) {
      return CaseFolding.ASCII.fold(text);
    }
    String plain = ACCENTS.matcher(Normalizer.normalize(text, Normalizer.Form.NFKD)).replaceAll("");
    // By way of capitals, so that ß is ss.
    return CaseFolding.UNICODE.fold(plain.toUpperCase(Locale.ROOT));
  }

  static boolean hasLetters(ItemId name) {
    return LETTER.matchesAnyOf(name.toString());
  }

  boolean isLinked() {
    return group.link() != null;
  }

  /** The name under which the group's source writes this row; null if it writes no such row. */
  @Nullable ItemId writtenNameOf(Staging.Item item) {
    return isLinked() ? item.parentName() : item.parentName() == null ? item.id() : null;
  }

  /** Whether it does so now, or will at some time. */
  boolean hides(Row written) {
    Cell cell = written.cell(group.id());
    return cell.version() != null
        && (configuration.hidesEver(group, cell.valueOrEmpty(_ -> Fields.EMPTY))
            || (!isLinked()
                && Hiding.keepsHidden(configuration, written, group, System.currentTimeMillis())));
  }

  /** Whether the row hides, and some item may be meant that spells its name in another way. */
  boolean mayMiss(Row written) {
    return hides(written) && (isLinked() || !(isItem(written) || written.isDeleted()));
  }

  /** The name by which an item finds no takedown, or no parent; null if it is no such item. */
  @Nullable ItemId unmatchedNameOf(Staging.Item item) {
    Row row = item.row();
    FieldRef link = group.link();
    if (item.parentName() != null || !isItem(row)) {
      return null;
    }
    if (link == null) {
      return hides(row) ? null : item.id();
    }
    Cell copy = row.cell(group.id());
    if (copy.hasRow() || copy.version() == null) {
      return null;
    }
    Object value = row.cell(link.group()).valueOrEmpty(_ -> Fields.EMPTY).get(link.field());
    Object first = value instanceof List<?> many && !many.isEmpty() ? many.getFirst() : value;
    try {
      return first == null ? null : ItemId.of(first.toString());
    } catch (InvalidInputException namesNoParent) {
      return null;
    }
  }

  private boolean isItem(Row row) {
    return !row.isDeleted() && row.cell(configuration.owner()).latest() != null;
  }
}
