package io.freshet.search.query.execute.segments;

import com.google.common.collect.ImmutableMap;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.FieldRef;
import io.freshet.search.index.FirstPasses;
import io.freshet.search.query.wire.DependentGroup;
import io.freshet.search.query.wire.Search;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** {@link FirstPasses} on the wire. A gateway sends them, since its cut may be older than they. */
public final class Dependents {
  private Dependents() {}

  public static Search namedIn(Search search, @Nullable Configuration configuration) {
    if (configuration == null || configuration.dependents().isEmpty()) {
      return search;
    }
    Search.Builder named = search.toBuilder();
    FirstPasses.of(configuration)
        .groups()
        .forEach((id, group) -> {
          DependentGroup.Builder one =
              named.addDependentsBuilder().setGroup(id).setIsLinked(group.isLinked());
          for (FieldRef input : group.inputs()) {
            one.addInputsBuilder().setGroup(input.group()).setField(input.field());
          }
        });
    return named.build();
  }

  public static FirstPasses decode(List<DependentGroup> sent) {
    ImmutableMap.Builder<Integer, FirstPasses.Dependent> groups = ImmutableMap.builder();
    for (DependentGroup group : sent) {
      List<FieldRef> inputs = group.getInputsList().stream().map(Segment::ref).toList();
      groups.put(group.getGroup(), new FirstPasses.Dependent(inputs, group.getIsLinked()));
    }
    return new FirstPasses(groups.buildOrThrow());
  }
}
