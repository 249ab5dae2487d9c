package io.freshet.cli.cluster;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import io.freshet.model.InvalidInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * {@code cluster.json}: what a local cluster was made with, and the processes that last ran it.
 *
 * @param seeds how many of the first nodes founded the cluster
 * @param flags given to every node
 */
record ClusterFile(int format, int port, int seeds, List<String> flags, List<Node> nodes) {
  static final int FORMAT = 1;
  private static final String NAME = "cluster.json";

  record Node(String url, long pid, String data) {}

  static @Nullable ClusterFile read(Path dir) {
    Path file = dir.resolve(NAME);
    if (!Files.exists(file)) {
      return null;
    }
    try {
      JsonNode json = JsonMapper.shared().readTree(file);
      if (json.path("format").asInt(0) != FORMAT) {
        throw new InvalidInputException(file + " is not in format " + FORMAT);
      }
      return JsonMapper.shared().treeToValue(json, ClusterFile.class);
    } catch (JacksonException e) {
      throw new InvalidInputException(file + " is damaged: " + e.getOriginalMessage());
    }
  }

  static void delete(Path dir) throws IOException {
    Files.deleteIfExists(dir.resolve(NAME));
  }

  void write(Path dir) throws IOException {
    Path next = dir.resolve(NAME + ".next");
    JsonMapper.shared().writerWithDefaultPrettyPrinter().writeValue(next, this);
    Files.move(next, dir.resolve(NAME), ATOMIC_MOVE);
  }
}
