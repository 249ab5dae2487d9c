package io.freshet.testbed.bench;

import com.google.common.base.Joiner;
import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import io.freshet.cli.CommandException;
import io.freshet.testbed.load.Usage;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;

/** Keeps the nodes of a local cluster off each other's cores, and off the load's. */
final class Cpus {
  private static final Path STATUS = Path.of("/proc/self/status");
  private static final String ALLOWED = "Cpus_allowed_list:";

  private Cpus() {}

  /**
   * Sets aside the first of this process's CPUs for the nodes, and moves the process to the rest.
   *
   * @return a list of CPUs for each node; none if there are too few, or this is not Linux
   */
  static List<String> divide(int nodes, int coresEach) throws IOException {
    List<Integer> allowed = allowed();
    int forNodes = nodes * coresEach;
    if (coresEach < 1 || allowed.size() <= forNodes) {
      return List.of();
    }
    String rest = Joiner.on(',').join(allowed.subList(forNodes, allowed.size()));
    Process taskset =
        new ProcessBuilder("taskset", "-a", "-p", "-c", rest, "" + ProcessHandle.current().pid())
            .redirectOutput(Redirect.DISCARD)
            .redirectError(Redirect.INHERIT)
            .start();
    if (taskset.onExit().join().exitValue() != 0) {
      throw new CommandException("could not move the load to CPUs " + rest + "; try --cores 0");
    }
    return Lists.partition(allowed.subList(0, forNodes), coresEach).stream()
        .map(Joiner.on(',')::join)
        .toList();
  }

  private static List<Integer> allowed() throws IOException {
    if (!Files.exists(STATUS)) {
      return List.of();
    }
    return Files.readAllLines(STATUS).stream()
        .filter(line -> line.startsWith(ALLOWED))
        .flatMap(
            line -> Splitter.on(',').trimResults().splitToStream(line.substring(ALLOWED.length())))
        .map(range -> Splitter.on('-').splitToStream(range).map(Integer::valueOf).toList())
        .flatMap(ends -> IntStream.rangeClosed(ends.getFirst(), ends.getLast()).boxed())
        .toList();
  }

  /** What each process has used so far. */
  static List<Usage> used(List<ProcessHandle> processes) {
    return Usage.ofCpu(
        processes.stream()
            .mapToDouble(process ->
                process
                    .info()
                    .totalCpuDuration()
                    .map(time -> time.toNanos() / 1e9)
                    .orElse(Double.NaN))
            .toArray());
  }
}
