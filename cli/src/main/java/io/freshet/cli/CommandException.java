package io.freshet.cli;

/** A command could not do its work. The message is for the user, and names the cause. */
public class CommandException extends RuntimeException {
  public CommandException(String message) {
    super(message);
  }

  public CommandException(String message, Throwable cause) {
    super(message, cause);
  }
}
