package io.freshet.testbed.faults.check;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.freshet.testbed.faults.history.Event;
import io.freshet.testbed.faults.history.Item;

/** An item that does not change is on exactly one page. */
final class PagingCheck {
  private PagingCheck() {}

  static void check(Event.Walk walk, Findings findings) {
    Multiset<Item> seen = HashMultiset.create(walk.seen());
    walk.unchanged().stream()
        .filter(item -> seen.count(item) != 1)
        .forEach(item ->
            findings.add(
                Findings.Promise.PAGING,
                "%s came %d times in the pages of %s (%s to %s)"
                    .formatted(
                        item,
                        seen.count(item),
                        walk.search(),
                        Event.seconds(walk.start()),
                        Event.seconds(walk.end()))));
  }
}
