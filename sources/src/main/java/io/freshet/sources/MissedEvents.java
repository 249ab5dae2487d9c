package io.freshet.sources;

import static java.util.Objects.requireNonNull;

import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.ItemId;
import io.freshet.model.Version;
import io.freshet.model.WriteResult;
import io.freshet.model.config.Configuration;
import io.freshet.sources.resolve.Lookup;
import io.freshet.staging.Origin;
import io.freshet.staging.Staging;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Finds the groups that a source holds in a newer version than staging has heard of. */
public final class MissedEvents {
  /** An event that is on its way gets this long to arrive, before it counts as missed. */
  private static final Duration GRACE = Duration.ofSeconds(5);

  /** A version that was never sent, and has now been announced. */
  public record Missed(String id, String group, String version) {}

  /**
   * @param compared how many groups of items the sources answered for
   * @param unchecked how many they did not answer for, or could not be announced
   */
  public record Result(int compared, int unchecked, List<Missed> missed) {}

  private MissedEvents() {}

  /** Blocks. A copy of a source that lags can hide a missed event, but cannot make one up. */
  static Result repair(
      Configuration configuration,
      Map<Integer, Lookup> lookups,
      Intake intake,
      List<Staging.Item> items)
      throws InterruptedException {
    List<CompletableFuture<Optional<Change.Announce>>> questions = new ArrayList<>();
    for (Staging.Item item : items) {
      if (!item.row().isDeleted()) {
        lookups.forEach((group, lookup) -> {
          // A linked group's lookup is about parents, not items.
          if (requireNonNull(configuration.group(group)).link() == null) {
            questions.add(ask(lookup, item.id(), item.row().cell(group)));
          }
        });
      }
    }
    List<Change.Announce> newer =
        questions.stream()
            .flatMap(question -> question.exceptionally(_ -> Optional.empty()).join().stream())
            .toList();
    int unchecked =
        (int) questions.stream().filter(CompletableFuture::isCompletedExceptionally).count();
    List<Missed> missed = new ArrayList<>();
    if (!newer.isEmpty()) {
      Thread.sleep(GRACE);
      List<WriteResult> results = intake.write(configuration, Origin.live("audit"), newer).join();
      for (int i = 0; i < newer.size(); i++) {
        Change.Announce one = newer.get(i);
        switch (results.get(i).outcome()) {
          case APPLIED ->
              missed.add(
                  new Missed(
                      one.id().toString(),
                      requireNonNull(configuration.group(one.group())).name(),
                      one.version().toString()));
          case DUPLICATE, SUPERSEDED, DELETED -> {}
          default -> unchecked++;
        }
      }
    }
    return new Result(questions.size() - unchecked, unchecked, missed);
  }

  private static CompletableFuture<Optional<Change.Announce>> ask(
      Lookup lookup, ItemId id, Cell cell) {
    Version known = cell.latest();
    return lookup
        .versionAtSource(id)
        .thenApply(held ->
            held.filter(version -> known == null || version.isAfter(known))
                .map(version -> new Change.Announce(id, cell.group(), version)));
  }
}
