package io.freshet.testbed;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.cli.Main;
import java.io.PrintWriter;
import java.io.StringWriter;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** What one {@code freshet} command did, run in this process. */
public record Run(int exit, String out, String err) {
  /** Runs a command line whose arguments are parted by spaces. */
  public static Run of(String arguments) {
    StringWriter out = new StringWriter();
    StringWriter err = new StringWriter();
    int exit =
        Main.commandLine()
            .setOut(new PrintWriter(out))
            .setErr(new PrintWriter(err))
            .execute(arguments.split(" "));
    return new Run(exit, out.toString(), err.toString());
  }

  public Run succeeded() {
    assertThat(exit).as("%s%s", err, out).isZero();
    return this;
  }

  /** The last line of the output. */
  public JsonNode json() {
    assertThat(out).as(err).isNotBlank();
    return JsonMapper.shared().readTree(out.lines().toList().getLast());
  }
}
