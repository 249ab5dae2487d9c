package io.freshet.testbed.faults.strike;

import io.freshet.cli.CommandException;
import io.freshet.testbed.faults.clients.Access;
import io.freshet.testbed.faults.clients.Operator;
import io.freshet.testbed.faults.history.Event;
import io.freshet.testbed.faults.outside.SourceServers;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import tools.jackson.databind.JsonNode;

/**
 * Takes the control group away. If that is for good, it does what {@code status} and the command
 * then advise.
 */
final class ControlFaults {
  private static final String ADVICE = "freshet recover";

  private static final Duration TIME_TO_RESUME = Duration.ofSeconds(10);

  private final Nodes nodes;
  private final Operator operator;
  private final Blows blows;
  private final Victims victims;

  ControlFaults(Nodes nodes, Operator operator, Blows blows, Victims victims) {
    this.nodes = nodes;
    this.operator = operator;
    this.blows = blows;
    this.victims = victims;
  }

  /** Writes must go on meanwhile, and searches must resume as soon as the members are back. */
  void takeMajorityAway() {
    int survivor = victims.withRoleOtherThan("control", victims.controlLeader());
    Integer[] two =
        nodes.withRole("control").stream().filter(node -> node != survivor).toArray(Integer[]::new);
    blows.kill(two);
    blows.hold();
    operator.awaitNewWritesTaken();
    blows.start(two);
    operator.await(
        "a control leader",
        () ->
            operator.status().at("/control/leader").isString()
                && !operator.status().path("problems").toString().contains("control leader"));
    blows.note("the control group works");
    operator.awaitNewWritesServed(TIME_TO_RESUME, nodes::requireRunning);
    blows.note("new writes are served");
  }

  /** First two members go, and return with their old disks. Then all three lose theirs. */
  void loseMajority() throws IOException {
    List<Integer> members = nodes.withRole("control");
    int survivor = victims.withRoleOtherThan("control", victims.controlLeader());
    Integer[] two = members.stream().filter(node -> node != survivor).toArray(Integer[]::new);
    blows.kill(two);
    recover(victims.withRole("staging"));
    blows.start(two);
    finish();

    Integer[] all = members.toArray(Integer[]::new);
    blows.kill(all);
    for (int node : all) {
      Disks.wipe(nodes.data(node));
    }
    blows.start(all);
    // A node that starts now takes no key for ordinary requests, as after the five minutes.
    int restarted = victims.withRole("staging");
    blows.kill(restarted);
    blows.start(restarted);
    recover(restarted);
    finish();
  }

  private void recover(int node) {
    Access access = nodes.accessTo(node);
    blows.hold();
    operator.await("the status to advise a recovery", () -> advisesRecovery(access));
    require(access.run("recover"), 1, "--yes");
    blows.note(Event.Act.RECOVER, node);
    require(access.run("recover", "--yes"), 0, "works again");
    blows.note("the control group works");
    require(access.run("recover", "--yes"), 1, "needs no recovery");
    if (advisesRecovery(access)) {
      throw new CommandException("the status still advises a recovery");
    }
  }

  private static boolean advisesRecovery(Access access) {
    return access.run("status").output().contains(ADVICE);
  }

  /** PostgreSQL's gap must end by itself. The broker has kept every event. */
  private void finish() {
    resumeKeys();
    String source = SourceServers.BROKER_SOURCE;
    operator.await(
        "the gap of " + source + " to end",
        () -> {
          String status = operator.awaitAnswer("/v1/status").path("problems").toString();
          return !status.contains(source + ".recovery")
              || nodes.access().run("sources", "resume", source + ".recovery").code() == 0;
        });
    blows.awaitHealth();
    blows.rest();
  }

  /** It resumes all that are listed, so a key whose revocation every node knew must not be. */
  private void resumeKeys() {
    Access access = nodes.access();
    if (access.authority() == null) {
      return;
    }
    for (JsonNode key : operator.awaitAnswer("/v1/keys").path("keys")) {
      String name = key.path("name").asString();
      if (key.has("suspended")) {
        operator.await(
            "key " + name + " to be resumed",
            () -> {
              Access.Exit exit = access.run("keys", "resume", name);
              return exit.code() == 0 || exit.output().contains("there is no key");
            });
      }
    }
  }

  private static void require(Access.Exit exit, int code, String words) {
    if (exit.code() != code || !exit.output().contains(words)) {
      throw new CommandException("`" + ADVICE + "` should have said '" + words + "': " + exit);
    }
  }
}
