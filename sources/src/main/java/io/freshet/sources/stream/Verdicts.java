package io.freshet.sources.stream;

import io.freshet.model.Change;
import io.freshet.model.Fields;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/** Which changes may hide an item or release it. */
final class Verdicts {
  /**
   * For each group with a say, the fields that hide, or from which a group with a say is filled.
   */
  private final Map<Integer, BitSet> deciding = new HashMap<>();

  Verdicts(Configuration configuration) {
    for (GroupSpec group : configuration.groups()) {
      if (group.canHide() || group.required()) {
        group.hideWhen().keySet().forEach(fieldsOf(group.id())::set);
        configuration.inputsOf(group).forEach(input -> fieldsOf(input.group()).set(input.field()));
      }
    }
  }

  private BitSet fieldsOf(int group) {
    return deciding.computeIfAbsent(group, _ -> new BitSet());
  }

  boolean hasASay(int group) {
    return deciding.containsKey(group);
  }

  /** Whether two values or announcements of one group have the same say in whether it is served. */
  boolean agree(Change earlier, Change later) {
    BitSet fields = deciding.get(later.group());
    if (fields == null) {
      return true;
    }
    if (earlier.getClass() != later.getClass()) {
      return false;
    }
    if (earlier instanceof Change.Valued first && later instanceof Change.Valued next) {
      Fields.Slices before = first.fields().slices(fields.length());
      Fields.Slices after = next.fields().slices(fields.length());
      return fields.stream().allMatch(field -> before.isSame(field, after));
    }
    return true;
  }
}
