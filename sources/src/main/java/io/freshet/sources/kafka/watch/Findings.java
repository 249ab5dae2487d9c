package io.freshet.sources.kafka.watch;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.hash.Hashing;
import io.freshet.model.Doubt;
import io.freshet.model.Gap;
import io.freshet.model.Proof;
import io.freshet.sources.capture.Objection;
import io.freshet.sources.compare.Comparisons;
import io.freshet.sources.kafka.settings.KafkaSettings;
import io.freshet.sources.kafka.snapshot.SnapshotLog;
import io.freshet.sources.stream.Source.Problem;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Stored;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Acts on what a look at a running source's connectors, or at its database, has found. What loses
 * changes is a gap. Anything else is a problem in status, and is left to the comparison.
 */
public record Findings(KafkaSettings source, Context context, Origin origin) {
  /** Either may be away while the other answers, so each has its own gap. */
  enum Origin {
    CONNECTORS(""),
    DATABASE("/database");

    /** It ends stored keys and the causes of gaps, so it never changes. */
    private final String suffix;

    Origin(String suffix) {
      this.suffix = suffix;
    }

    static Origin of(String cause) {
      return cause.endsWith(DATABASE.suffix) ? DATABASE : CONNECTORS;
    }
  }

  /**
   * Says whether changes are being lost.
   *
   * @param lossyAt the time of the last look, if that found them to be; else 0
   */
  boolean review(List<Objection> objections, long lossyAt, Activity activity)
      throws InterruptedException {
    Optional<Gap> found = unvouched(objections).map(this::gapOf);
    if (found.isPresent()) {
      context.gaps().add(found.get());
    } else {
      endLosses(lossyAt == 0 ? System.currentTimeMillis() : lossyAt);
    }
    // Until an upgrade is finished, a source can have neither a login nor a waiver.
    if (context.isSince07()) {
      show(objections, activity);
      compareIfChanged(objections);
    }
    return found.isPresent();
  }

  /** Lets status show all but the losses, which have a gap. */
  void show(List<Objection> objections, Activity activity) {
    activity.found(
        origin.name(),
        source.upstream.unwaived(objections).stream()
            .filter(each -> !each.isLoss())
            .map(each -> each.asProblem().toString())
            .toList());
  }

  private void endLosses(long lossyUntil) throws InterruptedException {
    List<Gap> open =
        context.gaps().of(source.name, Doubt.LOSSY_SETTINGS).stream()
            .filter(gap -> Origin.of(gap.cause()) == origin)
            .toList();
    if (open.isEmpty()) {
      return;
    }
    Gap left =
        Gap.of(
                Doubt.LOST_BY_SETTINGS,
                source.name,
                source.group.id(),
                origin.suffix,
                "Debezium's former settings may have lost changes. Have it take a snapshot or, if they lost none, run `freshet sources resume %s`"
                    .formatted(source.name))
            .datedAt(lossyUntil);
    context
        .gaps()
        .replace(Proof.CLEAN_SCAN, open, left.withAccepted(open.stream().allMatch(Gap::accepted)));
    // A snapshot may have been swept before this look.
    context
        .gaps()
        .end(
            Proof.RELOAD,
            left.group(),
            new SnapshotLog(source, context, () -> {}).mendedAmong(List.of(left)));
  }

  /** Once when something unlisted comes, and once when it has gone. */
  private void compareIfChanged(List<Objection> objections) throws InterruptedException {
    List<Objection> unlisted =
        objections.stream().filter(each -> each.kind() == Objection.Kind.UNLISTED).toList();
    String now = unlisted.isEmpty() ? "" : fingerprint(unlisted.toString());
    Stored<String> compared =
        new Stored<>(
            context.metadata(), "sources/unlisted/" + source.name + origin.suffix, String.class);
    if (source.upstream.login() != null
        && !now.equals(Objects.requireNonNullElse(compared.get(), ""))) {
      Comparisons.callFor(context, source.name);
      compared.update(_ -> now);
    }
  }

  /** The losses as one, unless there are none or an operator has vouched for just these. */
  Optional<Problem> unvouched(List<Objection> objections) throws InterruptedException {
    Optional<Problem> loss = Objection.lossAmong(objections);
    String vouched = loss.isEmpty() ? null : vouched(context, source.name).get();
    return loss.filter(problem -> causesIn(vouched).noneMatch(gapOf(problem).cause()::equals));
  }

  Gap gapOf(Problem loss) {
    return Gap.of(
        Doubt.LOSSY_SETTINGS,
        source.name,
        source.group.id(),
        fingerprint(loss.toString()) + origin.suffix,
        "%s. If that is deliberate, run `freshet sources resume %s`".formatted(loss, source.name));
  }

  private static String fingerprint(String text) {
    return Hashing.farmHashFingerprint64().hashString(text, UTF_8).toString();
  }

  /** Takes an operator's word that what this gap names is deliberate. */
  void vouch(Gap gap) throws InterruptedException {
    vouched(context, source.name)
        .update(causes ->
            Stream.concat(
                    causesIn(causes).filter(each -> Origin.of(each) != Origin.of(gap.cause())),
                    Stream.of(gap.cause()))
                .collect(Collectors.joining(" ")));
  }

  private static Stream<String> causesIn(@Nullable String vouched) {
    return vouched == null ? Stream.empty() : Splitter.on(' ').splitToStream(vouched);
  }

  /** The causes of the gaps that are deliberate, one for each origin at most, between spaces. */
  public static Stored<String> vouched(Context context, String source) {
    return new Stored<>(context.metadata(), "sources/vouched-settings/" + source, String.class);
  }
}
