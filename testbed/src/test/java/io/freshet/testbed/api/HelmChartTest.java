package io.freshet.testbed.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.freshet.cli.Main;
import io.freshet.testbed.api.Caller.Run;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.dataformat.yaml.YAMLMapper;

/**
 * Runs the chart's pods as processes, with the arguments and JVM options that Helm gives them. Each
 * new pod gets a new loopback address, and a hosts file stands in for the cluster's DNS.
 */
@Timeout(240)
class HelmChartTest {
  private static final String DOMAIN = ".shop-nodes.search.svc.cluster.local";

  @TempDir Path dir;
  private final String subnet = "127.77." + new Random().nextInt(256) + ".";
  private final Map<String, JsonNode> containers = new HashMap<>();
  private final Map<String, String> hosts = new HashMap<>();
  private final Map<String, Process> running = new HashMap<>();
  private int podsStarted;

  @BeforeAll
  static void requireHelm() throws Exception {
    assumeTrue(run(new ProcessBuilder("sh", "-c", "command -v helm")).exitCode() == 0);
  }

  @AfterEach
  void stop() {
    running.keySet().forEach(this::kill);
  }

  @Test
  void aNewPodAtANewAddressWaitsForNoAbsentPeer() throws Exception {
    Run chart = render("zones={a,b,c}");
    assertThat(chart.exitCode()).as(chart.err()).isZero();
    for (JsonNode object :
        new YAMLMapper().readerFor(JsonNode.class).<JsonNode>readValues(chart.out()).readAll()) {
      if (object.path("kind").asString("").equals("StatefulSet")) {
        containers.put(
            object.at("/metadata/name").asString() + "-0",
            object.at("/spec/template/spec/containers/0"));
      }
    }
    assertThat(containers).containsOnlyKeys("shop-a-0", "shop-b-0", "shop-c-0");
    Caller.freshet("credentials", "--dir", dir.toString(), "--host", "*" + DOMAIN);
    for (String pod : containers.keySet()) {
      start(pod);
    }
    untilItWorks("config", "apply", Files.writeString(dir.resolve("freshet.yaml"), Caller.YAML));
    untilItWorks("status", "--check");

    kill("shop-c-0");
    kill("shop-b-0");
    start("shop-b-0");

    Path rows = Files.writeString(dir.resolve("rows.csv"), "id,title\nv1,Sourdough\n");
    untilItWorks("import", rows, "--group", "catalog", "--version", "1");
    assertThat(untilItWorks("explain", "v1", "--json")).contains("\"served\":\"visible\"");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "zones={a,b}|at least three",
        "zones={a,b,c},nodes=4|multiple of the number of zones",
        "image=|set image",
        "replicas=5|replicas"
      })
  void unsoundValuesAreRefused(String values, String cause) throws Exception {
    assertThat(render(values).err()).contains(cause);
  }

  private static Run render(String values) throws Exception {
    return run(
        new ProcessBuilder(
            "helm",
            "template",
            "shop",
            "../deploy/helm",
            "-n",
            "search",
            "--set",
            "image=freshet," + values));
  }

  private void start(String pod) throws IOException {
    String address = subnet + ++podsStarted;
    hosts.put(pod, address + " " + pod + DOMAIN);
    Files.move(
        Files.write(dir.resolve("hosts.new"), hosts.values()),
        dir.resolve("hosts"),
        StandardCopyOption.ATOMIC_MOVE);
    JsonNode container = containers.get(pod);
    List<String> command = java(container.get("env").findValue("value").asString().split(" "));
    for (JsonNode argument : container.get("args")) {
      command.add(
          argument
              .asString()
              .replace("$(POD)", pod)
              .replace("0.0.0.0", address)
              .replace("/var/lib/freshet", dir.resolve(pod).toString())
              .replace("/etc/freshet", dir.toString()));
    }
    running.put(
        pod,
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(dir.resolve(pod + ".log").toFile()))
            .start());
  }

  private void kill(String pod) {
    Process process = running.get(pod);
    if (process.isAlive()) {
      process.destroyForcibly().onExit().join();
    }
  }

  private String untilItWorks(Object... arguments) throws Exception {
    List<String> command = java("-XX:TieredStopAtLevel=1");
    for (Object argument : arguments) {
      command.add(argument.toString());
    }
    ProcessBuilder freshet = new ProcessBuilder(command);
    freshet.environment().put("FRESHET_URL", "https://shop-a-0" + DOMAIN + ":7400");
    freshet.environment().put("FRESHET_CA", dir.resolve("ca.pem").toString());
    freshet
        .environment()
        .put("FRESHET_API_KEY", Files.readString(dir.resolve("admin.key")).strip());
    Run run = run(freshet);
    for (int tries = 0; run.exitCode() != 0 && tries < 30; tries++) {
      Thread.sleep(1000);
      run = run(freshet);
    }
    assertThat(run.exitCode()).as(run.toString()).isZero();
    return run.out();
  }

  private List<String> java(String... options) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(List.of(options));
    command.addAll(List.of("-Xmx1g", "-Djdk.net.hosts.file=" + dir.resolve("hosts")));
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), Main.class.getName()));
    return command;
  }

  private static Run run(ProcessBuilder command) throws Exception {
    Process process = command.start();
    String out = new String(process.getInputStream().readAllBytes(), UTF_8);
    String err = new String(process.getErrorStream().readAllBytes(), UTF_8);
    return new Run(process.waitFor(), out, err);
  }
}
