package io.freshet.cli.remote;

import io.freshet.cli.Subcommand;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** A command that only holds others. */
@SuppressWarnings("NullAway.Init") // picocli sets the field
public abstract class CommandGroup implements Subcommand {
  @Spec private CommandSpec spec;

  @Override
  public final Integer call() {
    throw new ParameterException(
        spec.commandLine(),
        "follow '"
            + spec.name()
            + "' with one of: "
            + String.join(", ", spec.subcommands().keySet()));
  }
}
