package io.freshet.cli.files;

import io.freshet.model.InvalidInputException;

/** A value could mean two things. It stops the file, since its other rows would be as doubtful. */
final class AmbiguityException extends InvalidInputException {
  AmbiguityException(String message) {
    super(message);
  }
}
