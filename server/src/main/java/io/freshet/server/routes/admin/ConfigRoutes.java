package io.freshet.server.routes.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.base.Utf8;
import io.freshet.assembly.Rebuilds;
import io.freshet.assembly.Reveals;
import io.freshet.assembly.StoredReason;
import io.freshet.control.ClusterMap;
import io.freshet.model.InvalidInputException;
import io.freshet.model.config.Configuration;
import io.freshet.model.config.FieldRef;
import io.freshet.model.config.FieldSpec;
import io.freshet.model.config.GroupSpec;
import io.freshet.model.config.Plan;
import io.freshet.model.config.Transition;
import io.freshet.runtime.Futures;
import io.freshet.server.http.Call;
import io.freshet.server.http.ErrorCode;
import io.freshet.server.http.Refusal;
import io.freshet.server.http.Reply;
import io.freshet.server.http.Route;
import io.freshet.server.jobs.TimeLeft;
import io.freshet.server.routes.Backend;
import io.freshet.server.security.Keys;
import io.freshet.server.security.Permission;
import io.freshet.sources.Sources;
import io.freshet.staging.Staging;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/** Reading and changing the configuration. */
public final class ConfigRoutes {
  private static final Duration POLL = Duration.ofMillis(50);
  private static final Duration MAX_WAIT = Duration.ofSeconds(30);

  /**
   * @param index the one that serves the planned configuration; a new one if a step needs that
   * @param needsYes in a preview, whether the plan is refused unless it is confirmed
   * @param reveals in a preview, the hidden items that the plan would serve
   * @param question in a preview, what must be decided about a first read
   */
  private record Outline(
      long version,
      boolean applied,
      long index,
      List<Plan.Step> steps,
      @Nullable Boolean needsYes,
      Reveals.@Nullable Count reveals,
      @Nullable String question) {}

  /**
   * @param owed null if a shard did not answer
   */
  private record NextModel(String group, long model, @Nullable Long owed, boolean needsSwitch) {
    void write(JsonGenerator out) {
      out.writeStartObject()
          .writeStringProperty("group", group)
          .writeNumberProperty("model", model);
      if (owed != null) {
        out.writeNumberProperty("owed", owed);
      }
      out.writeBooleanProperty("needs_switch", needsSwitch).writeEndObject();
    }
  }

  private final Backend backend;
  private final TimeLeft buildLeft = new TimeLeft();

  public ConfigRoutes(Backend backend) {
    this.backend = backend;
  }

  public List<Route> routes() {
    return List.of(
        Route.get("/v1/config", _ -> completedFuture(schema(backend.configuration())))
            .allowAnyKey(),
        Route.put(
                "/v1/config",
                call ->
                    confirmed(call, admitted(call))
                        .thenCompose(plan -> prepared(call, plan))
                        .thenCompose(this::install))
            .taking("reveal"),
        Route.post(
                "/v1/config/rollback",
                call ->
                    confirmed(call, backend.rebuilds().planRollback())
                        .thenCompose(plan -> prepared(call, plan))
                        .thenCompose(plan -> notToBeRepeated(install(plan), plan)))
            .taking("reveal"),
        Route.post(
            "/v1/config/rollback/plan",
            _ -> backend.rebuilds().planRollback().thenCompose(this::preview)),
        Route.post(
                "/v1/config/switch",
                call ->
                    confirmed(call, planSwitch(call))
                        .thenCompose(plan ->
                            mayBePending(call)
                                ? ModelSwitch.allowIncomplete(backend, plan)
                                : completedFuture(plan))
                        .thenCompose(this::install))
            .taking("reveal", "incomplete"),
        Route.post("/v1/config/switch/plan", call -> planSwitch(call).thenCompose(this::preview))
            .taking("incomplete"),
        Route.get("/v1/config/change", this::change).allow(Permission.MONITOR, Permission.ADMIN),
        Route.delete(
            "/v1/config/change",
            call -> backend.rebuilds().cancel().thenCompose(_ -> change(call))),
        Route.post(
            "/v1/config/plan",
            call -> yaml(call).thenCompose(backend.rebuilds()::plan).thenCompose(this::preview)));
  }

  static CompletableFuture<String> yaml(Call call) {
    return call.body()
        .thenApply(body -> {
          if (!Utf8.isWellFormed(body)) {
            throw new InvalidInputException("the configuration is not valid UTF-8");
          }
          return new String(body, UTF_8);
        });
  }

  private static boolean mayBePending(Call call) {
    return "true".equals(call.parameter("incomplete"));
  }

  private CompletableFuture<Plan> planSwitch(Call call) {
    return backend
        .admin()
        .configuration()
        .thenCompose(present -> ModelSwitch.plan(backend, present, mayBePending(call)));
  }

  /** A restore brings back sources that were in force, so those are not new. */
  private CompletableFuture<Plan> admitted(Call call) {
    return yaml(call)
        .thenCompose(text ->
            backend
                .rebuilds()
                .plan(text)
                .thenCompose(plan ->
                    backend.isClosed()
                        ? completedFuture(plan)
                        : admit(plan, Configuration.parse(text))));
  }

  private CompletableFuture<Plan> admit(Plan plan, Configuration given) {

    Configuration present = backend.map().configuration();
    return Sources.admit(present, given)
        .thenCompose(_ ->
            backend.environment().level().isSince07()
                ? Sources.requireChecked(present, given)
                    .thenCompose(_ -> Sources.requireZones(present, plan.next()))
                : CompletableFuture.<Void>completedFuture(null))
        .thenApply(_ -> plan);
  }

  private CompletableFuture<Plan> prepared(Call call, Plan plan) {
    return withLinksIndexed(plan).thenCompose(_ -> withGapsOpened(call, plan));
  }

  /** A parent's rule or time reaches only the items whose links are indexed. */
  private CompletableFuture<?> withLinksIndexed(Plan plan) {
    if (backend.isClosed() || !plan.judgesServedLinks()) {
      return completedFuture(plan);
    }
    return backend
        .staging()
        .awaitBackfills(MAX_WAIT)
        .exceptionally(failure -> {
          throw new Refusal(
              ErrorCode.TIMEOUT,
              "nothing was applied, because a linked group can hide items only once its links are indexed, and %s; send the change again to go on waiting"
                  .formatted(Futures.cause(failure).getMessage()));
        });
  }

  private CompletableFuture<Plan> withGapsOpened(Call call, Plan plan) {
    return !mayReadAnew(plan)
        ? completedFuture(plan)
        : Sources.inBackground(() -> {
          backend.sources().newReadsOf(plan).openGaps("true".equals(call.parameter("reveal")));
          return plan;
        });
  }

  /** A restore waits for every source by itself. */
  private boolean mayReadAnew(Plan plan) {
    return !backend.isClosed()
        && !(plan.target().sources().isEmpty() && backend.map().gaps().isEmpty());
  }

  private CompletableFuture<Reply> preview(Plan plan) {
    CompletableFuture<Optional<String>> question =
        mayReadAnew(plan)
            ? Sources.inBackground(
                () -> Optional.ofNullable(backend.sources().newReadsOf(plan).question()))
            : completedFuture(Optional.empty());
    return question.thenCompose(
        asked -> reveals(plan).thenApply(count -> outline(plan, false, count, asked.orElse(null))));
  }

  private CompletableFuture<Reveals.Count> reveals(Plan plan) {
    return needsYes(plan) ? backend.rebuilds().reveals(plan) : completedFuture(Reveals.Count.NONE);
  }

  /** A change that is under way already has had its yes. */
  private boolean needsYes(Plan plan) {
    return Reveals.needsYes(plan) && !plan.next().equals(backend.map().configuration());
  }

  private CompletableFuture<Plan> confirmed(Call call, CompletableFuture<Plan> planned) {
    boolean mayReveal = "true".equals(call.parameter("reveal"));
    return planned.thenCompose(
        plan -> mayReveal || !needsYes(plan) ? completedFuture(plan) : refusal(plan));
  }

  private CompletableFuture<Reply> install(Plan plan) {
    return Keys.recordMeanings(backend.keyRing(), plan.present())
        .thenCompose(backend::pause)
        .thenCompose(_ -> backend.rebuilds().install(plan))
        .thenCompose(this::applied);
  }

  /** A second rollback would undo the first, so no answer after its start invites one. */
  static CompletableFuture<Reply> notToBeRepeated(CompletableFuture<Reply> rollback, Plan plan) {
    return rollback.exceptionally(failure -> {
      Throwable cause = Futures.cause(failure);
      if (cause instanceof InvalidInputException refused) {
        throw refused;
      }
      throw new Refusal(
          ErrorCode.CONFLICT,
          "the rollback may have been stored, as configuration %d, but is not in force everywhere yet. Do not send it again, which would undo it, unless `freshet config progress` still shows version %d"
              .formatted(plan.next().version(), plan.next().version() - 1));
    });
  }

  private CompletableFuture<Plan> refusal(Plan plan) {
    return reveals(plan)
        .thenApply(count -> {
          throw new Refusal(
              ErrorCode.CONFLICT,
              "nothing was applied, because "
                  + count.describe()
                  + ". If that is meant, confirm it with --yes, or with ?reveal=true");
        });
  }

  CompletableFuture<Reply> applied(Plan plan) {
    return awaitInForce(plan, backend.environment().loop().nanoTime() + MAX_WAIT.toNanos());
  }

  private CompletableFuture<Reply> change(Call call) {
    return backend
        .admin()
        .configuration()
        .thenCompose(present -> {
          Configuration target = present.building();
          return target == null
              ? nextModels(present)
                  .thenCombine(
                      whyGivenUp(call, present),
                      (models, why) -> change(present, null, models, why))
              : backend
                  .rebuilds()
                  .standing(target.index())
                  .thenApply(standing -> change(present, standing, List.of(), ""));
        });
  }

  private CompletableFuture<List<NextModel>> nextModels(Configuration present) {
    if (present.nextModels().isEmpty() || present.transition().second() != null) {
      return completedFuture(List.of());
    }
    boolean needsSwitch = ModelSwitch.needsOperator(present);
    return backend
        .shardStatuses(backend.map())
        .thenApply(shards ->
            present.nextModels().stream()
                .map(next ->
                    new NextModel(
                        next.givenName(),
                        requireNonNull(next.derive()).model(),
                        owed(next, shards),
                        needsSwitch))
                .toList());
  }

  private static @Nullable Long owed(GroupSpec group, List<Optional<Staging.ShardStatus>> shards) {
    return shards.contains(Optional.empty())
        ? null
        : shards.stream()
            .mapToLong(shard -> shard.orElseThrow().owed().getOrDefault(group.id(), 0L))
            .sum();
  }

  /** The examples may be of hidden items. */
  private CompletableFuture<String> whyGivenUp(Call call, Configuration present) {
    return call.grant().isAdmin()
        ? StoredReason.withValues(present, backend.staging())
        : completedFuture(Rebuilds.withoutExamples(present.transition().abandoned()));
  }

  private Reply change(
      Configuration present,
      Rebuilds.@Nullable Standing standing,
      List<NextModel> nextModels,
      String whyGivenUp) {
    Configuration target = present.building();
    Transition transition = present.transition();
    return Reply.object(out -> {
      out.writeNumberProperty("version", present.version());
      out.writeNumberProperty("index", present.index());
      out.writeStringProperty(
          "state",
          transition.second() == null ? "settled" : target == null ? "switching" : "building");
      if (target != null && standing != null) {
        out.writeObjectPropertyStart("building");
        out.writeNumberProperty("index", target.index());
        out.writeNumberProperty("percent", (int) (100 * standing.share()));
        Long seconds = buildLeft.seconds(present.version(), standing.share());
        if (seconds != null) {
          out.writeNumberProperty("seconds_left", seconds);
        }
        out.writeNumberProperty("shards_ready", standing.shardsReady());
        out.writeNumberProperty("shards", standing.shards());
        if (ModelSwitch.isUnderWay(present) && standing.shardsReady() == standing.shards()) {
          out.writeBooleanProperty("awaits_values", true);
        }
        out.writeEndObject();
      }
      if (!nextModels.isEmpty()) {
        out.writeArrayPropertyStart("next_models");
        nextModels.forEach(next -> next.write(out));
        out.writeEndArray();
      }
      if (!whyGivenUp.isEmpty()) {
        out.writeStringProperty("abandoned", whyGivenUp);
      }
    });
  }

  /** A configuration is in force once every shard's log holds it. */
  private CompletableFuture<Reply> awaitInForce(Plan plan, long deadline) {
    long version = plan.next().version();
    ClusterMap map = backend.view().map();
    // A new collection has no shard for a moment.
    CompletableFuture<List<Optional<Staging.ShardStatus>>> shards =
        map == null ? completedFuture(List.of(Optional.empty())) : backend.shardStatuses(map);
    return shards.thenCompose(statuses -> {
      if (statuses.stream()
          .allMatch(status -> status.isPresent() && status.get().configuration() >= version)) {
        return completedFuture(outline(plan, plan.next().building() == null, null, null));
      }
      if (backend.environment().loop().nanoTime() - deadline > 0) {
        throw new Refusal(
            ErrorCode.TIMEOUT,
            "configuration "
                + version
                + " is accepted, but not yet in force in every shard; apply it again to go on waiting");
      }
      return backend.pause(POLL).thenCompose(_ -> awaitInForce(plan, deadline));
    });
  }

  private Reply outline(
      Plan plan, boolean applied, Reveals.@Nullable Count reveals, @Nullable String question) {
    return Reply.value(
        new Outline(
            plan.next().version(),
            applied,
            plan.target().index(),
            plan.steps(),
            reveals == null ? null : needsYes(plan),
            reveals,
            question));
  }

  /** A new collection has no item that its configuration could reveal. */
  static Reply previewOfFirst(Plan plan) {
    return Reply.value(
        new Outline(
            plan.next().version(),
            false,
            plan.target().index(),
            plan.steps(),
            false,
            Reveals.Count.NONE,
            null));
  }

  /** Groups and fields only: the settings of sources and lookups may hold secrets. */
  private static Reply schema(Configuration configuration) {
    return Reply.object(out -> {
      out.writeNumberProperty("version", configuration.version());
      out.writeStringProperty(
          "owner", requireNonNull(configuration.group(configuration.owner())).name());
      out.writeObjectPropertyStart("groups");
      configuration.groups().stream()
          .filter(group -> !group.isNextModel())
          .forEach(group -> writeGroup(out, group, configuration));
      out.writeEndObject();
    });
  }

  private static void writeGroup(JsonGenerator out, GroupSpec group, Configuration configuration) {
    String connector = configuration.connectorOf(group);
    out.writeObjectPropertyStart(group.name());
    out.writeStringProperty("versions", group.numberedByStaging() ? "staging" : "source");
    if (connector != null) {
      out.writeStringProperty("connector", connector);
    }
    out.writeObjectPropertyStart("fields");
    for (FieldSpec field : group.fields()) {
      out.writeStringProperty(field.name(), field.type().name().toLowerCase(Locale.ROOT));
    }
    out.writeEndObject();
    if (configuration.valueCanHide(group)) {
      out.writePOJOProperty(
          "can_hide",
          group.fields().stream()
              .filter(field -> configuration.hidingFields(group).contains(field.id()))
              .map(FieldSpec::name)
              .toList());
    }
    writeNamed(
        out,
        "links",
        group,
        configuration.groups().stream().flatMap(any -> Stream.ofNullable(any.link())).toList());
    writeNamed(out, "serve", group, configuration.schedule().bounds());
    FieldRef from = configuration.schedule().from();
    writeNamed(out, "serve_from", group, from == null ? List.of() : List.of(from));
    Map<String, String> zones = new LinkedHashMap<>();
    group.fields().stream()
        .filter(field -> field.localTimes().zone() != null)
        .forEach(field -> zones.put(field.name(), String.valueOf(field.localTimes().zone())));
    if (!zones.isEmpty()) {
      out.writePOJOProperty("time_zones", zones);
    }
    if (!group.hideWhen().isEmpty()) {
      out.writeObjectPropertyStart("hide_when");
      for (FieldSpec field : group.fields()) {
        if (group.hideWhen().containsKey(field.id())) {
          out.writePOJOProperty(field.name(), group.hideWhen().get(field.id()));
        }
      }
      out.writeEndObject();
    }
    out.writeEndObject();
  }

  /** Lists those of a group's fields that are among these, if there are any. */
  private static void writeNamed(
      JsonGenerator out, String key, GroupSpec group, List<FieldRef> named) {
    List<String> names =
        group.fields().stream()
            .filter(field -> named.contains(new FieldRef(group.id(), field.id())))
            .map(FieldSpec::name)
            .toList();
    if (!names.isEmpty()) {
      out.writePOJOProperty(key, names);
    }
  }
}
