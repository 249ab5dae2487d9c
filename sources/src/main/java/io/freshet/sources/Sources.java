package io.freshet.sources;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.base.Ticker;
import com.google.protobuf.ByteString;
import io.freshet.control.ClusterMap;
import io.freshet.control.ClusterView;
import io.freshet.control.CollectionId;
import io.freshet.control.IdlePolls;
import io.freshet.control.Metadata;
import io.freshet.model.Cell;
import io.freshet.model.Change;
import io.freshet.model.FirstReadGaps;
import io.freshet.model.Gap;
import io.freshet.model.InvalidInputException;
import io.freshet.model.ItemId;
import io.freshet.model.Proof;
import io.freshet.model.Row;
import io.freshet.model.WriteResult;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.FieldRef;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.config.Plan;
import io.freshet.model.config.ZonedBounds;
import io.freshet.runtime.Environment;
import io.freshet.runtime.NodeId;
import io.freshet.runtime.UnavailableException;
import io.freshet.sources.audit.AuditStatus;
import io.freshet.sources.audit.SourceAudits;
import io.freshet.sources.kafka.sweep.Doubts;
import io.freshet.sources.postgres.slot.LeftSlots;
import io.freshet.sources.postgres.spelling.FilterSpelling;
import io.freshet.sources.postgres.spelling.FoldedFields;
import io.freshet.sources.reload.ImportSweep;
import io.freshet.sources.reload.Sweep;
import io.freshet.sources.resolve.Lookup;
import io.freshet.sources.resolve.LookupSettings;
import io.freshet.sources.resolve.NextValues;
import io.freshet.sources.resolve.UnaskedItems;
import io.freshet.sources.rows.GroupWriters;
import io.freshet.sources.stream.DeadLetters;
import io.freshet.sources.stream.ImportedRow;
import io.freshet.sources.stream.LetterPass;
import io.freshet.sources.stream.Source;
import io.freshet.sources.stream.Source.Problem;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Context;
import io.freshet.sources.support.Errands;
import io.freshet.sources.support.FirstReads;
import io.freshet.sources.support.NewReads;
import io.freshet.sources.support.Secrets;
import io.freshet.sources.support.SourceGaps;
import io.freshet.sources.support.Target;
import io.freshet.sources.support.Task;
import io.freshet.staging.Origin;
import io.freshet.staging.Staging;
import io.freshet.staging.rules.Hiding;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/**
 * A node's connectors, lookups and derivations. Every node has one, and it runs what the cluster
 * map gives that node. Any thread may call. Futures fail with {@link InvalidInputException} for an
 * unknown source or letter, and with {@link UnavailableException}.
 */
public final class Sources implements AutoCloseable {
  private static final int MAX_LISTED = 1000;
  private static final Duration IDLE_REFRESH = Duration.ofSeconds(10);

  private final Environment environment;
  private final Staging staging;
  private final Metadata metadata;
  private final ClusterView view;
  private final Intake intake;
  private final Reports reports;
  private final Errands errands;
  private final Semaphore mapChanges = new Semaphore(0);
  private volatile @Nullable Deployment deployment;
  private final FoldedFields foldedFields;
  private volatile @Nullable Task supervisor;

  public Sources(Environment environment, Staging staging, Metadata metadata, ClusterView view) {
    this.environment = environment;
    this.staging = staging;
    this.metadata = metadata;
    this.view = view;
    foldedFields = new FoldedFields(metadata, Ticker.systemTicker());
    intake = new Intake(environment, staging, view, this::lookupsOf);
    reports = new Reports(environment.rpc());
    errands = new Errands(environment.rpc(), this::readyNodes);
  }

  /**
   * Checks a configuration's {@code sources}, {@code lookup} and {@code derive} blocks. It reads no
   * secret, and contacts nothing.
   *
   * @throws InvalidInputException naming the cause and the place
   */
  public static void validate(Configuration configuration) {
    var _ = new Blocks(configuration);
  }

  /** Fails if a change brings a setting that would give wrong answers. It may contact servers. */
  public static CompletableFuture<Void> admit(@Nullable Configuration present, Configuration next) {
    Map<String, JsonNode> earlier = present == null ? Map.of() : present.sources();
    return CompletableFuture.runAsync(
        () -> {
          new Blocks(next)
              .sources.forEach((name, source) -> {
                source.requireSoundAfter(earlier.getOrDefault(name, MissingNode.getInstance()));
                source.requireSoundBeside(present);
              });
          GroupWriters.requireNoNewFault(present, next, /* isSince07= */ false);
        },
        Thread::startVirtualThread);
  }

  /** Fails if a change brings a source that is not known to be right. It may contact servers. */
  public static CompletableFuture<Void> requireChecked(
      @Nullable Configuration present, Configuration next) {
    return CompletableFuture.runAsync(
        () -> {
          GroupWriters.requireNoNewFault(present, next, /* isSince07= */ true);
          Map<String, Source> earlier = present == null ? Map.of() : new Blocks(present).sources;
          new Blocks(next)
              .sources.forEach(
                  (name, source) -> source.requireCheckedAfter(earlier.get(name), true));
        },
        Thread::startVirtualThread);
  }

  /**
   * Fails if a change brings a bound of {@code serve} that lacks a zone. It may contact servers.
   */
  public static CompletableFuture<Void> requireZones(
      @Nullable Configuration present, Configuration next) {
    Configuration noted = ZonedBounds.notedIn(next, present).indexes().getLast();
    List<FieldRef> bounds =
        ZonedBounds.needingZones(noted).stream()
            .filter(bound -> present == null || !ZonedBounds.needingZones(present).contains(bound))
            .toList();
    return CompletableFuture.runAsync(
        () -> new Blocks(noted).sources.values().forEach(source -> source.requireZonesFor(bounds)),
        Thread::startVirtualThread);
  }

  public NewReads newReadsOf(Plan plan) {
    ClusterMap map = requireNonNull(view.map());
    return new NewReads(contextOf(map, plan.target()), map, plan);
  }

  /**
   * Why a configuration cannot be a cluster's first.
   *
   * @param mayAsk whether servers may be contacted
   */
  public static Optional<InvalidInputException> refusalAsFirst(
      Configuration first, boolean mayAsk) {
    try {
      Collection<Source> all = new Blocks(first).sources.values();
      all.forEach(source -> source.requireDecidable(mayAsk));
      all.forEach(source -> source.requireCheckedAfter(null, mayAsk));
      GroupWriters.requireNoNewFault(null, first, /* isSince07= */ true);
      return Optional.empty();
    } catch (InvalidInputException refusal) {
      return Optional.of(refusal);
    }
  }

  /** Contacts each source's server from here, and says what would keep it from working. */
  public static List<Finding> check(Configuration configuration) {
    return check(configuration, "");
  }

  /**
   * The same for a collection other than {@code default}, whose id is not known before it is made.
   */
  public static List<Finding> checkForAnotherCollection(Configuration configuration) {
    return check(configuration, new CollectionId(1, "").idIn("")).stream()
        .map(found ->
            found.fix().contains("CREATE PUBLICATION")
                    && !configuration
                        .sources()
                        .getOrDefault(found.source(), MissingNode.getInstance())
                        .has("publication")
                ? new Finding(
                    found.source(),
                    found.problem(),
                    found.fix() + " Then name it in the source's `publication`.")
                : found)
        .toList();
  }

  private static List<Finding> check(Configuration configuration, String collectionId) {
    List<Finding> findings = new ArrayList<>();
    Set<String> planned = new HashSet<>();
    Secrets secrets = new Secrets();
    BiConsumer<String, List<Problem>> report =
        (name, problems) ->
            problems.forEach(problem ->
                findings.add(new Finding(name, secrets.redact(problem.what()), problem.fix())));
    Blocks blocks = new Blocks(configuration, () -> true, collectionId);
    blocks.sources.forEach((name, source) -> report.accept(name, source.check(secrets, planned)));
    for (GroupSpec group : configuration.groups()) {
      LookupSettings lookup = blocks.lookups.get(group.id());
      if (lookup != null) {
        report.accept(group.name(), lookup.check(secrets));
      }
    }
    return findings;
  }

  /**
   * What {@link #check} cannot see under this configuration.
   *
   * @param isWaived whether to give the sources that say so themselves, or the others
   */
  public static List<Finding> unchecked(Configuration configuration, boolean isWaived) {
    List<Finding> findings = new ArrayList<>();
    new Blocks(configuration)
        .sources.forEach((name, source) ->
            source
                .unchecked()
                .filter(_ -> source.isWaived() == isWaived)
                .ifPresent(it -> findings.add(new Finding(name, it.what(), it.fix()))));
    return findings;
  }

  public void start() {
    environment
        .loop()
        .execute(() -> {
          intake.listen();
          reports.serve(() -> deployment);
          errands.serve(this::runErrand);
          view.watch(_ -> mapChanges.release());
          IdlePolls.repeat(environment.loop(), view, IDLE_REFRESH, this::refreshFoldedFields);
        });
    Activity activity = new Activity("sources", "supervisor", environment.meters());
    supervisor = Task.light("sources", activity, this::supervise);
  }

  /**
   * Writes as {@link Staging#write} does, but gives each announcement one quick lookup first, and
   * wakes the resolvers for the debts that the changes make.
   */
  public CompletableFuture<List<WriteResult>> write(
      Configuration configuration, Origin origin, List<? extends Change> changes) {
    ClusterMap map = view.map();
    List<GroupSpec> unasked = map == null ? List.of() : UnaskedItems.groupsIn(map, configuration);
    return map == null || unasked.isEmpty()
        ? intake.write(configuration, origin, changes)
        : new UnaskedItems(
                contextOf(map, configuration).with(intake), unasked, lookupsOf(configuration))
            .write(origin, changes);
  }

  /** Gives a search back, with the values in its filter spelled as their sources stage them. */
  public CompletableFuture<JsonNode> spellFilter(JsonNode search) {
    Configuration configuration = configuration();
    return configuration != null && FilterSpelling.mayHaveFilters(search)
        ? spell(configuration, spelling -> spelling.ofSearch(search))
        : completedFuture(search);
  }

  /** As {@link FoldedFields#spell}. */
  public <T> CompletableFuture<T> spell(
      Configuration configuration, Function<FilterSpelling, T> use) {
    return foldedFields.spell(configuration, use);
  }

  /** So that an outage of the control group finds an idle gateway with a recent copy. */
  private void refreshFoldedFields() {
    Configuration configuration = configuration();
    if (configuration != null) {
      var _ = foldedFields.refresh(configuration);
    }
  }

  private @Nullable Configuration configuration() {
    ClusterMap map = view.map();
    return map == null ? null : map.configuration();
  }

  /** Every connector, lookup and derivation of the cluster. */
  public CompletableFuture<List<SourceStatus>> status() {
    ClusterMap map = view.map();
    Deployment current = deployment;
    return map == null || current == null
        ? completedFuture(List.of())
        : inBackground(() -> reports.gather(map, current));
  }

  /** What runs on this node, without its dead letters. It does not block. */
  public List<SourceStatus> onThisNode() {
    Deployment current = deployment;
    return current == null ? List.of() : reports.own(current);
  }

  /** By name, what each connector is doing that has yet to reach the end of its log. */
  public CompletableFuture<Map<String, String>> catchingUp(
      ClusterMap map, Configuration configuration) {
    return inBackground(() -> reports.catchingUp(map, configuration));
  }

  /** Why the next models of a configuration cannot serve yet, as {@link NextValues} tells. */
  public CompletableFuture<Optional<String>> missingNextValues(
      Configuration configuration, boolean mayBePending) {
    return inBackground(() -> {
      Context context = deployed().context;
      if (context.configuration().version() != configuration.version()) {
        throw new UnavailableException("this node's sources are changing their configuration");
      }
      for (GroupSpec next : configuration.nextModels()) {
        Optional<String> missing = new NextValues(context, next).missing(mayBePending);
        if (missing.isPresent()) {
          return missing;
        }
      }
      return Optional.empty();
    });
  }

  /** Compares one page of staging with its source, and repairs it. The first has no cursor. */
  public CompletableFuture<SourceAudits.Answer> audit(@Nullable String cursor) {
    return inBackground(() -> deployed().audits.page(cursor));
  }

  public CompletableFuture<ImportSweep.Page> sweep(
      ImportSweep sweep, Sweep.Cursor cursor, Sweep.Scope scope) {
    Activity activity = new Activity(sweep.group().name(), "sweep", environment.meters());
    return inBackground(() -> sweep.page(deployed().context, activity, cursor, scope));
  }

  /** Completes once these rows of a complete import, which tombstones have refused, are safe. */
  public CompletableFuture<Boolean> keepRefused(List<Change.Valued> rows) {
    return rows.isEmpty()
        ? completedFuture(true)
        : inBackground(() -> {
          Context context = deployed().context;
          Configuration configuration = context.configuration();
          List<String> owners =
              configuration.sourcesOf(requireNonNull(configuration.group(configuration.owner())));
          for (Gap gap : context.gaps().ofGroup(configuration.owner())) {
            if (gap.kind().isEndedBy(Proof.RELOAD) && owners.contains(gap.source())) {
              ImportedRow.keep(context, activityOf(gap.source()), rows);
              break;
            }
          }
          return true;
        });
  }

  /**
   * The ids of those rows whose groups keep their items hidden now, and which their fences may not
   * reveal. Only a database's log shows that a takedown was repeated. Before an upgrade's finish
   * that changed its cell, and not its value's date.
   *
   * @param withGaps the groups that may have lost a pardon
   */
  public CompletableFuture<Set<ItemId>> hiddenAmong(
      Configuration configuration, List<Change.Found> rows, Set<Integer> withGaps) {
    return rows.isEmpty()
        ? completedFuture(Set.of())
        : inBackground(() -> {
          Context context = deployed().context;
          Map<Target, Row> stored =
              Target.read(
                  context,
                  rows.stream().map(Target::of).toList(),
                  cell -> Sweep.withJudgedFieldsOnly(configuration, cell));
          Set<ItemId> hidden = new HashSet<>();
          for (Change.Found found : rows) {
            Row row = requireNonNull(stored.get(Target.of(found)));
            Cell cell = row.cell(found.group());
            boolean mayLackPardon =
                withGaps.contains(found.group())
                    && cell.marks().lineage().isLogged()
                    && cell.changedAt() <= found.readAfter();
            if (!mayLackPardon
                && Hiding.keepsHidden(
                    configuration,
                    row,
                    requireNonNull(configuration.group(found.group())),
                    context.clock().wallMillis())) {
              hidden.add(found.id());
            }
          }
          return hidden;
        });
  }

  /** How far each group's background audit has come. */
  public CompletableFuture<List<AuditStatus>> audits() {
    Deployment current = deployment;
    return current == null ? completedFuture(List.of()) : inBackground(current.audits::status);
  }

  /** By name, as of when staging holds all of each source whose connector runs here. */
  public Map<String, Long> wholeAsOfNanos() {
    Deployment current = deployment;
    return current == null ? Map.of() : current.wholeAsOfNanos();
  }

  /** Serves viewers in spite of a source's gaps, and gives their number. */
  public CompletableFuture<Integer> acceptGaps(String source) {
    return inBackground(() -> {
      Deployment current = deployed();
      SourceGaps gaps = current.context.gaps();
      List<Gap> open = current.context.gapsInForce(source);
      if (open.isEmpty()) {
        var _ = current.blocks.source(source);
      }
      Configuration configuration = current.context.configuration();
      List<Gap> orphans =
          open.stream()
              .filter(gap ->
                  !configuration
                      .sourcesOf(requireNonNull(configuration.group(gap.group())))
                      .contains(source))
              .toList();
      gaps.accept(open);
      new FirstReads(current.context).say(FirstReads.Word.GO_ON, open);
      // No reload comes from a source that has ceased to fill the group.
      for (Gap gap : orphans) {
        gaps.end(Proof.GIVEN_UP, gap.group(), List.of(gap));
      }
      return open.size();
    });
  }

  /** Why finishing the upgrade would close searches, as {@link NewDefaults} tells. */
  public CompletableFuture<List<String>> obstaclesToNewDefaults() {
    return inBackground(() -> {
      Configuration configuration = requireNonNull(view.map()).configuration();
      if (configuration == null) {
        return List.of();
      }
      Deployment current = deployed();
      if (current.context.configuration().version() != configuration.version()) {
        throw new UnavailableException("this node's sources are changing their configuration");
      }
      return NewDefaults.obstacles(current.context, current.blocks);
    });
  }

  /** Lets a paused source go on, as its status describes. */
  public CompletableFuture<Void> resume(String source) {
    return inBackground(
            () -> {
              Deployment current = deployed();
              if (!LeftSlots.giveUp(current.context, source)
                  && !current.context.gaps().endRecoveryOf(source)) {
                current.blocks.source(source).resume(current.context);
              }
              return source;
            })
        .thenAccept(_ -> {});
  }

  /** Up to {@code limit} dead letters, at most 1,000, whose positions are above {@code after}. */
  public CompletableFuture<List<DeadLetter>> deadLetters(String source, String after, int limit) {
    return inBackground(() ->
        new DeadLetters(deployed().context, activityOf(source))
            .list(after, Math.clamp(limit, 1, MAX_LISTED)).stream()
                .map(letter ->
                    new DeadLetter(
                        source,
                        letter.position(),
                        letter.item(),
                        letter.reason(),
                        letter.event(),
                        Instant.ofEpochMilli(letter.atMillis())))
                .toList());
  }

  /** Tries dead letters again under the present configuration. */
  public CompletableFuture<DeadLetter.Replay> replay(String source, DeadLetter.Selection which) {
    return replay(source, which, false);
  }

  /**
   * @param asNew whether the rows that were refused as deleted become new items
   */
  public CompletableFuture<DeadLetter.Replay> replay(
      String source, DeadLetter.Selection which, boolean asNew) {
    return inBackground(() -> settle(source, deployed().blocks.source(source), which, asNew))
        .thenApply(tally -> new DeadLetter.Replay(tally.removed(), tally.left(), tally.next()));
  }

  /** Removes dead letters. A version that an event named stays owed. */
  public CompletableFuture<DeadLetter.Discard> discard(String source, DeadLetter.Selection which) {
    return inBackground(() -> settle(source, null, which, false))
        .thenApply(tally -> new DeadLetter.Discard(tally.removed(), tally.next()));
  }

  private LetterPass.Tally settle(
      String source, @Nullable Source reader, DeadLetter.Selection which, boolean asNew)
      throws InterruptedException {
    Context context =
        deployed().blocks.source(source).viewOf(deployed().context, activityOf(source));
    LetterPass pass =
        new LetterPass(
            context,
            activityOf(source),
            reader,
            asNew,
            letters -> Doubts.approvedAmong(context, source, letters));
    return which.position() != null
        ? pass.one(which.position())
        : pass.after(new LetterPass.Range(which.after(), which.limit(), which::cameBefore));
  }

  public SourceBackups backups() {
    return new SourceBackups(deployed().context);
  }

  private void supervise() throws InterruptedException {
    while (true) {
      ClusterMap map = view.map();
      if (map != null && map.configuration() != null) {
        if (FirstReadGaps.areOfFounding(map.gaps())) {
          new SourceGaps(metadata).beginWith(map.gaps());
        }
        deploy(map, map.configuration()).assign(Assignment.of(map, environment.self()));
      }
      mapChanges.acquire();
      mapChanges.drainPermits();
    }
  }

  private Deployment deploy(ClusterMap map, Configuration configuration) {
    Deployment current = deployment;
    Deployment alike =
        current != null && current.context.configuration().version() == configuration.version()
            ? current
            : null;
    if (alike != null && alike.shards == map.shards().size()) {
      return alike;
    }
    Context context = contextOf(map, configuration);
    var _ = foldedFields.refresh(configuration);
    Deployment next = new Deployment(environment, context, errands, map.shards().size(), alike);
    if (current != null) {
      next.blocks.succeed(current.blocks);
    }
    deployment = next;
    if (current != null) {
      current.close();
    }
    return next;
  }

  private Context contextOf(ClusterMap map, Configuration configuration) {
    return new Context(
        configuration,
        map.clusterId(),
        () -> requireNonNull(view.map()).shards().size(),
        staging,
        metadata,
        this::write,
        intake.wakeUps,
        () -> environment.disk().folder("scratch"),
        environment.level()::current);
  }

  private List<NodeId> readyNodes() {
    ClusterMap map = requireNonNull(view.map());
    return Assignment.sourceNodes(map).stream().filter(map::isReady).toList();
  }

  private Object runErrand(
      String source, long configuration, ByteString order, Errands.Sender sender) {
    Deployment current = deployed();
    if (current.context.configuration().version() != configuration) {
      throw new UnavailableException("this node has another configuration");
    }
    return current.runErrand(source, order, sender);
  }

  private Map<Integer, Lookup> lookupsOf(Configuration configuration) {
    Deployment current = deployment;
    return current != null && current.context.configuration().version() == configuration.version()
        ? current.lookups
        : Map.of();
  }

  private Deployment deployed() {
    Deployment current = deployment;
    if (current == null) {
      throw new UnavailableException("this node has no configuration yet");
    }
    return current;
  }

  private Activity activityOf(String source) {
    return new Activity(source, deployed().blocks.source(source).kind(), environment.meters());
  }

  /** Runs work that blocks. */
  public static <T> CompletableFuture<T> inBackground(Callable<T> work) {
    return Task.inBackground(work);
  }

  @Override
  public void close() {
    Task running = supervisor;
    if (running != null) {
      running.close();
    }
    Deployment current = deployment;
    if (current != null) {
      current.close();
    }
  }
}
