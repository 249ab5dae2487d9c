package io.freshet.testbed.faults.strike;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.cli.CommandException;
import io.freshet.testbed.load.Tasks;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Follows the nodes' logs from now on, so that a blow can land on an event. */
final class LogWatch {
  record Line(int node, String text) {
    String lastWord() {
      return text.substring(text.lastIndexOf(' ') + 1);
    }
  }

  /** The line's last word is the sender of the store. */
  static final String TRANSFER = "Copying shard";

  private static final Duration POLL = Duration.ofMillis(1);
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  private final Map<Integer, Long> bytesRead = new HashMap<>();
  private final Nodes nodes;

  LogWatch(Nodes nodes, List<Integer> watched) throws IOException {
    this.nodes = nodes;
    for (int node : watched) {
      bytesRead.put(node, Files.size(nodes.log(node)));
    }
  }

  /** The next line with this text. */
  Line await(String text) throws IOException {
    for (long end = System.nanoTime() + PATIENCE.toNanos(); System.nanoTime() - end < 0; ) {
      for (int node : List.copyOf(bytesRead.keySet())) {
        Optional<String> found =
            newLines(node).stream().filter(line -> line.contains(text)).findFirst();
        if (found.isPresent()) {
          return new Line(node, found.get());
        }
      }
      Tasks.sleep(POLL);
    }
    throw new CommandException("no node logged '" + text + "', so the fault did not happen");
  }

  private List<String> newLines(int node) throws IOException {
    try (InputStream log = Files.newInputStream(nodes.log(node))) {
      log.skipNBytes(bytesRead.getOrDefault(node, 0L));
      String text = new String(log.readAllBytes(), UTF_8);
      String whole = text.substring(0, text.lastIndexOf('\n') + 1);
      bytesRead.merge(node, (long) whole.getBytes(UTF_8).length, Long::sum);
      return whole.lines().toList();
    }
  }
}
