package io.freshet.testbed.faults.clients;

import io.freshet.cli.CommandException;
import io.freshet.cli.cluster.LocalCluster;
import io.freshet.model.json.Json;
import io.freshet.testbed.faults.history.Change;
import io.freshet.testbed.faults.history.Event;
import io.freshet.testbed.load.Http;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Adds to one backup all through the run. In the end it restores that into a new cluster, which has
 * one node and another number of shards, and reads everything there.
 */
final class BackupTaker implements Client {
  private final Recorder recorder;
  private final Access access;
  private final Path top;

  /** The folder of its own collection, which is a whole backup by itself. */
  private final Path backup;

  private final Path restored;
  private volatile long lastWholeBegan;

  BackupTaker(Recorder recorder, Access access, Path dir) {
    this.recorder = recorder;
    this.access = access;
    top = dir.resolve("backup");
    backup = access.isOfAnother() ? top.resolve("collections/" + access.collection()) : top;
    restored = dir.resolve("restored");
  }

  @Override
  public void start(Pacer pacer) {
    pacer.writeSingly(Duration.ofSeconds(4), _ -> this::backUp);
  }

  private void backUp() {
    long start = recorder.now();
    Access.Exit exit = access.run("backup", top.toString());
    recorder.add(new Event.Backup(start, recorder.now(), exit.code() == 0, exit.output()));
    if (exit.code() == 0) {
      lastWholeBegan = start;
    } else if (!exit.asksForRerun()) {
      recorder.failed("backup: " + exit);
    }
  }

  @Override
  public void finish() {
    if (addsInBackup().isEmpty()) {
      // The only whole backup began with the load, and so would have next to nothing to prove.
      backUp();
    }
    try (LocalCluster cluster =
        LocalCluster.builder(restored)
            .nodes(1)
            .nodeFlags("--shards=2")
            .jvmOptions("-Xmx1g")
            .config(backup.resolve("groups.yaml"))
            .start()) {
      restore(new Access(cluster.urls(), null, null));
    } catch (IOException e) {
      throw new CommandException("there is no backup to restore: " + e);
    }
  }

  /**
   * The lookups' server is ahead of the backup. Its audit would change items between the read of
   * staging and the search that must agree with it, and could make up for what a restore lost.
   */
  private Path groupsWithoutAudit() throws IOException {
    String manifest = Files.readString(backup.resolve("manifest.json"));
    String groups = Json.MAPPER.readTree(manifest).path("yaml").asString();
    return Files.writeString(
        restored.resolveSibling("restored.yaml"),
        groups.replace("    lookup:\n", "    lookup:\n      audit_per_second: 0\n"));
  }

  /** The Java client's are left out, since it keeps its seqs to itself. */
  private List<Change> addsInBackup() {
    Set<Change> adds = new LinkedHashSet<>();
    for (Event.Write write : recorder.writes()) {
      write.forEach((change, answer) -> {
        if (write.end() < lastWholeBegan
            && write.node() != Event.Write.ANY_NODE
            && change.kind() == Change.Kind.ADD
            && answer.isAcknowledgement()) {
          adds.add(change);
        }
      });
    }
    return List.copyOf(adds);
  }

  private static void require(Access.Exit exit) {
    if (exit.code() != 0) {
      throw new CommandException("restore: " + exit);
    }
  }

  private void restore(Access target) throws IOException {
    long start = recorder.now();
    // A restore applies the backup's own configuration, and the audit waits until the cluster
    // opens.
    require(target.run("restore", backup.toString(), "--keep-closed"));
    require(target.run("config", "apply", groupsWithoutAudit().toString()));
    require(target.run("restore", backup.toString()));
    try (Http http = target.http()) {
      Recorder reads = recorder.forAnother(http);
      Operator operator = new Operator(http, reads);
      operator.awaitConnectors(recorder.writes());
      operator.await("the restored cluster to settle", operator::isSettled);
      operator.readFinalState(recorder.writes());
      reads.deliver("", addsInBackup());
      recorder.add(
          new Event.Restored(
              start,
              recorder.now(),
              Event.only(Event.Read.class, reads.history()),
              reads.writes()));
    }
  }
}
