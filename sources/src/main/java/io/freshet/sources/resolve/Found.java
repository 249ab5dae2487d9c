package io.freshet.sources.resolve;

import io.freshet.model.Fields;
import io.freshet.model.Version;
import org.jspecify.annotations.Nullable;

/**
 * What one copy of a source holds for an item.
 *
 * @param version null if the copy named none, in which case the reply proves nothing
 * @param fields null if the copy has no value for the item
 */
record Found(@Nullable Version version, @Nullable Fields fields) {
  static final Found NOTHING = new Found(null, null);
}
