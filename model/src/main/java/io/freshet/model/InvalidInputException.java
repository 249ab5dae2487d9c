package io.freshet.model;

/** Input that Freshet refuses. The message is for the user, and names the cause. */
public class InvalidInputException extends RuntimeException {
  public InvalidInputException(String message) {
    super(message);
  }
}
