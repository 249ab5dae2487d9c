package io.freshet.testbed.load;

import io.freshet.model.ItemId;
import io.freshet.testbed.load.Target.Lane;
import io.freshet.testbed.workload.ChangeStream;
import io.freshet.testbed.workload.Group;
import io.freshet.testbed.workload.Items;
import io.freshet.testbed.workload.Write;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Writes every group of one part's items. The ids are dealt into as many even ranges of hashes as
 * there are shards, and each range has requests of its own. So a request costs a few messages
 * however wide the cluster is, and a shard that pauses holds up no other. Only speed depends on the
 * ranges being the shards'. See journal/loading-a-fleet.md.
 */
final class InitialLoad {
  private static final int LEAST_ITEMS_A_BATCH = 100;
  private static final int MOST_ITEMS_A_BATCH = 500;

  /** So many keep a shard busy, and far more would overfill its gateways' memory. */
  private static final int OPEN_ITEMS_A_SHARD = 4000;

  private static final int LEAST_OPEN_BATCHES_A_NODE = 2;

  private final Plan plan;
  private final Sender sender;
  private final int itemsABatch;
  private final int openBatchesARange;

  /** For each of this part's items in turn. */
  private final char[] rangeOf;

  private final int[] sizes;

  InitialLoad(Plan plan, Sender sender) {
    this.plan = plan;
    this.sender = sender;
    int ranges = sender.target().shards();
    itemsABatch =
        Math.clamp(OPEN_ITEMS_A_SHARD / plan.parts(), LEAST_ITEMS_A_BATCH, MOST_ITEMS_A_BATCH);
    int leastOpen = LEAST_OPEN_BATCHES_A_NODE * sender.target().http().nodes() / plan.parts();
    openBatchesARange =
        Math.ceilDiv(Math.max(leastOpen, Math.ceilDiv(plan.connections(), 2)), ranges);
    rangeOf = new char[Math.ceilDiv(plan.items() - plan.part(), plan.parts())];
    IntStream.range(0, rangeOf.length)
        .parallel()
        .forEach(place -> {
          long hash = Integer.toUnsignedLong(ItemId.of(Items.id(itemAt(place))).hash());
          rangeOf[place] = (char) ((hash * ranges) >>> Integer.SIZE);
        });
    sizes = new int[ranges];
    for (char range : rangeOf) {
      sizes[range]++;
    }
  }

  private int itemAt(int place) {
    return plan.part() + place * plan.parts();
  }

  void run(Consumer<String> listener) {
    try (LoadProgress progress = new LoadProgress(sizes, listener);
        Tasks ranges = new Tasks()) {
      IntStream.range(0, sizes.length)
          .forEach(range -> ranges.start(() -> load(range, ranges, progress)));
    }
  }

  private void load(int range, Tasks all, LoadProgress progress) {
    try (Tasks requests = new Tasks(openBatchesARange)) {
      for (int left = sizes[range], place = 0; left > 0 && !all.hasFailed(); left -= itemsABatch) {
        int[] items = new int[Math.min(left, itemsABatch)];
        for (int found = 0; found < items.length; found++) {
          place = nextPlace(range, place);
          items[found] = itemAt(place++);
        }
        requests.start(() -> {
          sender.send(wholeRecords(items), Lane.INITIAL);
          progress.loaded(range, items.length);
        });
      }
    }
  }

  private int nextPlace(int range, int from) {
    int place = from;
    while (place < rangeOf.length && rangeOf[place] != range) {
      place++;
    }
    return place;
  }

  private static List<Write> wholeRecords(int[] items) {
    List<Write> writes = new ArrayList<>(items.length * Group.ALL.size());
    for (int item : items) {
      Group.ALL.forEach(group -> writes.add(Write.put(item, group, ChangeStream.FIRST_VERSION)));
    }
    return writes;
  }
}
