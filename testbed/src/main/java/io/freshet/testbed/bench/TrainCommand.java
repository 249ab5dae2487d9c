package io.freshet.testbed.bench;

import static com.google.common.base.Verify.verify;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import io.freshet.cli.CommandException;
import io.freshet.cli.Subcommand;
import io.freshet.cli.cluster.LocalCluster;
import io.freshet.cli.cluster.LocalClusterBuilder;
import io.freshet.server.warm.AheadOfTimeCache;
import io.freshet.testbed.sources.Certificates;
import java.io.File;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Makes the {@link AheadOfTimeCache}, by recording a node that restarts and then takes traffic. */
@Command(
    name = "train",
    header = "Makes the ahead-of-time cache for this JDK, with which nodes start sooner.",
    description = {"Example: freshet train", "It takes about two minutes.", ""})
@SuppressWarnings("NullAway.Init") // picocli sets the fields
public final class TrainCommand implements Subcommand {

  /** With a shard for each, searches and writes pass through hubs, as they do in a fleet. */
  private static final int NODES = 4;

  /** The rehearsal runs a hub's code too, whether or not the recorded node is one. */
  private static final int REHEARSAL_SECONDS = 25;

  private static final String SECRETS = "secrets";

  private static final String WORKLOAD = "--seed=1 --items=120000 --no-lookups --rehearsal=0 ";

  /** Light enough to leave the optimising compiler time, since the cache notes what it compiled. */
  private static final String TRAFFIC =
      "--resume=0 --rate=1500 --bulk-rate=1000 --queries=900 --warm-up=0 --verify=100"
          + " --page=plain,results --seconds=35,8";

  @Spec private CommandSpec spec;

  @Option(
      names = "--lib",
      paramLabel = "DIR",
      description = "The lib folder of an unpacked package of this version (default: its own).")
  private @Nullable Path lib;

  @Override
  public Integer call() throws IOException, InterruptedException {
    String ownJar = System.getProperty("java.class.path").split(File.pathSeparator, 2)[0];
    Path jars = (lib != null ? lib : Path.of(ownJar).resolveSibling(".")).toRealPath();
    String classPath = AheadOfTimeCache.classPathOf(jars);
    try (Scratch scratch =
        new Scratch(Path.of(System.getProperty("java.io.tmpdir")), "freshet-train-", false)) {
      Path recording = record(scratch.path(), classPath);
      Path cache = jars.resolve(AheadOfTimeCache.NAME);
      create(cache, recording, jars.resolve("node.options"), classPath);
      spec.commandLine().getOut().println(cache);
    }
    return 0;
  }

  private Path record(Path dir, String classPath) throws IOException {
    Path recording = dir.resolve("recording");
    for (int node = 0; node < NODES; node++) {
      // The nodes that are not recorded leave the cores to the one that is.
      Files.writeString(dir.resolve("AOT-" + node), "-XX:TieredStopAtLevel=1");
    }
    // Real clusters use TLS, whose classes and code would else be missing.
    var _ = Certificates.issue(dir.resolve(SECRETS), "127.0.0.1");
    progress("loading items");
    try (LocalCluster cluster = start(dir, classPath, 0)) {
      bench(cluster, dir, "--configure --load-only");
      cluster.stop();
    }
    Files.writeString(
        dir.resolve("AOT-0"),
        "-XX:AOTMode=record \"-XX:AOTConfiguration=%s\"".formatted(recording));
    progress("recording a restart, and traffic");
    try (LocalCluster cluster = start(dir, classPath, REHEARSAL_SECONDS)) {
      bench(cluster, dir, TRAFFIC);
      // The JVM writes its recording as it exits.
      if (!cluster.stopOne(0) || !Files.exists(recording)) {
        throw new CommandException("the node did not write its recording in time");
      }
    }
    return recording;
  }

  private static LocalCluster start(Path dir, String classPath, int firstRehearses)
      throws IOException {
    LocalClusterBuilder builder =
        LocalCluster.builder(dir.resolve("cluster"))
            .nodes(NODES)
            .secrets(dir.resolve(SECRETS))
            .classPath(classPath)
            .jvmOptions("@" + dir.resolve("AOT-{node}"))
            .nodeFlags("--shards=" + NODES, "--search-copies=1");
    for (int node = 0; node < NODES; node++) {
      builder.flagsOf(node, "--rehearse=" + (node == 0 ? firstRehearses : 0));
    }
    return builder.start();
  }

  /** Its checks of time may fail on a slow machine, which does the recording no harm. */
  private static void bench(LocalCluster cluster, Path dir, String flags) {
    Stream<String> access =
        Stream.of(
            "--url=" + String.join(",", cluster.urls()),
            "--ca=" + dir.resolve(SECRETS).resolve("ca.pem"),
            "--key-file=" + dir.resolve(SECRETS).resolve("admin.key"));
    int status =
        new CommandLine(new BenchCommand())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .setOut(new PrintWriter(Writer.nullWriter()))
            .execute(
                Stream.concat(access, Stream.of((WORKLOAD + flags).split(" ", -1)))
                    .toArray(String[]::new));
    verify(status != CommandLine.ExitCode.USAGE, "the benchmark refused its options");
  }

  private void create(Path cache, Path recording, Path options, String classPath)
      throws IOException, InterruptedException {
    progress("making the cache");
    Path made = cache.resolveSibling(cache.getFileName() + ".new");
    Path log = recording.resolveSibling("create.log");
    Process java =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "@" + options,
                // As the recorded node's, it is small enough for compressed pointers.
                "-Xmx2g",
                "-XX:AOTMode=create",
                "-XX:AOTConfiguration=" + recording,
                "-XX:AOTCache=" + made,
                // Machine code would suit only processors like this one.
                "-XX:+UnlockDiagnosticVMOptions",
                "-XX:-AOTAdapterCaching",
                "-XX:-AOTStubCaching",
                "-cp",
                classPath)
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
    if (java.waitFor() != 0) {
      throw new CommandException("the JVM made no cache: " + Files.readString(log));
    }
    Files.setPosixFilePermissions(made, PosixFilePermissions.fromString("rw-r--r--"));
    Files.move(made, cache, ATOMIC_MOVE);
  }

  private void progress(String step) {
    spec.commandLine().getErr().println("train: " + step);
  }
}
