package io.freshet.sources;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.freshet.control.ClusterMap;
import io.freshet.model.config.Configuration;
import io.freshet.runtime.NodeId;
import io.freshet.runtime.Rpc;
import io.freshet.sources.postgres.slot.LeftSlots;
import io.freshet.sources.stream.DeadLetters;
import io.freshet.sources.stream.Source;
import io.freshet.sources.support.Activity;
import io.freshet.sources.support.Task;
import io.freshet.sources.wire.Report;
import io.freshet.sources.wire.ReportRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Gathers what each node's sources are doing into one status for the cluster. */
final class Reports {
  private static final Rpc.Method<ReportRequest, Report> REPORT =
      new Rpc.Method<>("sources.report", ReportRequest.parser(), Report.parser());
  private static final Duration PATIENCE = Duration.ofSeconds(1);

  private record Line(NodeId node, Report.Entry entry) {}

  private final Rpc rpc;

  Reports(Rpc rpc) {
    this.rpc = rpc;
  }

  /** Call it on the loop. */
  void serve(Supplier<@Nullable Deployment> deployment) {
    rpc.serve(REPORT, (_, _) -> completedFuture(report(deployment.get())));
  }

  private static Report report(@Nullable Deployment deployment) {
    Report.Builder report = Report.newBuilder();
    if (deployment != null) {
      long version = deployment.context.configuration().version();
      deployment.activities().forEach(activity -> report.addEntries(entry(activity, version)));
    }
    return report.build();
  }

  private static Report.Entry entry(Activity activity, long configuration) {
    Activity.State state = activity.state();
    return Report.Entry.newBuilder()
        .setName(activity.name())
        .setKind(activity.kind())
        .setState(state.name())
        .setDetail(state.detail())
        .setChanges(activity.changes())
        .setCaughtUp(activity.isCaughtUp())
        .setConfiguration(configuration)
        .addAllProblems(activity.findings())
        .build();
  }

  List<SourceStatus> own(Deployment deployment) {
    return report(deployment).getEntriesList().stream()
        .map(entry ->
            merge(entry.getName(), entry.getKind(), List.of(new Line(rpc.self(), entry)), null))
        .toList();
  }

  List<SourceStatus> gather(ClusterMap map, Deployment deployment) throws InterruptedException {
    Map<String, CompletableFuture<Optional<Long>>> letters = new HashMap<>();
    for (String name : deployment.blocks.sources.keySet()) {
      letters.put(name, DeadLetters.count(deployment.context, name));
    }
    CompletableFuture<List<LeftSlots.Left>> leftSlots = LeftSlots.status(deployment.context);
    List<Activity> resolving = deployment.resolving();
    List<Line> lines = letters.isEmpty() && resolving.isEmpty() ? List.of() : ask(map);
    List<SourceStatus> statuses = new ArrayList<>();
    for (Map.Entry<String, Source> source : deployment.blocks.sources.entrySet()) {
      String name = source.getKey();
      List<Line> own =
          lines.stream().filter(line -> line.node().equals(map.connectors().get(name))).toList();
      Long count = Task.await(requireNonNull(letters.get(name))).orElse(null);
      SourceStatus status = merge(name, source.getValue().kind(), own, count);
      // Until an upgrade is finished, no setting that would end such a note can be stored.
      List<String> notes =
          source.getValue().unchecked().stream()
              .filter(_ -> deployment.context.isSince07())
              .map(Source.Problem::toString)
              .toList();
      statuses.add(status.withRemarks(status.problems(), notes));
    }
    resolving.forEach(activity -> statuses.add(merge(activity.name(), activity.kind(), lines, 0L)));
    for (LeftSlots.Left left : Task.await(leftSlots)) {
      statuses.add(
          new SourceStatus(
              left.source() + " (former)", "postgres", "", "retrying", left.detail(), 0, 0L));
    }
    return statuses;
  }

  /** By name, what each connector that is not {@link Activity#isCaughtUp caught up} is doing. */
  Map<String, String> catchingUp(ClusterMap map, Configuration configuration)
      throws InterruptedException {
    Map<String, String> doing = new TreeMap<>();
    configuration.sources().keySet().forEach(name -> doing.put(name, "it has not started"));
    for (Line line : ask(map)) {
      Report.Entry entry = line.entry();
      JsonNode settings = configuration.sources().get(entry.getName());
      if (settings != null
          && entry.getConfiguration() == configuration.version()
          && entry.getKind().equals(settings.path("type").asString(""))
          && line.node().equals(map.connectors().get(entry.getName()))) {
        doing.put(entry.getName(), entry.getState() + " " + entry.getDetail());
        if (entry.getCaughtUp()) {
          doing.remove(entry.getName());
        }
      }
    }
    return doing;
  }

  private List<Line> ask(ClusterMap map) throws InterruptedException {
    Map<NodeId, CompletableFuture<Report>> reports = new TreeMap<>();
    for (NodeId node : Assignment.sourceNodes(map)) {
      reports.put(
          node,
          rpc.call(node, REPORT, ReportRequest.getDefaultInstance(), PATIENCE)
              .exceptionally(_ -> Report.getDefaultInstance()));
    }
    List<Line> lines = new ArrayList<>();
    for (Map.Entry<NodeId, CompletableFuture<Report>> report : reports.entrySet()) {
      for (Report.Entry entry : Task.await(report.getValue()).getEntriesList()) {
        lines.add(new Line(report.getKey(), entry));
      }
    }
    return lines;
  }

  /** Shows the node that is worst off, with the changes of all. */
  private static SourceStatus merge(
      String name, String kind, List<Line> lines, @Nullable Long deadLetters) {
    List<Line> own =
        lines.stream()
            .filter(
                line -> line.entry().getName().equals(name) && line.entry().getKind().equals(kind))
            .toList();
    if (own.isEmpty()) {
      return new SourceStatus(
          name, kind, "", "unreachable", "no node with the source role reports it", 0, deadLetters);
    }
    Line worst =
        Collections.min(
            own,
            Comparator.comparing((Line line) -> line.entry().getState().equals("running"))
                .thenComparing(line -> line.entry().getDetail().isEmpty()));
    return new SourceStatus(
            name,
            kind,
            worst.node().toString(),
            worst.entry().getState(),
            worst.entry().getDetail(),
            own.stream().mapToLong(line -> line.entry().getChanges()).sum(),
            deadLetters)
        .withRemarks(worst.entry().getProblemsList(), List.of());
  }
}
