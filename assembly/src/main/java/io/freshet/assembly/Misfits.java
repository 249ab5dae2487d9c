package io.freshet.assembly;

import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Row;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.config.Names;
import io.freshet.model.json.Conversions;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** Collects examples of the stored values that a configuration's types cannot hold. */
final class Misfits {
  private static final int MAX_EXAMPLES = 5;

  private final Configuration present;
  private final List<GroupSpec> reshaped;
  private final List<String> examples = new ArrayList<>();

  Misfits(Configuration present, Configuration target) {
    this.present = present;
    reshaped = target.groups().stream().filter(target::isReshaped).toList();
  }

  /** Looks at the values that the row carries. */
  void check(ItemId id, Row row) {
    for (GroupSpec group : reshaped) {
      Fields value = row.cell(group.id()).fields();
      GroupSpec was = present.group(group.id());
      String misfit = value == null ? null : Conversions.misfit(was, group, value);
      if (misfit == null && value != null && was != null && present.isRetyped(was)) {
        misfit = Conversions.detour(was, group, value);
      }
      if (misfit != null && examples.size() < MAX_EXAMPLES) {
        examples.add("in item " + Names.quote(id.toString()) + ", " + misfit);
      }
    }
  }

  List<String> examples() {
    return examples;
  }

  static String describe(List<String> examples) {
    return examples.stream()
        .limit(MAX_EXAMPLES)
        .collect(
            Collectors.joining(
                "; ", "stored values do not fit the new configuration: ", ". Correct them first"));
  }
}
