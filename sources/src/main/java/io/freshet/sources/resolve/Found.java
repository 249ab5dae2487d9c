package io.freshet.sources.resolve;

import io.freshet.model.Fields;
import io.freshet.model.Life;
import io.freshet.model.LifeVersion;
import io.freshet.model.Version;
import io.freshet.model.config.GroupSpec;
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

  /**
   * Where it stands among the group's writes; null if it names no version. A parent has no life.
   */
  @Nullable LifeVersion at(GroupSpec group) {
    return version == null
        ? null
        : new LifeVersion(group.link() == null ? life : null, group.counted(version));
  }
}
