package io.freshet.testbed.sources;

import io.freshet.model.config.Setting;
import io.freshet.model.json.Json;
import io.freshet.sources.connector.Connector;
import io.freshet.sources.connector.Message;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Follows a file of ASCII to which a program appends a line of JSON for each change. When that
 * program compacts the file, it replaces it with one that has another first line.
 */
public final class LogFileConnector implements Connector {
  @Override
  public String type() {
    return "logfile";
  }

  @Override
  public List<String> keys() {
    return List.of("path");
  }

  @Override
  public void check(Setting settings) {
    if (!settings.get("path").text().startsWith("/")) {
      throw settings.get("path").error("expected an absolute path");
    }
  }

  @Override
  public Reader open(Start start) {
    return new Follower(start.settings().get("path").text(), start.checkpoint());
  }

  /** Its checkpoint is an offset, a space, and the file's first line. */
  private static final class Follower implements Reader {
    private final String path;
    private @Nullable String header;
    private long offset;
    private boolean hasAllRows;

    Follower(String path, @Nullable String checkpoint) {
      this.path = path;
      if (checkpoint != null) {
        offset = Long.parseLong(checkpoint.split(" ", 2)[0]);
        header = checkpoint.split(" ", 2)[1];
        hasAllRows = true;
      }
    }

    @Override
    public List<Message> poll() throws IOException {
      try (RandomAccessFile file = new RandomAccessFile(path, "r")) {
        String first = file.readLine();
        if (header == null) {
          header = first;
          offset = file.getFilePointer();
        } else if (!header.equals(first)) {
          return List.of(new Message.Loss("the file was compacted"));
        }
        List<Message> messages = new ArrayList<>();
        file.seek(offset);
        String line = wholeLine(file);
        for (; line != null && messages.size() < 100; line = wholeLine(file)) {
          messages.add(messageOf(Json.MAPPER.readTree(line)));
          offset = file.getFilePointer();
        }
        hasAllRows |= line == null;
        if (hasAllRows) {
          messages.add(new Message.Barrier(offset + " " + header, line == null));
        }
        return messages;
      }
    }

    /** Null at the end, and for a line that is still being written. */
    private static @Nullable String wholeLine(RandomAccessFile file) throws IOException {
      String line = file.readLine();
      file.seek(file.getFilePointer() - 1);
      return file.read() == '\n' ? line : null;
    }

    private static Message messageOf(JsonNode line) {
      String id = line.path("id").asString();
      long version = line.path("version").asLong();
      return line.has("fields")
          ? new Message.Row(id, version, line.get("fields"))
          : new Message.Removal(id, version);
    }
  }
}
