package io.freshet.sources.resolve;

import io.freshet.model.Fields;
import io.freshet.model.Life;
import io.freshet.model.Version;
import org.jspecify.annotations.Nullable;

/**
 * What one copy of a source holds for an item.
 *
 * @param version null if the copy named none, in which case the reply proves nothing
 * @param fields null if the copy has no value for the item
 * @param saysDeleted whether a successful reply says so, which is more than finding nothing
 */
record Found(
    @Nullable Version version, @Nullable Fields fields, boolean saysDeleted, @Nullable Life life) {
  static final Found NOTHING = new Found(null, null, false, null);

  /**
   * @param fields null if the reply says that the value is deleted
   */
  Found(@Nullable Version version, @Nullable Fields fields, @Nullable Life life) {
    this(version, fields, fields == null, life);
  }
}
