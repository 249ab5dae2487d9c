package io.freshet.cli.backup;

import io.freshet.cli.CommandException;
import io.freshet.cli.remote.TextTable;
import io.freshet.client.FreshetClient;
import io.freshet.client.Request;
import io.freshet.server.backup.folder.BackupException;
import io.freshet.server.backup.job.JobAttempt;
import io.freshet.server.http.Bodies;
import java.io.IOException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;

/** Calls whose bodies and answers are the server's own records. */
final class Calls {
  private Calls() {}

  static <T> T read(FreshetClient client, Request request, Class<T> answer) {
    return as(answer, client.call(request));
  }

  private static <T> T as(Class<T> type, JsonNode answer) {
    return Bodies.MAPPER
        .reader()
        .without(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
        .treeToValue(answer, type);
  }

  static <T> T send(FreshetClient client, Request request, Object body, Class<T> answer) {
    return read(client, request.withBody(Bodies.MAPPER.writeValueAsBytes(body)), answer);
  }

  static <T> T command(FreshetClient client, Request request, Object body, Class<T> answer) {
    return as(answer, client.command(request.withBody(Bodies.MAPPER.writeValueAsBytes(body))));
  }

  /** Runs code that a node runs too, and gives its failures the form of a command's. */
  static <T> T asCommand(JobAttempt.Step<T> work) throws IOException {
    try {
      return work.run();
    } catch (BackupException e) {
      throw new CommandException(TextTable.printable(String.valueOf(e.getMessage())));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new CommandException("the command was interrupted");
    }
  }
}
