package io.freshet.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static picocli.CommandLine.Model.UsageMessageSpec.SECTION_KEY_DESCRIPTION;

import com.google.common.base.Throwables;
import io.freshet.model.InvalidInputException;
import io.freshet.model.config.Names;
import io.freshet.runtime.UnavailableException;
import io.freshet.runtime.level.Release;
import io.freshet.storage.Location;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.ServiceLoader;
import java.util.function.Predicate;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.TypeConversionException;
import picocli.CommandLine.UnmatchedArgumentException;

/** Gathers the subcommands, and gives all their errors one shape. */
@Command(
    name = "freshet",
    scope = ScopeType.INHERIT,
    mixinStandardHelpOptions = true,
    versionProvider = Main.JarVersion.class,
    sortOptions = false,
    abbreviateSynopsis = true,
    usageHelpWidth = 100)
public final class Main {

  private Main() {}

  public static void main(String[] args) {
    // Reading the other commands' options would take a third of a second of each node's start.
    boolean isNode = args.length > 0 && args[0].equals("node");
    System.exit(commandLine(type -> !isNode || type == NodeCommand.class).execute(args));
  }

  /** The whole command tree. */
  public static CommandLine commandLine() {
    return commandLine(_ -> true);
  }

  private static CommandLine commandLine(Predicate<Class<?>> isWanted) {
    CommandLine freshet = new CommandLine(new Main());
    ServiceLoader.load(Subcommand.class).stream()
        .filter(each -> isWanted.test(each.type()))
        .forEach(each -> freshet.addSubcommand(each.get()));
    // Set after the subcommands were added, which would otherwise inherit them.
    freshet
        .getCommandSpec()
        .usageMessage()
        .header(
            freshet.getSubcommands().containsKey("demo")
                ? "Example: freshet demo"
                : "Example: freshet cluster start --dir data --config freshet.yaml",
            "")
        .description("Keeps one search index current with many sources.", "");
    freshet.getSubcommands().values().forEach(Main::exampleFirst);
    return freshet
        .setOut(new PrintWriter(new OutputStreamWriter(System.out, UTF_8), true))
        .setErr(new PrintWriter(new OutputStreamWriter(System.err, UTF_8), true))
        .setExpandAtFiles(false)
        .registerConverter(Path.class, Main::localPath)
        .registerConverter(Location.class, Main::location)
        .setExecutionStrategy(Main::runUnlessGarbled)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setParameterExceptionHandler((refusal, _) -> reportUsage(refusal))
        .setExecutionExceptionHandler((failure, command, _) -> report(failure, command.getErr()));
  }

  /** As a path, {@code s3://bucket/x} would name a local folder {@code s3:}. */
  private static Path localPath(String text) {
    String scheme = Location.schemeOf(text);
    if (scheme != null) {
      // The rest may hold a password.
      throw new TypeConversionException(
          "'" + scheme + "' begins a URL, but this takes a file or a folder on this machine");
    }
    return Path.of(text);
  }

  private static Location location(String text) {
    try {
      return Location.parse(text);
    } catch (InvalidInputException e) {
      // picocli would quote the whole argument for any other exception.
      throw new TypeConversionException(e.getMessage());
    }
  }

  /** The JVM puts U+FFFD for each byte of an argument that the locale's encoding does not have. */
  private static int runUnlessGarbled(CommandLine.ParseResult parsed) {
    for (String argument : parsed.originalArgs()) {
      if (argument.indexOf('\uFFFD') >= 0) {
        throw new ParameterException(
            parsed.commandSpec().commandLine(),
            "the argument "
                + Names.quote(argument)
                + " is not text in the locale's encoding; give it as UTF-8, with LC_ALL=C.UTF-8");
      }
    }
    return new CommandLine.RunLast().execute(parsed);
  }

  /** A command's header is its line in the list of commands, and its description an example. */
  private static void exampleFirst(CommandLine command) {
    List<String> sections = new ArrayList<>(command.getHelpSectionKeys());
    sections.remove(SECTION_KEY_DESCRIPTION);
    sections.addFirst(SECTION_KEY_DESCRIPTION);
    command.setHelpSectionKeys(sections);
  }

  private static int reportUsage(ParameterException refusal) {
    CommandLine command = refusal.getCommandLine();
    PrintWriter err = command.getErr();
    if (command.getParent() == null && command.getParseResult().originalArgs().isEmpty()) {
      command.usage(err);
      return ExitCode.USAGE;
    }
    if (refusal instanceof UnmatchedArgumentException unmatched
        && !unmatched.isUnknownOption()
        && !command.getSubcommands().isEmpty()) {
      // picocli's own suggestions go by pairs of letters, and miss two that were swapped.
      err.println(
          "freshet: "
              + Names.unknown(
                  "command",
                  unmatched.getUnmatched().getFirst(),
                  command.getSubcommands().keySet()));
    } else {
      err.println("freshet: " + refusal.getMessage());
      UnmatchedArgumentException.printSuggestions(refusal, err);
    }
    err.println("See '" + command.getCommandSpec().qualifiedName() + " --help'.");
    return ExitCode.USAGE;
  }

  private static int report(Exception failure, PrintWriter err) {
    for (Throwable cause : Throwables.getCausalChain(failure)) {
      switch (cause) {
        case InvalidInputException _ -> {
          err.println("freshet: " + cause.getMessage());
          return ExitCode.USAGE;
        }
        case CommandException _, UnavailableException _ -> {
          err.println("freshet: " + cause.getMessage());
          return ExitCode.SOFTWARE;
        }
        case IOException _ -> {
          // The message is often a bare path, and the class says what was wrong with it.
          err.println("freshet: " + cause.getClass().getSimpleName() + ": " + cause.getMessage());
          return ExitCode.SOFTWARE;
        }
        default -> {}
      }
    }
    err.println("freshet: an unexpected error, which is a bug");
    failure.printStackTrace(err);
    return ExitCode.SOFTWARE;
  }

  static final class JarVersion implements IVersionProvider {
    @Override
    public String[] getVersion() {
      return new String[] {"freshet " + Release.THIS.name()};
    }
  }
}
