package io.freshet.sources.resolve;

import static java.util.Objects.requireNonNull;

import io.freshet.model.Cell;
import io.freshet.model.Fields;
import io.freshet.model.ItemId;
import io.freshet.model.Notice;
import io.freshet.model.Row;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.DerivationInputs;
import io.freshet.model.config.GroupSpec;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Task;
import io.freshet.staging.Staging;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A group's newest live debts in a shard, found by its notices. Whatever this misses or forgets is
 * left to the sweep through all debts. One thread uses it at a time.
 */
final class RecentDebts implements Resolver.Debts {
  private static final int MAX_KEPT = 4000;
  private static final int MAX_KEPT_BYTES = 4 << 20;
  private static final int BYTES_AT_ONCE = 1 << 20;
  private static final int MAX_NOTICES = 10_000;
  private static final int ROWS_AT_ONCE = 1000;

  private final Context context;
  private final int shard;
  private final int group;
  private final LinkedHashMap<ItemId, Staging.Debt> byAge = new LinkedHashMap<>();
  private final GroupSpec.@Nullable Derivation derivation;
  private long keptBytes;
  private long seen;

  RecentDebts(Context context, Resolver.Scope scope) throws InterruptedException {
    this.context = context;
    shard = scope.shard();
    group = scope.group();
    derivation = requireNonNull(context.configuration().group(group)).derive();
    seen = head();
  }

  @Override
  public List<Staging.Debt> page(@Nullable ItemId after, int limit) throws InterruptedException {
    if (after == null) {
      follow();
    }
    return byAge.values().stream()
        .filter(debt -> after == null || debt.id().compareTo(after) > 0)
        .sorted(Comparator.comparing(Staging.Debt::id))
        .limit(limit)
        .toList();
  }

  private void follow() throws InterruptedException {
    List<Notice> notices =
        Task.await(context.staging().notices(shard, seen, MAX_NOTICES)).orElse(null);
    if (notices == null) {
      byAge.clear();
      keptBytes = 0;
      seen = head();
      return;
    }
    Set<ItemId> changed = new LinkedHashSet<>();
    long reached = seen;
    for (Notice notice : notices) {
      if (changed.size() == ROWS_AT_ONCE) {
        break;
      }
      // A delete ends a debt too, and its notice names the owner group.
      // A derived group becomes owed under the notice of its inputs.
      if ((derivation == null
              ? notice.group() == group
              : derivation.from().stream().anyMatch(input -> input.group() == notice.group()))
          || byAge.containsKey(notice.id())) {
        changed.add(notice.id());
      }
      reached = notice.sequence();
    }
    for (List<ItemId> left = List.copyOf(changed); !left.isEmpty(); ) {
      List<Staging.Item> items =
          Task.await(context.staging().firstRows(shard, left, BYTES_AT_ONCE));
      items.forEach(item -> note(item.id(), item.row()));
      left = left.subList(items.size(), left.size());
    }
    seen = reached;
  }

  private Fields inputFrom(Cell input) {
    Configuration configuration = context.configuration();
    return configuration.inputFor(
        requireNonNull(configuration.group(group)), input, input.valueOrEmpty(_ -> Fields.EMPTY));
  }

  private void note(ItemId id, Row row) {
    Cell cell = row.cell(group);
    forget(id);
    if (cell.owed() != null && (derivation == null || !cell.bulk())) {
      Fields inputs =
          derivation == null
              ? null
              : new DerivationInputs(context.configuration(), derivation)
                  .pack(input -> inputFrom(row.cell(input)));
      Staging.Debt debt = Staging.Debt.of(id, cell, inputs);
      byAge.put(id, debt);
      keptBytes += InputRoom.bytesOf(debt);
      while (byAge.size() > MAX_KEPT || keptBytes > MAX_KEPT_BYTES) {
        forget(byAge.firstEntry().getKey());
      }
    }
  }

  private void forget(ItemId id) {
    Staging.Debt debt = byAge.remove(id);
    keptBytes -= debt == null ? 0 : InputRoom.bytesOf(debt);
  }

  private long head() throws InterruptedException {
    return Task.await(context.staging().status(shard)).head();
  }
}
