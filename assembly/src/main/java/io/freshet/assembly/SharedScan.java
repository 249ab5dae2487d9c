package io.freshet.assembly;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.freshet.runtime.Futures;
import io.freshet.runtime.Loop;
import io.freshet.runtime.NodeId;
import io.freshet.staging.wire.FetchRequest;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One scan of staging for all replicas of an index that is being built. It begins once they have
 * all asked, so its pages are new enough for each. It reads a few pages ahead, and keeps each until
 * every member has gone past it. A member that stands still is dropped, and then scans by itself.
 */
final class SharedScan {
  /** A replica first takes over the files of the index that serves, which grows with its items. */
  private static final Duration PATIENCE_FOR_A_FIRST_SCAN = Duration.ofSeconds(30);

  private static final Duration PATIENCE = Duration.ofSeconds(10);

  private final Loop loop;
  private final long mostBytes;
  private final Function<FetchRequest.Builder, CompletableFuture<@Nullable ScanPage>> reader;

  /** The request for the first page that has not been read; null after the last. */
  private FetchRequest.@Nullable Builder next;

  private final long after;

  /** By the id from which each starts, in their order. */
  private final SequencedMap<ByteString, ScanPage> pages = new LinkedHashMap<>();

  /** For each member, where the page starts that it has last asked for. */
  private final SortedMap<NodeId, ByteString> members = new TreeMap<>();

  private final SortedMap<NodeId, CompletableFuture<@Nullable ScanPage>> waiting = new TreeMap<>();
  private boolean hasBegun;
  private boolean isReading;

  /** After a failure it reads only when a member asks, which is after that member's pause. */
  private boolean hasFailed;

  private long patientUntilNanos;

  /**
   * @param first the request of its first member
   * @param reader gives null for a page that the index cannot take
   */
  SharedScan(
      Loop loop,
      long mostBytes,
      FetchRequest.Builder first,
      Function<FetchRequest.Builder, CompletableFuture<@Nullable ScanPage>> reader) {
    this.loop = loop;
    this.mostBytes = mostBytes;
    this.reader = reader;
    next = first.clone();
    after = first.getAfter();
    patientUntilNanos =
        loop.nanoTime() + (after == 0 ? PATIENCE_FOR_A_FIRST_SCAN : PATIENCE).toNanos();
  }

  long after() {
    return after;
  }

  boolean isOver() {
    return members.isEmpty();
  }

  /**
   * Null unless the replica is a member, or can become one. The page is null if it could not be
   * read, or is too old for the request.
   */
  @Nullable CompletableFuture<@Nullable ScanPage> ask(NodeId node, FetchRequest.Builder request) {
    ByteString from = request.getFrom();
    boolean joins = !hasBegun && from.isEmpty();
    boolean goesOn =
        members.containsKey(node)
            && (pages.containsKey(from) || (next != null && next.getFrom().equals(from)));
    if (request.getAfter() != after || !(joins || goesOn)) {
      members.remove(node);
      return null;
    }
    if (joins) {
      requireNonNull(next).setFence(Math.max(next.getFence(), request.getFence()));
    }
    members.put(node, from);
    CompletableFuture<@Nullable ScanPage> page = new CompletableFuture<>();
    waiting.put(node, page);
    long fence = request.getFence();
    return page.thenApply(read -> {
      boolean isTooOld = read != null && read.asOf() < fence;
      if (isTooOld || (read != null && read.next().isEmpty())) {
        members.remove(node);
      }
      return isTooOld ? null : read;
    });
  }

  /**
   * Call it after each request, and often.
   *
   * @param expected the live replicas that will need such a scan
   */
  void step(Set<NodeId> expected) {
    long now = loop.nanoTime();
    if (!hasBegun && (members.keySet().containsAll(expected) || now - patientUntilNanos >= 0)) {
      hasBegun = true;
      patientUntilNanos = now + PATIENCE.toNanos();
    }
    if (hasBegun
        && (isFull() || next == null)
        && !pages.isEmpty()
        && now - patientUntilNanos >= 0) {
      ByteString oldest = pages.firstEntry().getKey();
      members
          .entrySet()
          .removeIf(
              member -> member.getValue().equals(oldest) && !waiting.containsKey(member.getKey()));
    }
    while (!pages.isEmpty() && !members.containsValue(pages.firstEntry().getKey())) {
      pages.pollFirstEntry();
      patientUntilNanos = now + PATIENCE.toNanos();
    }
    for (Map.Entry<NodeId, ByteString> member : members.entrySet()) {
      ScanPage page = pages.get(member.getValue());
      if (page != null) {
        answer(member.getKey(), page);
      }
    }
    if (hasBegun
        && !isReading
        && next != null
        && !isFull()
        && (hasFailed ? !waiting.isEmpty() : !isOver())) {
      read(next);
    }
  }

  private boolean isFull() {
    return pages.size() > 1 && pages.values().stream().mapToLong(ScanPage::bytes).sum() > mostBytes;
  }

  private void read(FetchRequest.Builder request) {
    isReading = true;
    Futures.guard(
        loop,
        reader
            .apply(request.clone())
            .handle((page, _) -> {
              isReading = false;
              hasFailed = page == null;
              if (page == null) {
                List.copyOf(waiting.keySet()).forEach(node -> answer(node, null));
                return true;
              }
              pages.put(request.getFrom(), page);
              next =
                  page.next().isEmpty() ? null : request.setFrom(page.next()).setFence(page.asOf());
              step(Set.of());
              return true;
            }));
  }

  /** In a task of its own, since a member goes on to step its whole assembler. */
  private void answer(NodeId node, @Nullable ScanPage page) {
    CompletableFuture<@Nullable ScanPage> asked = waiting.remove(node);
    if (asked != null) {
      loop.execute(() -> asked.complete(page));
    }
  }
}
