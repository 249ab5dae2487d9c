package io.freshet.sources.rows;

import io.freshet.model.ItemId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one change event shows of its row, beside the values that fill the group.
 *
 * @param absent the mapped columns that the new row lacks altogether
 * @param key the record's key, which tells two rows of one id apart. It is empty if the table has
 *     none, and null in an update or if it is just the id
 * @param hasMadeUpKey whether it is a delete whose key may hold a default in place of a value that
 *     the database did not log
 * @param spellings the ids that the event may stand for, the likeliest first; empty if it has only
 *     one
 * @param isIdInDoubt whether only staging can tell which of those is meant
 * @param commit for an insert or a delete, its transaction
 */
public record RowFacts(
    List<String> absent,
    @Nullable String key,
    boolean hasMadeUpKey,
    List<ItemId> spellings,
    boolean isIdInDoubt,
    @Nullable Commit commit) {
  public static final RowFacts NONE = new RowFacts(List.of(), null, false, List.of(), false, null);
}
