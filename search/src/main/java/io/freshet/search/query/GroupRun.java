package io.freshet.search.query;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.freshet.runtime.Futures;
import io.freshet.runtime.OverloadedException;
import io.freshet.runtime.memory.MemoryBudget;
import io.freshet.runtime.memory.MemoryBudget.Reservation;
import io.freshet.search.query.route.ReplicasBusyException;
import io.freshet.search.query.wire.Page;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * One attempt at the searches of one request, at one cut. All start together. One that finds no
 * room may have lost it to its siblings, so it runs again alone once they have ended. On the loop.
 */
final class GroupRun {
  /** Runs one search, in the memory that it is given. */
  interface Member extends Function<Reservation, CompletableFuture<Page>> {}

  private final List<Member> members;
  private final MemoryBudget budget;
  private final Reservation memory;
  private final ViewLeases.Lease lease;
  private final SortedMap<Integer, Page> pages = new TreeMap<>();
  private final CompletableFuture<List<Page>> result = new CompletableFuture<>();
  private long bytes;

  /**
   * @param memory the request's, which holds all the pages
   * @param lease keeps the cut's views for those that run again
   */
  GroupRun(List<Member> members, MemoryBudget budget, Reservation memory, ViewLeases.Lease lease) {
    this.members = members;
    this.budget = budget;
    this.memory = memory;
    this.lease = lease;
  }

  CompletableFuture<List<Page>> run() {
    List<CompletableFuture<Boolean>> tries = new ArrayList<>();
    for (int place = 0; place < members.size(); place++) {
      tries.add(tryBesideOthers(place));
    }
    Futures.forward(Futures.all(tries).thenCompose(_ -> runAloneFrom(0)), result);
    return result.whenComplete((_, _) -> lease.end());
  }

  private CompletableFuture<Boolean> tryBesideOthers(int place) {
    Reservation own = budget.open();
    return members
        .get(place)
        .apply(own)
        .whenComplete((_, _) -> own.close())
        .thenAccept(page -> keep(place, page))
        .handle((_, failure) -> {
          if (failure != null && lackedRoom(Futures.cause(failure))) {
            lease.renewInTime();
          } else if (failure != null) {
            result.completeExceptionally(failure);
          }
          return true;
        });
  }

  private static boolean lackedRoom(Throwable cause) {
    return cause instanceof ReplicasBusyException || cause instanceof OverloadedException;
  }

  private CompletableFuture<List<Page>> runAloneFrom(int place) {
    if (place == members.size() || result.isDone()) {
      return completedFuture(List.copyOf(pages.values()));
    }
    if (pages.containsKey(place)) {
      return runAloneFrom(place + 1);
    }
    return members
        .get(place)
        .apply(memory)
        .thenAccept(page -> keep(place, page))
        .thenCompose(_ -> runAloneFrom(place + 1));
  }

  private void keep(int place, Page page) {
    long total = bytes + page.getSerializedSize();
    if (total > PageFetch.MAX_PAGE_BYTES) {
      throw PageFetch.tooLarge();
    }
    memory.holdForReply(total);
    bytes = total;
    pages.put(place, page);
  }
}
